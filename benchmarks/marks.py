"""Reads `mark GENERATION STEP TIME` lines. A job prints one after each generation's first step, and more."""

import json
import re
import subprocess
import sys
from collections.abc import Callable
from typing import NamedTuple

import numpy as np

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


def pace_figures(marks: list[Mark], struck_at: float) -> dict:
    """The gang is back once a whole second's steps are within a tenth of their pace before the fault."""
    at = np.array([mark.at for mark in marks]) - struck_at
    steps = np.maximum.accumulate([mark.step for mark in marks])  # A trial repeats some.

    def step_s(start_s: np.ndarray | float, end_s: np.ndarray | float) -> np.ndarray:
        return (end_s - start_s) / np.maximum(np.interp(end_s, at, steps) - np.interp(start_s, at, steps), 1)

    before_s, starts = step_s(at[0] / 2, 0), at[(at > 0) & (at < at[-1] - 1)]
    back = starts[step_s(starts, starts + 1) <= 1.1 * before_s]
    return {
        "step_before_ms": before_s * 1e3,
        "step_struck_ms": step_s(0.2, 1.7) * 1e3,
        "step_at_end_ms": step_s(at[-1] * 0.6, at[-1]) * 1e3,
        "back_after_s": back[0] if len(back) else None,
    }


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
