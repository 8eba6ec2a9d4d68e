"""In a notebook, code can change between any two cells."""

import sys


def present_cell() -> int:
    """Its number, or 0 outside IPython."""
    shell = (ipython := sys.modules.get("IPython")) and getattr(ipython, "get_ipython", lambda: None)()
    return int(shell.execution_count) if shell else 0
