"""A write's hidden folder, which any process can bring to its end. See journal/commits.md.

A write happens if its plan becomes the verdict while the folder is open. Only one verdict can be stored, so
a rival that stores a refusal first has stopped the write for good. Every step may be repeated, or come late
from a process that was paused: files enter the table only from here, and only those that the plan names go.
Markers enter before the verdict, so that no library shows the old rows of a write that has happened.
"""

import contextlib
import errno
import os
import re
import time
from collections.abc import Callable, Collection, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial

import msgspec
from msgspec import Struct

from drumline.data.files.receipts import receipt_at
from drumline.data.files.slips import SLIP, slip_at, slips_for
from drumline.data.files.written_names import STAGING, STOPPED, WriteId, is_part, marked_by, written_by
from drumline.data.write.destination import Destination, Entry, NotStoredError
from drumline.data.write.single_copies import abort_copy, is_note
from drumline.places.storage import absolute_path
from drumline.s3.errors import BadKeysError
from drumline.system.durable import Versioned

PLAN_FORMAT = 2
STEPS_AT_ONCE = 16
OPEN = "open"  # Written once, before any other file, and deleted before any other.
CLOSING = "closing"  # The writer is about to look for rivals, and then to commit.
VERDICT = "verdict/plan.json"
STAGED_RECEIPT = "receipt"
STAGED_MARKER = "marker-"
STAGED_SLIP = "slip-"
LONGEST_WAIT_S = 10.0  # For a reader, while another process is moving a write's files in.
_WATCHED_S = 1.0
_RIVALS_LISTINGS = 4  # Before its first marker, with some to spare.
_TRIES = 4  # At carrying out a plan, since a folder may be deleted during each.
_DELETING_S = 0.2  # For the marker of a folder that is being deleted to follow its rows.
_REFUSAL = b"null"
_READY_REFUSAL = "refusal"  # A dead write's files may be what fills the disk.
_WARNING = "write_parquet has not finished, so this folder may lack rows or repeat them.\n"


class CommitPlan(Struct, frozen=True):
    """Paths are relative to the table's folder."""

    version: int
    markers: dict[str, str]  # By staged name. They keep all readers out while the table is a mixture.
    parts: dict[str, str]  # Likewise, with the slips.
    old: dict[str, str]  # Each with its `stamp_of`.
    receipt: str = ""  # It enters once the table has only the new rows. Format 1 had none.
    old_receipts: list[str] = []

    def is_in(self, table: dict[str, str], dropped: Collection[str] = ()) -> bool:
        return all(target in table for source, target in self.parts.items() if source not in dropped)

    def has_other_old_files(self, table: dict[str, str]) -> bool:
        return any(table.get(name, stamp) != stamp for name, stamp in self.old.items())

    def dropped(self, staged: set[str], table: dict[str, str]) -> dict[str, str] | None:
        """Its parts in the folders that were deleted, marker and all, after some of their rows had entered.

        None if it cannot go on. `staged` was listed first, so no move hides a file.
        """
        moves = (self.markers | self.parts).items()
        gone = {target for source, target in moves if source not in staged and target not in table}
        unmarked = folders_of(gone.intersection(self.markers.values()))
        lacking = folders_of(name for name in gone if is_part(f"/{name}"))
        if "" in unmarked or lacking - unmarked or self.has_other_old_files(table):
            return None
        places = self.parts.items()
        return {source: name for source, name in places if name in gone or folder_of(name) in lacking}


def folder_of(name: str) -> str:
    """The folder that a part or a slip belongs to. Both are relative to the table."""
    return slip.folder[1:] if (slip := slip_at(f"/{name}")) else os.path.dirname(name)


def stamp_of(entry: Entry) -> str:
    """Tells a file from a later one of its name. Our own names are never used again, and need none."""
    return "" if is_part(entry.path) or slip_at(entry.path) else str(entry.version)


