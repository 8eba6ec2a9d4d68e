"""`python -m drumline.control CONFIG.json`"""

import sys
from pathlib import Path

import msgspec

from drumline.control.config import ControllerConfig
from drumline.control.main import run

run(msgspec.json.decode(Path(sys.argv[1]).read_bytes(), type=ControllerConfig))
