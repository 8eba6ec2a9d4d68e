# For `sitecustomize.py`.
EACH_NODE_A_MACHINE = """
import os
from drumline import linux
linux.machine_name = lambda: str(os.getpgrp())
"""
