"""The one-way rule: a run's loop may read a file or change it, but not both. No I/O.

The driver has the table, and each member's supervisor asks it before a call is made.
"""

from collections.abc import Callable, Iterable
from pathlib import PurePosixPath
from posixpath import dirname
from typing import Literal, NamedTuple

Kind = Literal["read", "list", "change", "replace", "remove"]  # To replace is to write whole, or to make.
Place = tuple[int, int]  # A step and an epoch. No checkpoint is taken while it stays the same.


class Turn(NamedTuple):
    generation: int
    place: Place
    rank: int
    is_below: bool  # The loop is over.


class Status(NamedTuple):
    """Of a file. The greater of two is the later."""

    changed_ns: int
    size: int


class Shift(NamedTuple):
    """A file keeps what lost steps wrote, but a test of it gets the size and time that it would have had."""

    shown: Status
    found: Status
    inode: int  # Machines may each have a file of that name.

    def applied_to(self, now: Status) -> Status:
        if now.size < self.found.size:  # It has been emptied through its descriptor.
            return now
        changed_ns = self.shown.changed_ns if now == self.found else now.changed_ns
        return Status(changed_ns, self.shown.size + now.size - self.found.size)


class Use(NamedTuple):
    kind: Kind
    name: str
    size: int | None = None  # As a change found it, or None if there was no such file.
    source: str = ""  # An earlier step's file that is renamed to this one.
    is_folder: bool = False
    changed_ns: int = 0  # As `size` is.


class Note(NamedTuple):
    """A change that a restart must know of, if its step is lost."""

    place: Place
    rank: int
    use: Use


class Verdict(NamedTuple):
    refusal: str = ""
    is_lasting: bool = False  # The same read or listing need not be asked about again.
    digest: int | None = None  # The read is right only if the file has it.


class _Change(NamedTuple):
    replaced_in: tuple[int, Place] | None = None  # The generation and place, if it was last written whole.
    digest: int | None = None  # If the checkpoint has it as written whole, and this generation has not.
    is_new: bool = False  # The table first heard of it in that place, where it was made.


