"""A job's progress on stderr: redrawn in place on a terminal, and in sparse plain lines elsewhere."""

import contextvars
import math
import sys
import time
from collections import deque
from collections.abc import Callable
from typing import TYPE_CHECKING, NamedTuple, TextIO

from drumline.protocol.status_messages import GangProgress, Progress, StageProgress

if TYPE_CHECKING:
    from rich.live import Live
    from rich.table import Table

LIVE_AFTER_S = 0.7  # Quicker work shows nothing.
PLAIN_AFTER_S = 3.0
LONGEST_PLAIN_GAP_S = 60.0
RATE_WINDOW_S = 2.0
STAGE_LINGER_S = 1.0
MAX_STAGES_SHOWN = 8


class _Line(NamedTuple):
    name: str
    done: int
    total: int
    details: str


class _Meter:
    """Follows one stage or gang: its rows a second, and when it last moved."""

    def __init__(self, subject: object) -> None:
        self.subject = subject  # Held, so that its id is not reused.
        self.moved_at = 0.0
        self._mark: object = None
        self._samples: deque[tuple[float, int]] = deque()

    def observe(self, now: float, rows: int, mark: object) -> None:
        if mark != self._mark:
            self._mark, self.moved_at = mark, now
        self._samples.append((now, rows))
        while len(self._samples) > 2 and self._samples[1][0] < now - RATE_WINDOW_S:
            self._samples.popleft()

    def rate(self) -> str:
        (then, before), (now, after) = self._samples[0], self._samples[-1]
        return f"{_rounded((after - before) / (now - then))} rows/s" if now > then and after > before else ""


def _rounded(count: float) -> str:
    for unit, suffix in ((1e9, "G"), (1e6, "M"), (1e3, "k")):
        if count >= unit:
            return f"{count / unit:.1f}{suffix}"
    return f"{count:.0f}"


def duration(seconds: float) -> str:
    minutes, seconds = divmod(round(seconds), 60)
    hours, minutes = divmod(minutes, 60)
    return (
        f"{hours} h {minutes} min" if hours else f"{minutes} min {seconds} s" if minutes else f"{seconds} s"
    )


def figure(value: float, digits: int = 4) -> str:
    """A whole number in full, and any other with a `~` if it is rounded."""
    if abs(value) < 2**53 and value == int(value):
        return str(int(value))
    text = f"{value:.{digits}g}"
    return f"~{text}" if math.isfinite(value) and float(text) != value else text


def epoch_of(index: int, epochs: int) -> str:
    """People count from 1. After its last epoch, a run's index is `epochs`."""
    return f"{min(index + 1, epochs)}/{epochs}" if epochs else ""


def _joined(*details: str) -> str:
    return ", ".join(filter(None, details))


def _stage_line(stage: StageProgress, meter: _Meter) -> _Line:
    details = _joined(
        f"{stage.done:,}/{stage.tasks:,} tasks",
        f"{_rounded(stage.rows)} rows" if stage.rows else "",
        meter.rate() if stage.done < stage.tasks else "",
        f"{stage.redone_tasks:,} redone" if stage.redone_tasks else "",
    )
    return _Line(stage.name, stage.done, stage.tasks, details)


def _gang_line(gang: GangProgress, meter: _Meter) -> _Line:
    details = _joined(
        f"epoch {epoch_of(gang.epoch, gang.epochs)}" if gang.epochs else "",
        f"step {gang.step:,}",
        meter.rate(),
        "stalled" if gang.stall else "" if gang.left_s is None else f"{duration(gang.left_s)} left",
        *(f"{name} {figure(value)}" for name, value in gang.metrics.items()),
        "" if gang.saved_step is None else f"saved step {gang.saved_step:,}",
        f"generation {gang.generation}" if gang.generation else "",
    )
    return _Line(f"train {gang.name or gang.run}", gang.epoch, gang.epochs, details)