Moves = list[tuple[str, str]]  # Sources and targets.


@dataclass(frozen=True)
class Staging:
    files: Destination
    path: str

    @property
    def table(self) -> str:
        return os.path.dirname(self.path)

    def names(self) -> set[str]:
        return set(self.sizes())

    def sizes(self) -> dict[str, int]:
        entries = self.files.entries(self.path, recursive=True)
        return {entry.path[len(self.path) + 1 :]: entry.size for entry in entries}

    def open(self, claim: bytes = b"") -> None:
        self.files.make_folder(self.path)
        self.files.write(self._path_of(OPEN), claim)
        if (
            self.files.s3
            and (tidy := os.path.normpath(self.table)) != self.table
            and OPEN not in self.names()
        ):
            self.files.delete(self._path_of(OPEN))
            raise OSError(f"the store keeps such a name as {tidy}, so write to that. Nothing was written")
        self.files.write_draft(self._path_of(_READY_REFUSAL), os.path.basename(VERDICT), _REFUSAL)
        self.files.check_store(self._path_of("probe"))

    def marker_text(self, folder: str) -> bytes:
        """Its last line leads from the marker's folder, which is relative to the table, to the plan."""
        way_up = "../" * len(folder.split("/")) if folder else ""
        return f"{_WARNING}{way_up}{os.path.basename(self.path)}".encode()

    def announce(self, wants_proof: bool = False) -> None:
        self.files.write(self._path_of(CLOSING), b"logged" * wants_proof)

    @property
    def proof_of_stop(self) -> str:
        """An empty file for a write whose job must learn later that it was not made."""
        return f"{self.table}/{STOPPED}{os.path.basename(self.path).removeprefix(STAGING)}"

    def commit(self, plan: CommitPlan, spread: Callable[[Moves], None] | None = None) -> bool | None:
        """Whether the plan was carried out, by this process or another. None if nothing shows that.

        `spread` may have other machines make some of the moves.
        """
        self.files.sync(self.path)
        self._mark(plan, self.names())
        if self.names() & {OPEN, VERDICT} != {OPEN}:  # A rival may have missed a marker that was on its way.
            self._unmark()
            return False
        try:
            return self._propose(plan, spread)
        except NotStoredError:
            raise
        except OSError as error:
            raise OSError(
                f"{error}. The write may have been made, since the next reader or writer completes a commit "
                "that was decided. Read the folder before you repeat it"
            ) from error

    def _propose(self, plan: CommitPlan, spread: Callable[[Moves], None] | None) -> bool | None:
        if self._carry_out(verdict := self._decide(msgspec.json.encode(plan)), spread):
            return True
        if plan.receipt in (table := self._stamps()):
            return True
        # Two writes have one number if both found the same table, and only one of those commits.
        own = receipt_at(f"/{plan.receipt}")
        others = (receipt_at(f"/{name}") for name in table if "/" not in name)
        has_rival_won = any(own and each and each.number == own.number for each in others)
        has_old_files = bool(plan.old) and plan.old.items() <= table.items()
        return False if verdict == _REFUSAL or has_old_files or has_rival_won else None

    def is_uncommitted(self) -> bool:
        """Whether it is certain that only its markers have entered the table so far."""
        verdict = self.files.read(self._path_of(VERDICT))
        return verdict in (None, _REFUSAL) and self.files.read(self._path_of(OPEN)) is not None

    def is_long_under_way(self) -> bool:
        """Whether another process is moving the files in, and will be for long. No old one has gone."""
        verdict = self.files.read(self._path_of(VERDICT))
        if not verdict or verdict == _REFUSAL:
            return False
        targets, began = set(self._decode(verdict).parts.values()), time.monotonic()
        if (before := len(targets - self._stamps().keys())) <= STEPS_AT_ONCE:
            return False
        time.sleep(_WATCHED_S)
        left = len(targets - self._stamps().keys())
        return left < before and left / (before - left) * (time.monotonic() - began) > LONGEST_WAIT_S

    def wait_for_verdict(self, patience_s: float) -> None:
        """For as long as its markers keep coming. Its writer also lists the table, which may take long."""
        own, markers, deadline = os.path.basename(self.path), -1, 0.0
        while self.names() & {OPEN, VERDICT} == {OPEN}:
            if (began := time.monotonic()) >= deadline:
                writes = (marked_by(f"/{name}") for name in self._stamps())
                before, markers = markers, sum(write.staging == own for write in writes if write)
                if markers <= before:
                    return
                deadline = began + patience_s + _RIVALS_LISTINGS * (time.monotonic() - began)
            time.sleep(0.05)

    def settle(self) -> None:
        """Finish the write if it has committed, and otherwise stop it. Then remove the folder."""
        has_files = bool(self.names())
        if OPEN in (names := self.names()):
            is_decided = VERDICT in names
            self._carry_out(self.files.read(self._path_of(VERDICT)) if is_decided else self._decide(_REFUSAL))
            if self.is_uncommitted() and CLOSING in (sizes := self.sizes()):
                self._unmark()
                if sizes[CLOSING]:
                    with contextlib.suppress(OSError):  # The folder may be what fills the disk.
                        self.files.write(self.proof_of_stop, b"")
                        self.files.sync(self.table)
        elif not has_files:  # It may be about to open.
            return self.files.delete_empty_folders(self.path)
        self.remove()

    def remove(self) -> None:
        """Only for a write that is finished, or can no longer commit."""
        self.files.delete(self._path_of(OPEN))
        self.files.sync(self.path)
        for _ in range(10):  # A needless task may still be adding a file.
            with contextlib.suppress(OSError):
                return self.files.delete_folder(self.path)
            time.sleep(0.05)
        self.files.delete_folder(self.path)

    def _decide(self, proposal: bytes) -> bytes | None:
        return self.files.write_first(self._path_of(VERDICT), proposal, self._path_of(_READY_REFUSAL))

    def _carry_out(self, verdict: bytes | None, spread: Callable[[Moves], None] | None = None) -> bool:
        # In S3 a verdict can also be stored after the folder has been removed. That one does not count.
        if not verdict or verdict == _REFUSAL or OPEN not in (staged := self.names()):
            return False
        plan, table = self._decode(verdict), self._stamps()
        if plan.receipt not in table and not self._replace_rows(plan, staged, table, spread):
            return False
        self._delete(list(plan.markers.values()))
        self._delete(plan.old_receipts)
        return True

    def _replace_rows(
        self,
        plan: CommitPlan,
        staged: set[str],
        table: dict[str, str],
        spread: Callable[[Moves], None] | None,
    ) -> bool:
        """Old files go last: they may be the query's input, and a crash must not lose both versions."""
        for tries_left in reversed(range(_TRIES)):
            if plan.is_in(table):
                break
            if (dropped := plan.dropped(staged, table)) is None:
                if not tries_left or table.keys().isdisjoint(plan.markers.values()):
                    return False  # A later write has replaced them, or someone has changed the table by hand.
                time.sleep(_DELETING_S)
            elif self._has_unlisted(dropped, staged, table):
                time.sleep(_DELETING_S)  # The listing was short, or has been overtaken.
            else:
                for_each(self.files.delete, map(self._path_of, dropped))
                self._delete(list(dropped.values()))
                if plan.is_in(table, dropped):
                    break
                self._move_rows_in(plan, staged - dropped.keys(), table, spread)
                if plan.is_in(table := self._stamps()):
                    break
            staged, table = self.names(), self._stamps()
        else:
            raise OSError(f"some files could not be moved out of {self.path}")
        self._delete_sources(plan.parts)
        self._abort_copies(plan)
        if plan.has_other_old_files(table):
            return False  # It may be a copy of the old file, or a newer one. So the markers stay.
        # Our own names go even if the listing missed them.
        self._delete([name for name, stamp in plan.old.items() if name in table or not stamp])
        if receipt := receipt_at(f"/{plan.receipt}"):
            self._leave_slips_above(receipt.write, any(is_part(f"/{name}") for name in plan.parts.values()))
            self._move_in({STAGED_RECEIPT: plan.receipt}, staged)
        return True

    def _leave_slips_above(self, write: WriteId, has_files: bool) -> None:
        """In the tables of which this folder is a partition, if the user may write there."""
        for slip in slips_for(self.table, write, 0) if has_files else ():
            with _unless_forbidden():
                others = (slip_at(path) for path in self.files.paths_starting(slip.folder, SLIP))
                if not any(each and each.name is not None and each.is_of(slip.partition) for each in others):
                    self.files.write(slip.path, b"")
                    self.files.sync(slip.folder)

    def _has_unlisted(self, parts: dict[str, str], staged: set[str], table: Collection[str]) -> bool:
        sources = [self._path_of(name) for name in parts if name not in staged]
        targets = [f"{self.table}/{name}" for name in parts.values() if name not in table]
        return any(map(self.files.is_file, sources + targets))

    def _move_rows_in(
        self,
        plan: CommitPlan,
        staged: set[str],
        table: dict[str, str],
        spread: Callable[[Moves], None] | None,
    ) -> None:
        if not staged.isdisjoint(plan.markers):  # Release 0.5.0 stored its verdict first.
            self._mark(plan, staged)
        if spread and self.files.s3:
            spread(self._moves(plan.parts, staged, table))
            table = self._stamps()
        self._move_in(plan.parts, staged, table)

    def _mark(self, plan: CommitPlan, staged: set[str]) -> None:
        self._move_in(plan.markers, staged)
        self._delete_sources(plan.markers)

    def _unmark(self) -> None:
        """Only for a write that can no longer commit. Sources go first, so that no marker follows."""
        sources = [self._path_of(name) for name in self.names() if name.startswith(STAGED_MARKER)]
        for_each(self.files.delete, self.files.delete_together(sources))
        own, paths = os.path.basename(self.path), [f"/{name}" for name in self._stamps()]
        # A copy that was taken during a commit may have the write's parts without its verdict.
        if not any(write and write.staging == own for write in map(written_by, paths)):
            self._delete([path[1:] for path in paths if (write := marked_by(path)) and write.staging == own])

    def _moves(self, names: dict[str, str], staged: set[str], table: Collection[str] = ()) -> Moves:
        wanted = (name for name in names if name in staged and names[name] not in table)
        return [(self._path_of(name), f"{self.table}/{names[name]}") for name in wanted]

    def _move_in(self, names: dict[str, str], staged: set[str], table: Collection[str] = ()) -> None:
        moves = dict(self._moves(names, staged, table))
        for_each(self.files.make_folder, folders_of(moves.values()))
        move_all(self.files, list(moves.items()))
        self._sync_folders_of(names.values())

    def _delete_sources(self, names: Iterable[str]) -> None:
        """So that a paused process has nothing to copy when it wakes."""
        if self.files.s3:
            for_each(self.files.delete, self.files.delete_together(list(map(self._path_of, names))))

    def _abort_copies(self, plan: CommitPlan) -> None:
        """Those that a dead or paused process has begun. Their sources are gone, so no more can begin."""
        if self.files.s3:
            targets = {self._path_of(name): f"{self.table}/{target}" for name, target in plan.parts.items()}
            notes = [self._path_of(name) for name in self.names() if is_note(name)]
            for_each(partial(abort_copy, self.files.s3, targets), notes)

    def _delete(self, names: list[str]) -> None:
        for_each(self.files.delete, self.files.delete_together([f"{self.table}/{name}" for name in names]))
        self._sync_folders_of(names)

    def _stamps(self) -> dict[str, str]:
        entries = self.files.entries(self.table, recursive=True)
        return {entry.path[len(self.table) + 1 :]: stamp_of(entry) for entry in entries}

    def _decode(self, verdict: bytes) -> CommitPlan:
        try:
            if (version := msgspec.json.decode(verdict, type=Versioned).version) not in (1, PLAN_FORMAT):
                raise OSError(f"{self.path} has a plan of format {version}, which this version cannot read")
            plan = msgspec.json.decode(verdict, type=CommitPlan)
        except (msgspec.DecodeError, UnicodeError) as error:
            raise OSError(f"the plan in {self.path} is damaged: {error}") from None
        names = [*plan.markers.values(), *plan.parts.values(), *plan.old, plan.receipt, *plan.old_receipts]
        if any(".." in name.split("/") for name in names):
            raise OSError(f"the plan in {self.path} names a file outside its table")
        return plan

    def _sync_folders_of(self, names: Iterable[str]) -> None:
        for_each(self.files.sync, folders_of(f"{self.table}/{name}" for name in names))

    def _path_of(self, name: str) -> str:
        return f"{self.path}/{name}"