class FileTable:
    def __init__(self, notes: Iterable[Note] = ()) -> None:
        self.notes = list(notes)  # Oldest first, of steps that are not saved.
        self._generation = -1
        self._changes = {note.use.name: _Change() for note in self.notes}
        self._changed_folders = set(map(dirname, self._changes))
        self._read: set[str] = set()
        self._listed: set[str] = set()
        self._noted: set[tuple[str, int]] = set()  # Names and ranks, in this generation.
        self._writers: dict[str, set[int]] = {}
        self._rejoined: set[int] = set()  # The ranks that have named their saved files, in this generation.
        self._saved: set[str] = set()  # Those files, and the folders above them.
        self._touched: set[str] = set()  # By this generation.
        self._shifts: dict[str, dict[int, Shift]] = {}  # By name and rank.
        self._rewritten: set[str] = set()  # With other contents, by this generation's set-up.
        self.is_from_backup = False  # Which has no notes.

    def begin_generation(self, generation: int) -> None:
        self._generation, self._noted = generation, set()
        self._rejoined, self._saved, self._touched = set(), set(), set()
        self._shifts, self._rewritten = {}, set()
        self._changes = dict.fromkeys(self._changes, _Change())
        self._read -= self._changes.keys()  # The code below the loop has removed those.

    def rejoin(self, rank: int, saved: dict[str, int | None], start: Place) -> list[Note]:
        """Take the digests of a rank's saved files. Returns lost steps' first note on each file."""
        self._rejoined.add(rank)
        for name, digest in saved.items():
            self._saved.update(map(str, (name, *PurePosixPath(name).parents)))
            self._changes[name] = _Change(digest=digest)
            self._changed_folders.add(dirname(name))
            self._writers.setdefault(name, set()).add(rank)
        first: dict[str, Note] = {}
        for note in self.notes:
            if note.place >= start:
                first.setdefault(note.use.name, note)
                self._writers.setdefault(note.use.name, set()).add(note.rank)
        return list(first.values())

    def on_saved(self, step: int) -> None:
        """A lost note that is older than a saved one of its file has been overtaken."""
        saved: set[str] = set()
        kept = []
        for note in reversed(self.notes):
            if note.place[0] < step:
                saved.add(note.use.name)
            elif note.use.name not in saved:
                kept.append(note)
        self.notes = kept[::-1] or self.notes[-1:]  # That one tells a new driver that the loop changes files.

    def outlook(self) -> tuple[bool, bool]:
        """Whether a new member's tests of paths may need answers, and whether the run is from the backup."""
        return bool(self._changes), self.is_from_backup

    def shift(self, rank: int, shifts: dict[str, Shift]) -> None:
        for name, each in shifts.items():
            self._shifts.setdefault(name, {})[rank] = each

    def shifted(self) -> set[str]:
        return set(self._shifts)

    def shown(self, name: str, inode: int, now: Status) -> Status:
        shifts = [each for each in self._shifts.get(name, {}).values() if each.inode == inode]
        return max(shifts).applied_to(now) if shifts else now

    def on_cut(self, rank: int, name: str, size: int) -> None:
        """A log has lost that many repeated bytes, for which those of lost steps now stand."""
        if each := self._shifts.get(name, {}).get(rank):
            self._shifts[name][rank] = each._replace(found=each.found._replace(size=each.found.size - size))

    def on_rewritten(self, names: list[str]) -> str:
        """Set-up has given them other contents than at first. Returns a refusal if the loop has read one."""
        self._rewritten.update(names)
        return next((_refusal_of_rewritten(name) for name in names if name in self._read), "")

    def is_known(self, name: str) -> bool:
        """Whether it is as saved steps or this generation left it."""
        return name in self._saved or name in self._touched

    def changed(self) -> tuple[set[str], set[str]]:
        """The files, and their folders."""
        return self._changes.keys() | self._rewritten, set(self._changed_folders)

    def is_saved(self, name: str) -> tuple[bool, int]:
        """Whether saved steps wrote it or a file in it, and how many ranks have told of theirs."""
        return name in self._saved, len(self._rejoined)

    def is_untouched(self, name: str) -> bool:
        """By this generation."""
        return name not in self._touched

    def is_only_writer(self, rank: int, name: str) -> bool:
        return self._writers.get(name, {rank}) == {rank}

    def judge(self, turn: Turn, use: Use) -> Verdict:
        if turn.generation != self._generation:
            return Verdict("its generation is over")
        if use.kind in ("read", "list"):
            return self._judge_look(turn, use)
        is_clean_up = turn.is_below and use.kind == "remove"  # A step that runs again is refused the file.
        if use.name in self._read and not is_clean_up:
            return Verdict(refusal_of("read", use.name))
        if dirname(use.name) in self._listed and not is_clean_up:
            return Verdict(refusal_of("list", dirname(use.name)))
        self._change(turn, use)
        return Verdict()

    def _judge_look(self, turn: Turn, use: Use) -> Verdict:
        change = self._changes.get(use.name)
        if change and change.replaced_in == turn[:2]:
            return Verdict()
        if use.kind == "list":
            if use.name in self._changed_folders:
                return Verdict(refusal_of("list", use.name))
            self._listed.add(use.name)
        elif not change:
            if use.name in self._rewritten:
                return Verdict(_refusal_of_rewritten(use.name))
            self._read.add(use.name)
        elif turn.is_below and (change.replaced_in or change.digest is not None):
            return Verdict(digest=change.digest)
        else:
            return Verdict(refusal_of("read", use.name))
        return Verdict(is_lasting=True)

    def _change(self, turn: Turn, use: Use) -> None:
        name, before = use.name, self._changes.get(use.name)
        is_fresh = before is not None and before.replaced_in == turn[:2]
        if use.kind != "change" or use.source:
            self._shifts.pop(name, None)
        if not is_fresh and (
            use.size is None or use.kind == "remove" or (name, turn.rank) not in self._noted
        ):
            self.notes.append(Note(turn.place, turn.rank, use))
        if use.kind == "remove" and before and is_fresh and before.is_new:  # A temporary file.
            del self._changes[name]
            self._touched.discard(name)
            self._changed_folders.discard(name)
            self._noted.discard((name, turn.rank))
            self._writers.pop(name, None)
            return
        self._noted.add((name, turn.rank))
        self._touched.add(name)
        self._writers.setdefault(name, set()).add(turn.rank)
        self._changed_folders.add(dirname(name))
        if not is_fresh:
            is_whole = use.kind == "replace"
            self._changes[name] = _Change(
                turn[:2] if is_whole else None, None, not before and use.size is None
            )
        elif use.kind == "remove" or use.source:
            self._changes[name] = _Change()


def refusal_of(kind: Kind, name: str) -> str:
    did = "lists and changes the folder" if kind == "list" else "reads and changes"
    return (
        f"the training loop both {did} {name or '.'}, so after a restart it could see what lost steps left. "
        "Keep it in gang.folder, which is saved with each checkpoint. If its contents do not matter to the "
        f"result, pass unchecked=[{name or '.'!r}] to train, or a folder above it"
    )


def _refusal_of_rewritten(name: str) -> str:
    return (
        f"the training loop reads {name}, to which set-up has given other contents than when the run began. "
        f"Keep it in gang.folder, or write it alike at every start. If the difference does not matter to the "
        f"result, pass unchecked=[{name!r}] to train. The checkpoint is kept"
    )


# In a driver, by run: calls a method of its table, and returns once the new notes are stored.
askers: dict[str, Callable[..., object]] = {}


def ask(run: str, method: str, *arguments: object) -> object:
    """For `call_in_session`. None if the run has ended."""
    return asker(method, *arguments) if (asker := askers.get(run)) else None
