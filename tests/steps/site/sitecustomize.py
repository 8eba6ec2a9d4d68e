"""Stops a submitted job's process at a chosen point. `tests.steps.night` puts this on its path.

A point lies before and after each entry of the job's log, and where a process begins to make a step's calls.
With $ALL_POINTS one also lies around each phase of a commit, each move of a file and the checkpoint of step
10. They are counted in a file, across processes.
"""

import os
import signal
import sys
import threading
from pathlib import Path

lock = threading.Lock()


def come_to(label):
    points, hit = Path(os.environ["POINTS"]), Path(os.environ["POINTS"] + ".hit")
    with lock:
        with points.open("a") as file:
            print(label, file=file)
        count = len(points.read_text().splitlines())
        if os.environ["STOP_AT"] in (str(count), label) and not hit.exists():
            hit.write_text(label)
            exec(os.environ["MEANWHILE"])
            if not os.environ["LIVES_ON"]:
                os.kill(os.getpid(), signal.SIGKILL)


def add_points(holder, name, label_of):
    real = getattr(holder, name)

    def with_points(*arguments, **options):
        if not (label := label_of(*arguments, **options)):
            return real(*arguments, **options)
        come_to(f"before {label}")
        result = real(*arguments, **options)
        come_to(f"after {label}")
        return result

    setattr(holder, name, with_points)


def label_of_move(old, new, **_):
    name = os.path.basename(new)
    return not name.endswith((".pyc", ".so")) and f"move {name[:12]}"


if "drumline.start" in sys.orig_argv:
    from drumline.runtime.replay.job_log import JobLog
    from drumline.steps import later

    def make(entry, real=later.make):
        come_to(f"calls of {entry.fields['step']}")
        return real(entry)

    later.make = make
    add_points(JobLog, "add", lambda _, kind, body=b"", **fields: f"{kind} {fields.get('step', '')}".strip())
    if os.environ["ALL_POINTS"]:
        from drumline.data.write import publish
        from drumline.training.driver.run_state import RunState

        add_points(publish.Write, "close", lambda *_: "close")
        add_points(publish.Write, "commit", lambda *_: "commit")
        add_points(RunState, "on_saved", lambda _, saved: saved.step == 10 and "checkpoint")
        add_points(os, "replace", label_of_move)
        add_points(os, "rename", label_of_move)