@contextlib.contextmanager
def _unless_forbidden() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        if not isinstance(error, PermissionError | BadKeysError) and error.errno != errno.EROFS:
            raise


def staging_of(files: Destination, marker: str) -> Staging | None:
    """That of the write which left this marker. Before 0.5.0, markers did not say."""
    way = (files.read(marker) or b"").decode(errors="replace").removeprefix(_WARNING)
    if not re.fullmatch(rf"(\.\./)*{re.escape(STAGING)}[\w-]+", way):
        return None
    path = f"{os.path.dirname(marker)}/{way}"
    return Staging(files, os.path.normpath(path) if files.s3 else absolute_path(path))


def finish_marked(files: Destination, marker: str) -> None:
    """Finish the write that left this marker, if its plan is still there."""
    if staging := staging_of(files, marker):
        finish_committed(files, staging.path)


def is_uncommitted(files: Destination, marker: str) -> bool:
    return bool((staging := staging_of(files, marker)) and staging.is_uncommitted())


def markers_where(is_so: Callable[[str], object], paths: Iterable[str]) -> set[str]:
    """The markers among these paths that pass a test, which is made on one marker of each write."""
    writes = {path: write for path in paths if (write := marked_by(path))}
    answers = {write: is_so(path) for write, path in {write: path for path, write in writes.items()}.items()}
    return {path for path, write in writes.items() if answers[write]}


