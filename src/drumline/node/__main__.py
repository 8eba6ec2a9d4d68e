"""`python -m drumline.node CONFIG.json` is one node. With `-` in place of the file, it forks many."""

import gc
import sys
from importlib.util import find_spec
from pathlib import Path
from typing import Any, cast

import msgspec

from drumline.node.config import NodeConfig


def _do_without_optional_modules() -> None:
    """The standard library loads these if it can. They would cost an idle node a megabyte."""
    unwanted = ["bz2", "lzma"]
    if find_spec("_sha2") or find_spec("_sha256"):  # Some builds of Python have only OpenSSL's hashes.
        unwanted.append("_hashlib")
    for name in unwanted:
        sys.modules.setdefault(name, cast(Any, None))


_do_without_optional_modules()
gc.disable()  # Imports make many objects that all live on.

from drumline.node.main import run  # noqa: E402
from drumline.node.template import fork_nodes  # noqa: E402

gc.freeze()
gc.enable()
if sys.argv[1] == "-":
    fork_nodes()
else:
    run(msgspec.json.decode(Path(sys.argv[1]).read_bytes(), type=NodeConfig))
