"""`steps`: functions that a program hands to the cluster, which runs each in a process of its own."""

import os
import pickle
import sys
from collections.abc import Iterator
from functools import partial
from types import FunctionType, MappingProxyType, ModuleType
from typing import Any

from drumline.data.logical.code_forms import code_form
from drumline.data.logical.digests import Digester, _counts_by_name, _globals
from drumline.errors import ResumeError
from drumline.protocol.types import CHANGED_VARIABLE, NEXT_STEP, REDO_VARIABLE, SENT_VARIABLES
from drumline.runtime import effects, stored
from drumline.runtime.connecting import disconnect
from drumline.runtime.context import last_end
from drumline.runtime.job_log import Entry, JobLog, job_log
from drumline.runtime.variables.api import data_variables
from drumline.steps import later
from drumline.steps.declaring import ALL_RESULTS, Step, Stop, declared


def hand_over() -> dict[str, Any]:
    bodies = {name: stored.pickled(each, f"step {name!r}") for name, each in declared.items()}
    parts = _Parts()
    codes = {name: parts.of_step(name, each.fn) for name, each in declared.items()}
    values = parts.values | {
        f"{e.module}.{'.'.join(e.path)}": Digester().digest(e.value) for e in data_variables()[0]
    }
    values |= stored.sent_files
    may_repeat = [name for name, each in declared.items() if each.is_repeatable]
    fields = {"names": list(declared), "repeatable": may_repeat, "codes": codes, "values": values}
    return fields | {"kept": _kept_by_redo(job_log(), fields), "body": stored.store(bodies, "the steps")}


class _Parts(Digester):
    """Digests the steps' code, and apart from it each value that they take from the program."""

    def __init__(self) -> None:
        super().__init__()
        self.values: dict[str, str] = {}
        self._step = ""

    def of_step(self, name: str, fn: Any) -> str:
        self._step = name
        self._digests.clear()
        if isinstance(fn, partial):
            self.values[f"{name}.arguments"], fn = Digester().digest([fn.args, fn.keywords]), fn.func
        return self.digest(fn)

    def _function(self, function: FunctionType) -> Iterator[Any]:
        if _counts_by_name(function.__globals__.get("__name__")):
            yield from super()._function(function)
            return
        yield code_form(function)
        cells = zip(function.__code__.co_freevars, function.__closure__ or (), strict=True)
        own = {f"{self._step}.{name}": cell.cell_contents for name, cell in cells}
        own[f"{self._step}.{function.__name__}.defaults"] = function.__defaults__, function.__kwdefaults__
        for name, value in (dict(_globals(function)) | own).items():
            if isinstance(value, FunctionType | type | ModuleType):
                yield value
            else:
                self.values[name] = Digester().digest(value)


def _state(log: JobLog, plan: Entry, kind: str, name: str) -> Entry | None:
    """A step's entry of that kind: since the steps were handed over, or kept from before."""
    kept = [each for each in log.find(kind, step=name) if each.index in plan.fields["kept"]]
    return next(reversed(kept + log.find(kind, plan.index, step=name)), None)


def finished(log: JobLog, plan: Entry) -> list[str]:
    return [name for name in plan.fields["names"] if _state(log, plan, "done", name)]


def _kept_by_redo(log: JobLog, new: dict[str, Any]) -> list[int]:
    """The entries that stay. No step runs twice unnamed, and none is kept beside a change that is unnamed."""
    if not (plans := log.find("steps")):
        return []
    plan, old = plans[-1], plans[-1].fields
    redo, changed = (set(os.environ.get(each, "").split("\n")) for each in (REDO_VARIABLE, CHANGED_VARIABLE))
    begun = [name for name in old["names"] if _state(log, plan, "begun", name)]
    kept = begun[: min((at for at, name in enumerate(begun) if name in redo), default=len(begun))]
    if kept and not _state(log, plan, "done", last := kept[-1]):
        if last in old["repeatable"] and not _state(log, plan, "call", last):
            begun = kept = kept[:-1]
        elif new["codes"].get(last) != old["codes"][last] or not _state(log, plan, "call", last):
            raise ResumeError(f"step {last!r} has begun and not finished. To run it again, add --redo {last}")
    if unnamed := [name for name in begun[len(kept) :] if name not in redo]:
        raise ResumeError(f"later steps would run again too. To allow it, add {_flags('redo', unnamed)}")
    if new["names"][: len(kept)] != kept:
        raise ResumeError(f"the steps {', '.join(kept)} have run, so they must come first, in that order")
    others = [name for name in kept if new["codes"][name] != old["codes"][name]]
    others += [name for name, each in old["values"].items() if kept and new["values"].get(name, each) != each]
    if unnamed := [name for name in others if name not in changed]:
        raise ResumeError(
            f"the steps {', '.join(kept)} would be kept, but {', '.join(unnamed)} changed. If harmless, "
            f"add {_flags('changed', unnamed)}. A value that must stay, such as a time, belongs in a step"
        )
    found = (_state(log, plan, kind, name) for name in kept for kind in ("begun", "call", "done"))
    return [each.index for each in found if each]


def _flags(flag: str, names: list[str]) -> str:
    return " ".join(f"--{flag} {name}" for name in names)


def settle_write(log: JobLog, plan: Entry) -> str | None:
    """Before `--redo`: the step whose write proves to be made, which the user took for unfinished."""
    for name in plan.fields["names"]:
        call = None if _state(log, plan, "done", name) else _state(log, plan, "call", name)
        if (
            call
            and log.find("committing", call.index)
            and not log.find("settled", call.index, try_=last_end())
        ):
            if not later.has_written(log, call):
                log.add("settled", try_=last_end())
                sys.exit(NEXT_STEP)  # The program needs a process that has loaded nothing.
            log.add("done", pickle.dumps(None), step=name)
            return str(name)
    return None


def take_next_step(log: JobLog, plan: Entry) -> str | None:
    """Returns the name of a step that it cannot take, or "" once all are done."""
    names = plan.fields["names"]
    results: dict[str, bytes] = {}
    while len(results) < len(names) and (done := _state(log, plan, "done", names[len(results)])):
        results[names[len(results)]] = log.body(done)
    if results and isinstance(last := pickle.loads(results[names[len(results) - 1]]), Stop):
        sys.exit(last.code)
    if len(results) == len(names):
        return ""
    may_repeat = (name := names[len(results)]) in plan.fields["repeatable"]
    if call := _state(log, plan, "call", name):
        result = later.finish_calls(log, call)
    elif _state(log, plan, "begun", name) and not may_repeat:
        return str(name)
    else:
        disconnect()
        fn, _ = stored.load(log.body(plan), lambda bodies: pickle.loads(bodies[name]))
        earlier = {name: pickle.loads(each) for name, each in results.items()}
        print(f"drumline: step {name}", file=sys.stderr)
        result = _call(name, fn, earlier)
    log.add("done", stored.pickled(result, f"the result of step {name!r}"), step=name)
    return None


def _call(name: str, step: Step, done: dict[str, Any]) -> Any:
    os.environ[effects.REPEATABLE_VARIABLE] = name * step.is_repeatable
    os.environ[SENT_VARIABLES] = f"{os.environ.get(SENT_VARIABLES, '')} {effects.REPEATABLE_VARIABLE}"
    job_log().add("begun", step=name)
    results = done | {ALL_RESULTS: MappingProxyType(done)}
    returned = step.fn(**{each: results[each] for each in step.takes})
    os.environ[effects.REPEATABLE_VARIABLE] = ""
    return later.make_calls(name, returned)
