"""Tables for people and JSON for scripts. Names come from users, so every cell is plain text."""

import sys
from collections.abc import Iterable, Sequence
from datetime import datetime

import msgspec

from drumline.protocol.status_messages import Event

PIPE_WIDTH = 10_000  # So that a row stays on one line for grep.


def printable(text: str) -> str:
    """Spell out control characters, which a terminal would obey."""
    return "".join(char if char.isprintable() else repr(char)[1:-1] for char in text)


def print_error(error: object) -> None:
    print("error:", "\n".join(map(printable, str(error).split("\n"))), file=sys.stderr)


def note(text: str) -> None:
    print(printable(text), file=sys.stderr, flush=True)


def print_json(value: object) -> None:
    sys.stdout.buffer.write(msgspec.json.format(msgspec.json.encode(value)) + b"\n")
    sys.stdout.buffer.flush()


def print_table(columns: Sequence[str], rows: Iterable[Sequence[object]], title: str | None = None) -> None:
    # Imported here, since scripts that poll with --json should not pay for Rich.
    from rich.console import Console
    from rich.table import Column, Table
    from rich.text import Text

    console = Console(width=None if sys.stdout.isatty() else PIPE_WIDTH)
    table = Table(*(Column(name, overflow="fold") for name in columns), box=None, pad_edge=False)
    for row in rows:
        table.add_row(*(Text("-" if cell in (None, "") else printable(str(cell))) for cell in row))
    with console.capture() as drawn:
        if title:
            console.print(Text(f"\n{printable(title)}", style="bold cyan"))
        console.print(table)
    print("\n".join(line.rstrip() for line in drawn.get().splitlines()))


def print_events(events: Iterable[Event], title: str | None = None) -> None:
    rows = [(date(each.time), each.kind, each.subject, each.text) for each in events]
    print_table(["time", "event", "subject", "detail"], rows, title)


def date(time: float) -> str:
    return f"{datetime.fromtimestamp(time):%F %T}"


def size(count: float) -> str:
    for unit in ("B", "KB", "MB", "GB"):
        if count < 1024:
            return f"{count:.4g} {unit}"
        count /= 1024
    return f"{count:.4g} TB"


def counted(count: int, noun: str) -> str:
    return f"{count:,} {noun}{'' if count == 1 else 's'}"
