"""The steps of a program that is not submitted. Each has its own process too, but nothing is recorded."""

import gc
import os
import pickle
import signal
import subprocess
import sys
import tempfile
from collections.abc import Callable
from functools import partial
from pathlib import Path
from types import FrameType
from typing import Any, NamedTuple

from drumline.errors import Error
from drumline.runtime.context import program
from drumline.runtime.failures import UnseenExit, cause_of_exit
from drumline.runtime.replay import facts
from drumline.steps import later
from drumline.steps.declaring import LEFT_EARLY, Stop, declared_steps
from drumline.steps.running import (
    NEVER_RETURNED,
    call_step,
    ending_as_python_does,
    load_step,
    new_main,
    refusing_exit,
    say,
    store_result,
    store_steps,
)
from drumline.system import linux

_COMMAND = sys.executable, "-P", "-c", "from drumline.steps.plain import main; main()"


class _Work(NamedTuple):
    script: str
    argv: list[str]
    names: list[str]
    steps: bytes
    facts: list[dict[str, Any]]


class _LastAct:
    """Python drops the attributes of `sys` last: after all exit handlers, and all other modules."""

    def __init__(self, act: Callable[[], object]) -> None:
        self._collect, self._act = gc.collect, act

    def __del__(self) -> None:
        self._collect()  # That closes the files which the script has left open.
        self._act()


def follow_program(script: str, pid: int, frames: list[FrameType | None]) -> None:
    """An exit handler. If the script has run to its end, its process goes on as the runner of its steps."""
    cause = cause_of_exit(frames.pop())  # Or the frame would keep the program's variables alive.
    if os.getpid() != pid or (cause and not isinstance(cause, UnseenExit)):
        return
    last_act: Callable[[], object] = partial(os._exit, 1)  # Python ignores an exit handler's errors.
    try:
        if cause:
            raise Error(LEFT_EARLY)
        sys.modules["__main__"].__file__ = script  # Python has taken it away by now.
        work = _Work(script, sys.argv, list(steps := declared_steps()), store_steps(steps), facts.unlogged())
        os.set_inheritable(file := linux.memfd_create("steps"), True)
        with open(file, "wb", closefd=False) as writing:
            pickle.dump(work, writing)
        last_act = partial(os.execv, sys.executable, [*_COMMAND, str(file)])
    except Error as error:
        say(str(error))
    finally:
        vars(sys)["drumline_last_act"] = _LastAct(last_act)


def main() -> None:
    """The arguments are the work's descriptor, and for one step, its position and the results' folder."""
    file, *place = sys.argv[1:]
    work: _Work = pickle.loads(Path(f"/proc/self/fd/{file}").read_bytes())
    if place:
        with ending_as_python_does():
            _run_one(work, int(place[0]), Path(place[1]))
    else:
        with tempfile.TemporaryDirectory(prefix="steps-") as folder:
            sys.exit(_run_all(work, int(file), Path(folder)))


def _run_all(work: _Work, file: int, folder: Path) -> int:
    signal.signal(signal.SIGINT, lambda *_: None)  # Ctrl-C reaches the step too, whose end then tells.
    for position, name in enumerate(work.names):
        say(f"step {name}")
        command = [*_COMMAND, str(file), str(position), str(folder)]
        with subprocess.Popen(command, pass_fds=[file]) as process:
            signal.signal(signal.SIGTERM, lambda *_, process=process: process.terminate())
        if code := process.returncode:
            return code if code > 0 else 128 - code
        if (stop := folder / "stop").exists():
            return int(stop.read_text())
        if not (folder / str(position)).exists():
            say(NEVER_RETURNED.format(name))
            return 1
    return 0


def _run_one(work: _Work, position: int, folder: Path) -> None:
    new_main(work.script)
    sys.argv, program.is_over, name = work.argv, True, work.names[position]
    facts.begin_in_file(name, folder / "facts", work.facts)
    results = {each: (folder / str(at)).read_bytes for at, each in enumerate(work.names[:position])}
    with refusing_exit(name):
        result = later.make_now(call_step(name, load_step(work.steps, name), results, folder), name)
    if isinstance(result, Stop):
        (folder / "stop").write_text(str(result.code))
    (folder / str(position)).write_bytes(store_result(result, name))