class _Cell:
    """The running notebook cell. Jupyter finds it by a context variable, which Drumline's thread lacks."""

    def __init__(self) -> None:
        self._context = contextvars.copy_context()
        if (ipython := sys.modules.get("IPython")) and (shell := ipython.get_ipython()):
            shell.events.register("pre_run_cell", self._on_begun)

    def write(self, target: TextIO, text: str) -> None:
        self._context.copy().run(target.write, text)  # One context cannot be entered by two threads.

    def _on_begun(self, _: object) -> None:
        self._context = contextvars.copy_context()


class ProgressDisplay:
    """Draws `progress`, which others change in place. Call `refresh` a few times a second."""

    def __init__(self, progress: Progress, clock: Callable[[], float] = time.monotonic) -> None:
        self._progress, self._clock = progress, clock
        self._meters: dict[int, _Meter] = {}
        self._busy_since: float | None = None
        self._plain_after_s = PLAIN_AFTER_S
        self._plain_lines: set[str] = set()
        self._live: Live | None = None
        self._cell = _Cell()

    def refresh(self) -> None:
        now = self._clock()
        if not (lines := self._lines(now)):
            return self.close()
        if self._busy_since is None:
            self._busy_since = now
        busy_s = now - self._busy_since
        if sys.stderr.isatty():
            if busy_s >= LIVE_AFTER_S:
                self._draw(lines)
        elif busy_s >= self._plain_after_s:
            self._plain_after_s = busy_s + min(busy_s, LONGEST_PLAIN_GAP_S)
            self._write_plain(lines)

    def print(self, stream: str, text: str) -> None:
        """Write lines to "stdout" or "stderr", above the live display if there is one."""
        target = sys.stdout if stream == "stdout" else sys.stderr
        self._cell.write(target, text if text.endswith("\n") else text + "\n")
        target.flush()

    def close(self) -> None:
        """Clear the display. A later `refresh` may bring it back."""
        self._busy_since, self._plain_after_s = None, PLAIN_AFTER_S
        if live := self._live:
            self._live = None
            live.stop()

    def _lines(self, now: float) -> list[_Line]:
        progress, known = self._progress, self._meters
        self._meters = {
            id(each): known.get(id(each)) or _Meter(each) for each in (*progress.stages, *progress.gangs)
        }
        lines = []
        for stage in progress.stages:
            meter = self._meters[id(stage)]
            meter.observe(now, stage.rows, (stage.done, stage.redone_tasks))
            if not stage.ended and (stage.done < stage.tasks or now - meter.moved_at < STAGE_LINGER_S):
                lines.append(_stage_line(stage, meter))
        del lines[:-MAX_STAGES_SHOWN]
        for gang in progress.gangs:
            meter = self._meters[id(gang)]
            meter.observe(now, gang.rows, gang.step)
            if gang.members:
                lines.append(_gang_line(gang, meter))
        if progress.waiting_for:
            lines.append(_Line("waiting", 0, 0, f"for {progress.waiting_for}"))
        return lines

    def _write_plain(self, lines: list[_Line]) -> None:
        texts = [f"drumline: {line.name}: {line.details}" for line in lines]
        if changed := [text for text in texts if text not in self._plain_lines]:
            self.print("stderr", "\n".join(changed))
        self._plain_lines = set(texts)

    def _draw(self, lines: list[_Line]) -> None:
        if self._live is None:
            # Imported late: most programs never draw, and every worker imports this module.
            from rich.console import Console
            from rich.live import Live

            # Redirected output is shown on the terminal, so a piped stdout must be left alone.
            self._live = Live(
                console=Console(stderr=True),
                auto_refresh=False,
                transient=True,
                redirect_stdout=sys.stdout.isatty(),
            )
            self._live.start()
        self._live.update(_table(lines), refresh=True)


def _table(lines: list[_Line]) -> "Table":
    from rich.progress_bar import ProgressBar
    from rich.table import Table
    from rich.text import Text

    table = Table.grid(padding=(0, 2))
    table.add_column(max_width=44, no_wrap=True)
    for line in lines:
        bar = ProgressBar(line.total, line.done, width=16) if line.total else ""
        table.add_row(Text(line.name, "bold"), bar, Text(line.details))
    return table
