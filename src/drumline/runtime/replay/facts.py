"""What a job has learnt, for all of its processes. Whatever a refusal rests on belongs here."""

import json
import os
import pickle
import threading
from collections.abc import Iterable
from pathlib import Path
from typing import Any, NamedTuple

from drumline.runtime.context import in_worker, is_submitted
from drumline.runtime.replay.job_log import job_log
from drumline.runtime.session.session_calls import call_in_session

_VARIABLE = "DRUMLINE_FACTS"  # It holds a `_Place`, so that child processes know it too.


class Fact(NamedTuple):
    value: Any
    step: str  # The step that noted it, or "program".
    is_redone: bool = False  # That step has since begun again.
    key: str = ""


class _Place(NamedTuple):
    step: str = "program"
    begun: int = 0  # The index of the entry with which that step began.
    redone: tuple[int, ...] = ()  # The same of the steps that no longer count.
    cluster: str = ""  # The address of the one that has the job's log.
    file: str = ""  # It stands in for the log in the steps of a program that is not submitted.


_unlogged: list[dict[str, Any]] = []
_noting = threading.Lock()


def note(kind: str, key: str, value: object, pins: bool | None = None, nests: bool = False) -> None:
    """Returns once it is durable. The value must be small, and is not sealed. `pins` is `NoteCall`'s."""
    if in_worker():
        return call_in_session(None, note, kind, key, value, pins, nests)
    place = _place()
    fields = {"kind": kind, "key": key, "value": value, "step": place.step, "begun": place.begun}
    with _noting:
        if _fields_of(kind, key, place, nests, is_quick=True)[-1:] == [fields]:
            return
        if place.cluster:
            job_log().add_fact(fields, pins)
        elif place.file:
            _append(place.file, [fields])
        else:
            _unlogged.append(fields)


def find(
    kind: str, key: str, with_redone: bool = False, nests: bool = False, is_quick: bool = False
) -> list[Fact]:
    """Oldest first. With `nests` the key is a folder, and those around it and within it count too.

    `is_quick` is `JobLog.facts`'s, so no refusal may rest on it.
    """
    if in_worker():
        return call_in_session(None, find, kind, key, with_redone, nests, is_quick)
    place = _place()
    noted = _fields_of(kind, key, place, nests, is_quick)
    found = (Fact(e["value"], e["step"], e["begun"] in place.redone, e["key"]) for e in noted)
    return [each for each in found if with_redone or not each.is_redone]


def begin_in_log(step: str, begun: int, redone: Iterable[int]) -> None:
    """From now on, this process and its children work for that step."""
    os.environ[_VARIABLE] = json.dumps(_Place(step, begun, tuple(redone), os.environ["DRUMLINE_ADDRESS"]))


def begin_in_file(step: str, file: Path, earlier: list[dict[str, Any]]) -> None:
    """Likewise. `earlier` is what `unlogged` gave in the program."""
    if not file.exists():
        _append(str(file), earlier)
    os.environ[_VARIABLE] = json.dumps(_Place(step, file=str(file)))


def unlogged() -> list[dict[str, Any]]:
    return _unlogged


def _place() -> _Place:
    place = _Place(*json.loads(os.environ.get(_VARIABLE, "[]")))
    is_elsewhere = place.cluster not in ("", os.environ.get("DRUMLINE_ADDRESS")) and not is_submitted()
    return _Place() if is_elsewhere or (place.file and not os.path.exists(place.file)) else place


def _fields_of(kind: str, key: str, place: _Place, nests: bool, is_quick: bool) -> list[dict[str, Any]]:
    if place.cluster:
        noted = job_log().facts(is_quick)
    elif place.file:
        lines = Path(place.file).read_text().split("\n")[:-1]  # Another process may be writing the last.
        noted = [pickle.loads(bytes.fromhex(line)) for line in lines]
    else:
        noted = _unlogged
    return [e for e in noted if e["kind"] == kind and (e["key"] == key or (nests and _nest(e["key"], key)))]


def _nest(folder: str, other: str) -> bool:
    return folder.startswith(f"{other}/") or other.startswith(f"{folder}/")


def _append(file: str, noted: list[dict[str, Any]]) -> None:
    with open(file, "ab", buffering=0) as lines:
        lines.write("".join(f"{pickle.dumps(each).hex()}\n" for each in noted).encode())
