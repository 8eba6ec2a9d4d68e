"""The logs of keyed jobs, as docs/internals/formats-backup.md gives them. Every method blocks."""

import contextlib
from collections.abc import Iterable
from itertools import takewhile

import msgspec
from cryptography.fernet import Fernet, InvalidToken, MultiFernet
from msgspec.structs import replace

from drumline.backup.layout import Backup, LogFile
from drumline.backup.places import Place
from drumline.backup.series import SeriesFiles
from drumline.control.machine.schema import CallRecord
from drumline.protocol.job_log_messages import (
    ABANDONED,
    CheckKey,
    KeyFound,
    KeyKept,
    KeyLost,
    LogAhead,
    LogOrder,
    LogOutcome,
    LogWritten,
    SeriesPlace,
    TakeKey,
    WriteLog,
    log_secret,
)
from drumline.system import encryption
from drumline.system.encryption import OLD_TOKEN_VARIABLE


class LogFiles:
    """A writer lists the claims after each write, and a taker reads after it has claimed.

    So whatever a writer is told is in the log, the key's next taker finds.
    """

    def __init__(self, place: Place, recovery_key: bytes) -> None:
        self._place, self._backup, self._secret = place, Backup(place), log_secret(recovery_key)
        self._series = SeriesFiles(place, self._secret)

    def carry_out(self, order: LogOrder) -> LogOutcome:
        self._backup.check_id(order.backup_id)  # Or it would write below a mount that has gone.
        if isinstance(order, CheckKey):
            newest = max(self._files(order), default=None)
            is_lost = newest.cluster != order.cluster if newest else self._finished(order)
            return KeyLost() if is_lost else KeyKept()
        outcome = self._take(order) if isinstance(order, TakeKey) else self._write(order)
        self._backup.check_id(order.backup_id)
        return outcome

    def _take(self, order: TakeKey) -> KeyFound:
        found = self._find(order)
        if found.finished or (found.problem and not found.is_own):  # Then its job is left alone.
            return found
        if order.place and (behind := self._join_series(order, order.place)):
            return KeyFound(behind=behind)
        self._claim(order)
        return self._find(order)

    def _claim(self, order: TakeKey) -> None:
        number = max((each.claim for each in self._files(order)), default=0) + 1
        self._place.write(LogFile(number, order.cluster, order.work).path(order.key), b"")

    def _join_series(self, order: TakeKey, place: SeriesPlace) -> list[str]:
        """Returns the names of the keys that forbid it. It gets its place behind them even so."""
        entries = self._series.open_keys(place.series)
        self._series.join(place, order.key)
        ahead = takewhile(lambda key: key != order.key, entries)
        if stuck := [key for key in ahead if key not in (*place.passable, *place.abandon)]:
            return [self._series.name_in(entries[key]) for key in stuck]
        for key in entries.keys() & set(place.abandon) - set(place.passable):
            self._claim(replace(order, key=key))  # It ends that job, if another cluster is running it.
            self._backup.write_key(f"{key}-{ABANDONED}")
        return []

    def _find(self, order: TakeKey) -> KeyFound:
        chain = list(_chain(self._files(order)))
        if finished := self._finished(order):  # After the listing, since a log goes once its key is there.
            return KeyFound(finished)
        if not chain:
            return KeyFound()
        found = KeyFound(writer=chain[-1].writer, is_own=chain[-1].cluster == order.cluster)
        if chain[-1].work != order.work:
            found.problem = "it has another program, series or arguments"
        elif [each.number for each in chain] != list(range(len(chain))):
            found.problem = f"its log in {self._place.url}/jobs/{order.key} has lost a file"
        else:
            try:
                found.records = self._read(order, chain, order.old_secret)
            except InvalidToken:
                found.problem = (
                    f"its log in {self._place.url}/jobs/{order.key} is damaged, or is sealed with another "
                    f"token. Give that token with --env {OLD_TOKEN_VARIABLE}"
                )
        return found

    def _read(self, order: LogOrder, chain: list[LogFile], old_secret: bytes = b"") -> dict[str, bytes]:
        parts = {(path := file.path(order.key)): self._place.read(path) for file in chain}
        records: dict[str, bytes | None] = {}
        for opened in _opened(parts, [self._secret, *old_secret.split()]):
            records |= msgspec.msgpack.decode(opened, type=dict[str, bytes | None])
        return {name: record for name, record in records.items() if record is not None}

    def _write(self, order: WriteLog) -> LogWritten | KeyLost | LogAhead:
        before = self._files(order)
        if not order.files and self._is_ahead(order, list(_chain(before))):
            return LogAhead()
        if _is_passed(order, before) or (not order.files and self._finished(order)):
            return KeyLost()
        last = max(before, default=LogFile(1, order.cluster, order.work))
        if not order.files:
            if order.place:  # The backup may be newer than the job.
                self._series.join(order.place, order.key)
            file = last._replace(term=order.term, round=last.round + 1, number=0, runs=order.runs)
        elif _names(_chain(before)) == order.files and last.name in order.files:
            file = last._replace(number=last.number + 1, runs=order.runs)
        else:
            return LogWritten({})
        # A part without changes comes last, so that the loss of any part with changes leaves a gap.
        added = self._add(order, file, order.changes)
        added |= self._add(order, file._replace(number=file.number + 1), {})
        if _is_passed(order, after := self._files(order)):
            return KeyLost()
        if (written := _names(_chain(after))) != order.files | added:
            return LogWritten({})
        for old in (each for each in before if each.name not in written):
            self._place.delete(old.path(order.key))
        return LogWritten(written)

    def _is_ahead(self, order: WriteLog, chain: list[LogFile]) -> bool:
        """A damaged part shows nothing, and is mended by the write."""
        names: set[str] = set()
        for file in (each for each in chain if each.cluster == order.cluster):
            with contextlib.suppress(InvalidToken):
                names |= self._read(order, [file]).keys()
        return bool(_calls_in(names) - _calls_in(order.changes))

    def _add(self, order: WriteLog, file: LogFile, changes: dict[str, bytes | None]) -> dict[str, int]:
        sealed = encryption.seal(msgspec.msgpack.encode(changes), self._secret, file.path(order.key))
        self._place.write(file.path(order.key), sealed)
        return {file.name: len(sealed)}

    def _files(self, order: LogOrder) -> dict[LogFile, int]:
        sizes = self._place.sizes(f"jobs/{order.key}")
        return {file: size for name, size in sizes.items() if (file := LogFile.named(name))}

    def _finished(self, order: LogOrder) -> list[str]:
        return [name for name in self._backup.finished_keys() if name.startswith(order.key)]


def _opened(parts: dict[str, bytes], secrets: list[bytes]) -> list[bytes]:
    """Raises `InvalidToken` unless each was sealed for its path, or 0.7.0 wrote them all."""
    opened = [data for path, part in parts.items() if (data := encryption.unseal(part, secrets, path))]
    if len(opened) == len(parts):
        return opened
    return list(map(MultiFernet(map(Fernet, secrets)).decrypt, parts.values()))


def _chain(files: dict[LogFile, int]) -> dict[LogFile, int]:
    """The parts of the newest log, in order."""
    parts = sorted(each for each in files if each.round)
    return {each: files[each] for each in parts if each.series == parts[-1].series}


def _calls_in(names: Iterable[str]) -> set[str]:
    """By index, since an adopted job has another id."""
    return {name.partition("-")[2] for name in names if name.startswith(f"{CallRecord.folder}/")}


def _names(files: dict[LogFile, int]) -> dict[str, int]:
    return {file.name: size for file, size in files.items()}


def _is_passed(order: WriteLog, files: dict[LogFile, int]) -> bool:
    if files and ((last := max(files)).cluster != order.cluster or last.term > order.term):
        return True
    return any(each.cluster != order.cluster and each.writer != order.follows for each in _chain(files))
