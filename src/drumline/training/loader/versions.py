"""What each version of the epoch plan uses, and how a run's record names its version and sizes."""

from collections.abc import Callable
from typing import Any, NamedTuple

import msgspec

from drumline.data.block_stream import Retyper
from drumline.errors import ResumeError
from drumline.training.loader import blocks
from drumline.training.loader.blocks import Columns, Labels
from drumline.training.loader.plan import VERSION, Rules
from drumline.training.old import epoch_plan as version1

_TERMS = "workers", "seed", "shuffle"  # The controller keeps these, and checks them when a run resumes.


class BlockFormat(NamedTuple):
    encode: Callable[
        ..., tuple[list[Any], bytes]
    ]  # Takes a frame, and the `version` of the dataset's record.
    read_note: Callable[[bytes], tuple[bytes, Labels]]
    merge_columns: Callable[[Columns | None, Columns], Columns]
    retype: Retyper | None = None


BLOCK_FORMATS = {
    1: BlockFormat(version1.encode, version1.read_note, version1.widen),
    2: BlockFormat(blocks.encode, blocks.read_note, blocks.same_types, blocks.retype),
}


def header_of(rules: Rules) -> bytes:
    """The start of a dataset's record."""
    sizes = {k: v for k, v in msgspec.structs.asdict(rules).items() if k not in (*_TERMS, "version")}
    line = b"epoch plan %d\n" % rules.version
    return line if rules.version == 1 else line + msgspec.json.encode(sizes) + b"\n"


def read_header(record: bytes, rules: Rules) -> tuple[Rules, bytes]:
    """Return the rules with the record's version and sizes, and the rest of the record."""
    line, _, rest = record.partition(b"\n")
    version = next((known for known in BLOCK_FORMATS if line == b"epoch plan %d" % known), None)
    if version is None:
        raise ResumeError(
            f"the checkpoint has {line.decode()}, and this Drumline reads up to version {VERSION}"
        )
    sizes = version1.SIZES
    if version > 1:
        line, _, rest = rest.partition(b"\n")
        sizes = msgspec.json.decode(line, type=dict[str, int])
    return msgspec.structs.replace(rules, version=version, **sizes), rest