def is_long_under_way(files: Destination, marker: str) -> bool:
    return bool((staging := staging_of(files, marker)) and staging.is_long_under_way())


def finish_committed(files: Destination, staging: str) -> bool:
    """Whether that staging folder had a plan to carry out. Any other is left alone."""
    verdict = f"{staging}/{VERDICT}"
    try:
        if not files.entries(os.path.dirname(verdict)) or files.read(verdict) in (None, _REFUSAL):
            return False
    except PermissionError:  # Its markers still keep this reader from a mixture.
        return False
    try:
        Staging(files, staging).settle()
    except (PermissionError, BadKeysError):  # Its writer may be alive, and has the rights.
        deadline = time.monotonic() + LONGEST_WAIT_S
        while files.read(f"{staging}/{OPEN}") is not None:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.1)
    return True


def folders_of(paths: Iterable[str]) -> set[str]:
    return set(map(os.path.dirname, paths))


def move_all(files: Destination, moves: Moves) -> None:
    for_each(lambda move: files.move(*move), moves)
    for_each(files.delete, files.delete_spent_notes())


def for_each(step: Callable[..., object], *arguments: Iterable[object]) -> None:
    with ThreadPoolExecutor(STEPS_AT_ONCE) as threads:
        list(threads.map(step, *arguments))
