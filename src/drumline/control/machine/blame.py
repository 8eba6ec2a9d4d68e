"""Keeps a bug of the controller's own from ending one leader after another.

An unforeseen exception ends the term, since its state may be half changed. The term's last write says whose
work was in hand. The next leader fails that job, and for a while refuses the request that would be repeated.
"""

from collections.abc import Mapping
from dataclasses import dataclass

import msgspec
import xxhash

from drumline.control.machine import schema
from drumline.control.machine.schema import FaultRecord
from drumline.errors import Error

REFUSED_S = 60.0


@dataclass(slots=True)
class Blame:
    """Marks an exception that leaves its block. The innermost mark counts."""

    job: str | None
    request: object = None

    @classmethod
    def of(cls, request: object) -> "Blame":
        caller = getattr(getattr(request, "admission", request), "caller", None)
        return cls(caller and caller.job, request)

    def __enter__(self) -> None:
        pass

    def __exit__(self, kind: object, error: BaseException | None, traceback: object) -> None:
        if error is not None:
            vars(error).setdefault("blame", self)


def record_of(error: Exception, term: int) -> FaultRecord | None:
    if not (blame := vars(error).get("blame")):
        return None
    what = type(blame.request).__name__ if blame.request else f"the work of job {blame.job}"
    text = f"the controller met a bug of its own in {what}, which its log has: {error!r:.300}"
    return FaultRecord(f"f{term}", text, blame.job, blame.request and _digest_of(blame.request))


class Faults:
    """Those that ended earlier terms."""

    def __init__(self, stored: Mapping[str, bytes]) -> None:
        self.records = schema.load(stored, FaultRecord)
        self._refused = {each.request: each.text for each in self.records if each.request}

    def check(self, request: object, now: float) -> None:
        if self._refused and now < REFUSED_S and (text := self._refused.get(_digest_of(request))):
            raise Error(text)


def _digest_of(request: object) -> str:
    return xxhash.xxh3_128_hexdigest(msgspec.msgpack.encode((type(request).__name__, request)))
