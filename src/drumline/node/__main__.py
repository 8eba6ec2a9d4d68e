"""`python -m drumline.node CONFIG.json`"""

import sys
from pathlib import Path

import msgspec

from drumline.node.config import NodeConfig
from drumline.node.main import run

run(msgspec.json.decode(Path(sys.argv[1]).read_bytes(), type=NodeConfig))
