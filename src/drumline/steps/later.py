"""`later`, and the making and finishing of stored calls.

A step's calls count as stored from its first entry `call` with `step=NAME`. It never runs after that.
"""

from collections.abc import Callable
from functools import partial
from typing import Any, NamedTuple

from drumline.errors import Error
from drumline.runtime import effects, stored
from drumline.runtime.connecting import current_session, disconnect
from drumline.runtime.context import is_submitted
from drumline.runtime.job_log import Entry, JobLog
from drumline.runtime.variables.api import using


class _Later(NamedTuple):
    call: Callable[[], Any]


_unreturned: list[_Later] = []


def later(call: Callable[..., Any], /, *arguments: Any, **options: Any) -> Any:
    """For a step to return: a call of `train` or `write_parquet`, which is then made exactly once."""
    from drumline.data.api import Dataset
    from drumline.training.api import train

    if call is not train and getattr(call, "__func__", None) is not Dataset.write_parquet:
        raise TypeError("later takes dl.train or a dataset's write_parquet, followed by its arguments")
    _unreturned.append(made := _Later(partial(call, *arguments, **options)))
    return made


def make_calls(step: str, returned: Any) -> Any:
    """Returns the step's result. If its function returned calls, they are stored, if submitted, and made."""
    unreturned = [each for each in _unreturned if each is not returned]
    _unreturned.clear()
    if unreturned:
        raise Error(f"step {step!r} has called dl.later, and must return that, and nothing else")
    if not isinstance(returned, _Later):
        return returned
    token = effects.ending.set(step if is_submitted() else "")
    try:
        return returned.call()
    finally:
        effects.ending.reset(token)


def finish_calls(log: JobLog, entry: Entry) -> Any:
    """In a new process: go on with the calls that a step has stored, and return the step's result."""
    from drumline.training.api import result_of
    from drumline.training.calls import StoredRun

    disconnect()  # Its workers must get the stored setting.
    call, variables = stored.load(log.body(entry))
    session = current_session()
    session.print("stderr", f"drumline: goes on with the stored call: {entry.fields['what']}")
    with using(variables):
        result = call.finish(session, entry.index)
    return result_of(result) if isinstance(call, StoredRun) else result


def finish_runs(log: JobLog, since: int) -> None:
    """Go on with the runs that a program or a step, which began at that index, had itself under way."""
    for call in log.find("call", since, step=""):
        if call.fields["parts"] and not any(log.find(e, call=call.index) for e in ("trained", "raised")):
            finish_calls(log, call)


def has_written(log: JobLog, entry: Entry) -> bool:
    """Before `--redo` of an unfinished step: whether a write that it stored proves to be made."""
    if not log.find("committing", entry.index):
        return False
    from drumline.data.output_folder import Folder
    from drumline.data.writes import StoredWrite

    call, _ = stored.load(log.body(entry))
    return isinstance(call, StoredWrite) and bool(call.is_made(current_session(), Folder(*call.folder)))


def describe_deeds(log: JobLog, since: int) -> str:
    """For the message of exit code 75: the writes and runs after that index, and how each ended."""

    def tell(entry: Entry, endings: tuple[str, ...], **fields: object) -> tuple[int, str]:
        found = (kind for kind in endings if log.find(kind, **fields))
        return entry.index, f"{entry.fields['what']}: {next(found, 'begun, and its end is not known')}."

    told = [tell(e, ("written",), tag=e.fields["tag"]) for e in log.find("write", since)]
    told += [tell(e, ("trained", "raised"), call=e.index) for e in log.find("call", since)]
    return " ".join(text for _, text in sorted(told)) or "No write or run of it is on record."
