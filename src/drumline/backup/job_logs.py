"""The logs of keyed jobs, as docs/internals/formats-backup.md gives them. Every method blocks."""

import contextlib
from collections.abc import Iterable, Iterator
from itertools import takewhile

import msgspec
from cryptography.fernet import Fernet, InvalidToken, MultiFernet
from msgspec.structs import replace

from drumline.backup.layout import Backup, LogFile
from drumline.backup.places import Place
from drumline.control.machine.schema import CallRecord
from drumline.protocol.job_log_messages import (
    ABANDONED,
    CheckKey,
    KeyFound,
    KeyKept,
    KeyLost,
    KeyOrder,
    LogAhead,
    LogOutcome,
    LogWritten,
    SeriesPlace,
    TakeKey,
    WriteLog,
    WriteSeries,
    in_pieces,
    log_secret,
)
from drumline.system import encryption
from drumline.system.encryption import OLD_TOKEN_VARIABLE

_OTHER_WORK = "it has another program, series or arguments"


class LogFiles:
    """A writer lists the claims after each write, and a taker reads after it has claimed.

    So whatever a writer is told is in the log, the key's next taker finds.
    """

    def __init__(self, place: Place, recovery_key: bytes) -> None:
        self._place, self._backup, self._secret = place, Backup(place), log_secret(recovery_key)
        self._backup.seal.key = recovery_key
        self._series = self._backup.series()

    def carry_out(self, order: KeyOrder | WriteSeries) -> LogOutcome:
        self._backup.check_id(order.backup_id)  # Or it would write below a mount that has gone.
        if isinstance(order, WriteSeries):
            self._arrange(order.series, order.known, {})
            return KeyKept()
        if isinstance(order, CheckKey):
            newest = max(self._files(order), default=None)
            is_lost = _is_rival(order, newest) if newest else self._finished(order)
            return KeyLost() if is_lost else KeyKept()
        outcome = self._take(order) if isinstance(order, TakeKey) else self._write(order)
        self._backup.check_id(order.backup_id)
        return outcome

    def _take(self, order: TakeKey) -> KeyFound:
        found = self._find(order)
        # Then its job is left alone. Its own cluster can write a damaged log again.
        if found.finished or (found.problem and not found.is_own) or found.problem == _OTHER_WORK:
            return found
        series, is_behind = self._join_series(order, order.place) if order.place else ({}, False)
        if not is_behind:
            self._claim(order)
        found = KeyFound(is_behind=True) if is_behind else self._find(order)
        found.series, related = series, {*series, *(order.place.known if order.place else ())}
        for name, code in self._backup.finished_keys().items() if related else ():
            if code is not None and name.partition("-")[0] in related:
                found.finished.append(name)
                found.exit_codes |= {name: code} if code else {}
        return found

    def _claim(self, order: TakeKey) -> None:
        number = max((each.claim for each in self._files(order)), default=0) + 1
        self._place.write(LogFile(number, order.cluster, order.work).path(order.key), b"")

    def _join_series(self, order: TakeKey, place: SeriesPlace) -> tuple[dict[str, str], bool]:
        """Returns its open keys, and whether some forbid this one. It gets its place behind them even so."""
        keys = self._arrange(place.series, place.known, {order.key: place.name})
        ahead = takewhile(lambda key: key != order.key, keys)
        if any(key not in (*place.passable, *place.abandon) for key in ahead):
            return keys, True
        for key in keys.keys() & set(place.abandon) - set(place.passable):
            self._claim(replace(order, key=key))  # It ends that job, if another cluster is running it.
            self._backup.write_key(f"{key}-{ABANDONED}")
        return keys, False

    def _arrange(self, series: str, known: dict[str, str], own: dict[str, str]) -> dict[str, str]:
        finished = self._backup.finished_keys().items()
        closed = {name.partition("-")[0] for name, code in finished if code is not None}
        return self._series.arrange(series, known, own, closed)

    def _find(self, order: TakeKey) -> KeyFound:
        chain = list(_chain(files := self._files(order, with_marks=True)))
        if finished := self._finished(order):  # After the listing, since a log goes once its key is there.
            if None in finished.values():
                return KeyFound(
                    problem=f"{self._place.url}/keys/{min(finished)} is damaged, or no cluster wrote it"
                )
            return KeyFound(
                list(finished), exit_codes={name: code for name, code in finished.items() if code}
            )
        if not chain:
            is_begun = any(each.round for each in files)
            return KeyFound(
                problem="its log is in an earlier backup, or its cluster was lost before its log was whole"
                if is_begun
                else None
            )
        found = KeyFound(writer=chain[-1].writer, is_own=chain[-1].cluster == order.cluster)
        if chain[-1].work != order.work:
            found.problem = _OTHER_WORK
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

    def _read(self, order: KeyOrder, chain: list[LogFile], old_secret: bytes = b"") -> dict[str, bytes]:
        records: dict[str, bytes | None] = {}
        for opened in self._opened(
            [file.path(order.key) for file in chain], [self._secret, *old_secret.split()]
        ):
            records |= msgspec.msgpack.decode(opened, type=dict[str, bytes | None])
        return {name: record for name, record in records.items() if record is not None}

    def _opened(self, paths: list[str], secrets: list[bytes]) -> Iterator[bytes]:
        """Raises `InvalidToken` unless each was sealed for its path, or 0.7.0 wrote them all."""
        is_old = False
        for number, path in enumerate(paths):
            opened = None if is_old else encryption.unseal(self._place.read(path), secrets, path)
            if opened is None and number and not is_old:
                raise InvalidToken
            is_old = opened is None
            yield (
                MultiFernet(map(Fernet, secrets)).decrypt(self._place.read(path))
                if opened is None
                else opened
            )

    def _write(self, order: WriteLog) -> LogWritten | KeyLost | LogAhead:
        before = self._files(order)
        if not order.files and self._is_ahead(order, list(_chain(before))):
            return LogAhead()
        if _is_passed(order, before) or (not order.files and self._finished(order)):
            return KeyLost()
        last = max(before, default=LogFile(1, order.cluster, order.work))
        if order.place:  # The backup may be newer than the job.
            self._arrange(order.place.series, order.place.known, {})
        if not order.files:
            # The backup has been put back, or under 0.8.0 a `submit` that was refused has left a claim.
            if (last.cluster, last.work) != (order.cluster, order.work):
                last = LogFile(last.claim + 1, order.cluster, order.work)
            file = last._replace(term=order.term, round=last.round + 1, number=0, runs=order.runs)
        elif _names(_chain(before)) == order.files and last.name in order.files:
            file = last._replace(number=last.number + 1, runs=order.runs)
        else:
            return LogWritten({})
        # A part without changes comes last, so that the loss of any part with changes leaves a gap.
        pieces = [order.changes] if order.files else in_pieces(order.changes, lambda each: len(each or b""))
        added = self._add_all(order, file, pieces)
        added |= self._add(order, file._replace(number=file.number + len(pieces)), {})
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

    def _add_all(
        self, order: WriteLog, first: LogFile, pieces: list[dict[str, bytes | None]]
    ) -> dict[str, int]:
        """Until all of several are there, a mark lets the log before them count. The first comes last."""
        mark = first._replace(number=-1).path(order.key)
        added: dict[str, int] = {}
        if len(pieces) > 1:
            self._place.write(mark, b"")
        for number, piece in reversed(list(enumerate(pieces, first.number))):
            added |= self._add(order, first._replace(number=number), piece)
        if len(pieces) > 1:
            self._place.delete(mark)
        return added

    def _add(self, order: WriteLog, file: LogFile, changes: dict[str, bytes | None]) -> dict[str, int]:
        sealed = encryption.seal(msgspec.msgpack.encode(changes), self._secret, file.path(order.key))
        self._place.write(file.path(order.key), sealed)
        return {file.name: len(sealed)}

    def _files(self, order: KeyOrder, with_marks: bool = False) -> dict[LogFile, int]:
        """The mark of a lost log has the claim 0, and keeps no cluster that has the log from writing it."""
        sizes = self._place.sizes(f"jobs/{order.key}")
        return {
            file: size
            for name, size in sizes.items()
            if (file := LogFile.named(name)) and (file.claim or with_marks)
        }

    def _finished(self, order: KeyOrder) -> dict[str, int | None]:
        return self._backup.finished_keys(order.key)


def _chain(files: dict[LogFile, int]) -> dict[LogFile, int]:
    """The parts of the newest log, in order."""
    drafts = {each.series for each in files if each.number < 0}
    parts = sorted(each for each in files if each.round and each.series not in drafts)
    return {each: files[each] for each in parts if each.series == parts[-1].series}


def _calls_in(names: Iterable[str]) -> set[str]:
    """By index, since an adopted job has another id."""
    return {name.partition("-")[2] for name in names if name.startswith(f"{CallRecord.folder}/")}


def _names(files: dict[LogFile, int]) -> dict[str, int]:
    return {file.name: size for file, size in files.items()}


def _is_rival(order: WriteLog | CheckKey, file: LogFile) -> bool:
    return file.cluster != order.cluster and file.writer != order.follows


def _is_passed(order: WriteLog, files: dict[LogFile, int]) -> bool:
    if (last := max(files, default=None)) and last.cluster == order.cluster and last.term > order.term:
        return True
    return any(_is_rival(order, each) for each in [*_chain(files), *filter(None, [last])])
