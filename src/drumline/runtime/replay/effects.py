"""The one rule for Drumline's own writes and runs: code that may run again does not make them."""

import os
import pickle

from drumline.errors import Error
from drumline.runtime.context import in_worker, is_workers_child, program
from drumline.runtime.tasks import places, runner
from drumline.runtime.tasks.client import worker_client
from drumline.runtime.tasks.messages import BeginEffect
from drumline.runtime.tasks.places import GangPlace
from drumline.runtime.variables.copied import refuse_changes

_VARIABLE = "DRUMLINE_REPEATS"  # It hands `_repeats` down to child processes.
_repeats = os.environ.get(_VARIABLE, "")
is_executor = False


def why_repeated() -> str:
    """Why the present code may run again, in a way that `begin` cannot prevent. Its calls inherit that."""
    if is_executor:
        return "a dataset's function runs again after a loss"
    return runner.running.repeats if runner.running else _repeats


def set_repeats(why: str) -> None:
    """For this process, its calls and its children."""
    global _repeats
    _repeats = os.environ[_VARIABLE] = why


def gangs_place() -> GangPlace | None:
    """In a member, or in a call that a member made."""
    return places.place_of(runner.running) if in_worker() and runner.running and not is_executor else None


def begin(what: str) -> None:
    """Raises unless the caller will never run again. In a task, it sees to that."""
    if gangs_place():
        raise Error(f"a gang repeats its lost steps, so it cannot call {what}")
    _begin(what)


def begin_write() -> GangPlace | None:
    """As `begin`, but a gang may write. Then it returns the place by which that write is known."""
    if not ((place := gangs_place()) and places.member_place and not is_workers_child()):
        _begin("write_parquet")
    return place


def refuse_repeats(what: str, why: str) -> None:
    if is_workers_child():
        raise Error(
            f"a task, an actor or a gang has started this process, and would start it again after a loss, so "
            f"it cannot call {what}. Call that in the task itself, or in the program"
        )
    if why:
        raise Error(
            f"{why}, so it cannot call {what}, and nor can its tasks or child processes. End one of the "
            "job's own steps with `return dl.later(...)`, or make the call in code that runs only once"
        )


def _begin(what: str) -> None:
    refuse_changes()
    refuse_repeats(what, why_repeated())
    if program.has_steps:
        raise Error(f"a program that has steps cannot itself call {what}. Move the call into a step")
    program.has_acted = True
    if in_worker():
        call = runner.running
        answers = worker_client().ask(BeginEffect(0, call.id)) if call else [None]
        if not (answers[0] and pickle.loads(answers[0].data)):
            raise Error(f"the call that this code serves is over, so it cannot call {what}")
