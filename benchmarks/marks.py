"""Reads `mark GENERATION STEP TIME` lines. A job prints one after each generation's first step, and more."""

import json
import re
import subprocess
import sys
from collections.abc import Callable
from typing import NamedTuple

_MARK = re.compile(r"mark (\d+) (\d+) ([\d.]+)")


class Mark(NamedTuple):
    generation: int
    step: int
    at: float


def marks_in(text: str) -> list[Mark]:
    return [Mark(int(generation), int(step), float(at)) for generation, step, at in _MARK.findall(text)]


def follow_job(
    command: list, strike: Callable[[], float] | None, at_step: int
) -> tuple[dict, list[Mark], dict]:
    """Run a job, and call `strike`, which returns its time, at that step.

    Returns the job's JSON line, its marks, and the figures of its recovery. Exits if the job fails.
    """
    marks, struck_at = [], None
    with subprocess.Popen([sys.executable, *command], stdout=subprocess.PIPE, text=True) as job:
        for line in job.stdout:
            marks += marks_in(line)
            if strike and struck_at is None and marks and marks[-1].step >= at_step:
                struck_at = strike()
            if line.startswith("{"):
                result = json.loads(line)
    if job.returncode:
        sys.exit(f"the job exited with {job.returncode}")
    return result, marks, recovery_figures(marks, struck_at) if struck_at else {}


def recovery_figures(marks: list[Mark], struck_at: float) -> dict:
    """The gap ends with the first step of the generation that lasted. It has caught up once it is past the
    step at which the fault struck, which also counts the steps done twice and any wait for lost rows."""
    lasting = [mark for mark in marks if mark.generation == marks[-1].generation]
    if lasting[0].at < struck_at:
        raise SystemExit("the fault did not restart the gang")
    reached = max(mark.step for mark in marks if mark.at <= struck_at)
    return {
        "recovery_gap_s": lasting[0].at - struck_at,
        "caught_up_s": next((mark for mark in lasting if mark.step > reached), lasting[-1]).at - struck_at,
        "steps_redone": max(0, reached - lasting[0].step),
    }
