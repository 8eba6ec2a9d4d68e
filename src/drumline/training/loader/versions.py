"""How a run's record names the version of its epoch plan, and that plan's sizes."""

import msgspec

from drumline.errors import ResumeError
from drumline.training.loader.plan import VERSION, Rules

_TERMS = "workers", "seed", "shuffle"  # The controller keeps these, and checks them when a run resumes.
_FIRST_LINE = b"epoch plan %d" % VERSION


def header_of(rules: Rules) -> bytes:
    """The start of a dataset's record."""
    sizes = {k: v for k, v in msgspec.structs.asdict(rules).items() if k not in _TERMS}
    return b"%s\n%s\n" % (_FIRST_LINE, msgspec.json.encode(sizes))


def read_header(record: bytes, rules: Rules) -> tuple[Rules, bytes]:
    """Return the rules with the record's sizes, and the rest of the record."""
    line, _, rest = record.partition(b"\n")
    if line != _FIRST_LINE:
        raise ResumeError(f"the checkpoint has {line.decode()}, and this Drumline reads version {VERSION}")
    line, _, rest = rest.partition(b"\n")
    sizes = {"mixed_already": 0} | msgspec.json.decode(line, type=dict[str, int])  # 0.8.0 lacks that one.
    return msgspec.structs.replace(rules, **sizes), rest
