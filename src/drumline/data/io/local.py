"""Files on a disk, and the check that a worker reads the listed file or a faithful copy on its own host.

Sizes and times cannot tell: a lookup table in which one digit was corrected has its old size, and `cp -p`,
`rsync -a` and `tar` set the time. So a worker that finds another inode than the listed one asks the process
that listed it whether that one is unchanged, and has it compare the bytes that were read. The lister cannot
read a terabyte for its workers, so a sample serves for a large input's copy that has the right time and was
made after the listed file's last change and before the listing. A task asks once, for all its files.
"""

import contextlib
import errno
import functools
import io
import logging
import os
import struct
import time
from array import array
from collections import defaultdict
from collections.abc import Iterator, Sequence
from contextvars import ContextVar
from itertools import chain, islice
from typing import Any, NamedTuple

import xxhash

from drumline.data.io._read_ranges import read_ranges
from drumline.data.io.storage import BUFFER_BYTES, Contents, DeniedError, File, Inode, changed
from drumline.errors import DataLostError, InputError
from drumline.runtime.connecting import sessions
from drumline.runtime.context import current_worker, in_worker
from drumline.runtime.session_calls import call_in_session

log = logging.getLogger(__name__)
Ranges = list[tuple[int, int]]

_PARTS_AT_ONCE = 32
_STATUS = struct.Struct("qqqQqq")
_SMALL_BYTES = 256 << 10  # Comparing this much costs about as much as asking whether to.
_SMALL_INPUT_BYTES = 256 << 20
_SAMPLES, _SAMPLE_BYTES = 8, 4 << 10
_SECOND_NS = 10**9
_OTHER_TIMES = "have different times"
_OLDER = "are older than the last change to the program's files"


class _Claim(NamedTuple):
    """That these ranges of the listed file have this digest, as a worker's copy has."""

    listed: File
    ranges: Ranges | None  # None for the sample.
    digest: bytes
    doubt: str | None = None  # Why a sample would not do, if the user can mend that.


_unchecked: ContextVar["dict[LocalStorage, list[_Claim]]"] = ContextVar("unchecked")


@contextlib.contextmanager
def checking_copies() -> Iterator[None]:
    """Compares the copies that are read within it at its end, in one call. Use no result before that.

    A copy that differs is reported in place of any error that it may have caused.
    """
    claims: dict[LocalStorage, list[_Claim]] = defaultdict(list)
    token = _unchecked.set(claims)
    try:
        yield
    finally:
        _unchecked.reset(token)
        for storage in list(claims):
            storage.check(claims.pop(storage))


class LocalStorage:
    is_local = True

    def __init__(self, lister: str | None = None, input_bytes: int = 0) -> None:
        self.input_bytes = input_bytes  # Of all the files that were last listed.
        self._lister = lister  # The session that lists the files, unless that is the driver's.
        self._clock_offsets_ns: tuple[int, int] | None = None  # The least and most that its clock is ahead.

    def __reduce__(self) -> tuple[Any, ...]:
        """A task that runs a query lists its own host's files, and then sends this to the executors."""
        return LocalStorage, (sessions[-1].address if in_worker() and sessions else None, self.input_bytes)

    def find(self, path: str) -> File | None:
        return _look_up(path) if os.path.isfile(path) else None

    def list(self, folder: str, is_tree_wanted: bool) -> dict[str, Contents]:
        found = Contents([], [])
        try:
            with (
                contextlib.suppress(FileNotFoundError, NotADirectoryError),
                os.scandir(folder or "/") as entries,
            ):
                for entry in entries:
                    if entry.is_dir():
                        found.folders.append(entry.path)
                    elif entry.is_file():
                        with contextlib.suppress(FileNotFoundError):  # A writer has just renamed it.
                            found.files.append(_file(entry.path, entry.stat()))
                    elif entry.is_symlink():
                        found.files.append(File(entry.path, 1, 0))  # Broken: an error only if it is read.
        except OSError as error:
            kind = DeniedError if isinstance(error, PermissionError) else InputError
            raise kind(f"{error.filename}: cannot be listed: {error.strerror}.") from None
        return {folder: found}

    @contextlib.contextmanager
    def open(self, file: File) -> Iterator[io.BufferedReader]:
        try:
            raw = io.FileIO(file.path)
        except OSError as error:
            if isinstance(error, FileNotFoundError) and not os.path.islink(file.path):
                raise changed(file, None) from None
            raise InputError(f"{file.path}: cannot be opened: {error.strerror}.") from None
        with raw:
            here = _file(file.path, os.fstat(raw.fileno()))
            is_copy = not _is_same(file, here)
            must_compare, doubt = self._must_compare(file, here) if is_copy else (False, None)
            # Its own descriptor is not closed with it, since decompressors close what they read.
            stream = io.FileIO(raw.fileno(), closefd=False)
            watched = _WatchedReads(stream) if must_compare else None
            try:
                yield io.BufferedReader(watched or stream, BUFFER_BYTES)
            finally:
                if is_copy and not watched and isinstance(file.version, Inode):  # Its pages are cached now.
                    self._claim(_Claim(file, None, _digests([(here, None)])[0]))
                _check(here, _look_up(file.path))  # By its path, which a reader may have opened again.
                if watched:
                    self._claim(_Claim(file, watched.ranges, watched.digest.digest(), doubt))

    def check(self, claims: "Sequence[_Claim]") -> None:
        """Has the lister compare these with its own files."""
        asked_ns = time.time_ns()
        differing, lister_ns = call_in_session(self._lister, _first_false, claims)
        self._clock_offsets_ns = lister_ns - time.time_ns(), lister_ns - asked_ns
        if differing:
            raise _differs(differing)

    def _claim(self, claim: _Claim) -> None:
        if (unchecked := _unchecked.get(None)) is None:
            self.check([claim])
        else:
            unchecked[self].append(claim)

    def _must_compare(self, listed: File, here: File) -> tuple[bool, str | None]:
        """Whether a sample is too little for what may be this host's own copy, and the doubt to warn of."""
        if here.size != listed.size or not in_worker():
            raise changed(listed, here)
        if not _same_time(here.modified_ns, listed.modified_ns):
            return True, _OTHER_TIMES
        if here.size <= _SMALL_BYTES or self.input_bytes <= _SMALL_INPUT_BYTES:
            return True, None
        if not isinstance(listed.version, Inode) or not isinstance(here.version, Inode):
            return False, None
        if self._clock_offsets_ns is None:
            self.check([])
        assert self._clock_offsets_ns is not None
        earliest_ns, latest_ns = (here.version.changed_ns + offset for offset in self._clock_offsets_ns)
        # A ctime that equals the copy's mtime shows that the listed file has not changed since then.
        if earliest_ns < listed.version.changed_ns != here.modified_ns:
            return True, _OLDER
        # Some file systems round the ctime down to a second.
        return latest_ns + _SECOND_NS > listed.version.seen_ns, None


def _differs(listed: File) -> DataLostError:
    return DataLostError(
        f"The copy of {listed.path} on node {current_worker().node.id} differs from the program's. "
        "Every host must have the same input: copy it again, with `rsync -a --checksum`."
    )


class _WatchedReads(io.RawIOBase):
    """Remembers which bytes of a file were read, and their digest."""

    def __init__(self, file: io.FileIO) -> None:
        self._file = file
        self.ranges: Ranges = []
        self.digest = xxhash.xxh3_128()

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        return self._file.seek(offset, whence)

    def readinto(self, buffer: Any) -> int:
        start, count = self._file.tell(), self._file.readinto(buffer)
        self.digest.update(memoryview(buffer)[:count])
        first = self.ranges.pop()[0] if self.ranges and self.ranges[-1][1] == start else start
        self.ranges.append((first, start + count))
        return count


# In the process that listed the file.


def _first_false(claims: Sequence[_Claim]) -> tuple[File | None, int]:
    """The first file whose copy differs, and the time."""
    found = _digests([(claim.listed, claim.ranges) for claim in claims])
    for doubt in {claim.doubt for claim in claims} - {None}:
        _advise_once(doubt)
    differing = (claim.listed for claim, digest in zip(claims, found, strict=True) if digest != claim.digest)
    return next(differing, None), time.time_ns()


@functools.cache
def _advise_once(doubt: str) -> None:
    log.warning(
        "The hosts' copies of the input %s, so this host reads its own to compare them. "
        "Copies that were made from this host's and keep their times, as with `rsync -a`, are read faster.",
        doubt,
    )


# In any process.


def _digests(wanted: Sequence[tuple[File, Ranges | None]]) -> list[bytes]:
    """Of these ranges of each file, or with None of its sample. Raises if a file is no longer as given."""
    states = [xxhash.xxh3_128() for _ in wanted]
    parts = (
        (file, ranges, state)
        for (file, whole), state in zip(wanted, states, strict=True)
        for ranges in ([_sampled_ranges(file)] if whole is None else _small_parts(whole))
    )
    while batch := list(islice(parts, _PARTS_AT_ONCE)):
        paths, table, at = b"".join(os.fsencode(file.path) + b"\0" for file, _, _ in batch), array("q"), 0
        for _, ranges, _ in batch:
            table.extend([len(ranges), *chain.from_iterable(ranges)])
        data, statuses = read_ranges(paths, table.tobytes())
        for (file, ranges, state), status in zip(batch, _STATUS.iter_unpack(statuses), strict=True):
            error, size, modified_ns, *inode = status
            if error not in (0, errno.ENOENT):
                raise InputError(f"{file.path}: cannot be read: {os.strerror(error)}.")
            if error or not _is_same(file, File(file.path, size, modified_ns, Inode._make([*inode, 0, ()]))):
                _check(file, None if error else _look_up(file.path))  # That also has its mode and owner.
            state.update(memoryview(data)[at : (at := at + sum(stop - start for start, stop in ranges))])
    return [state.digest() for state in states]


def _sampled_ranges(file: File) -> Ranges:
    """Spread from the first byte to the last, where Parquet, gzip and zip describe the whole file."""
    starts = ((file.size - _SAMPLE_BYTES) * at // (_SAMPLES - 1) for at in range(_SAMPLES))
    return [(start, start + _SAMPLE_BYTES) for start in starts]


def _small_parts(ranges: Ranges) -> list[Ranges]:
    """At least one, so that the file's status is always read."""
    starts = ((at, stop) for start, stop in ranges for at in range(start, stop, _SMALL_BYTES))
    return [[(at, min(at + _SMALL_BYTES, stop))] for at, stop in starts] or [[]]


def _check(listed: File, now: File | None) -> None:
    if now is None or not _is_same(listed, now):
        raise changed(listed, now)


def _is_same(listed: File, now: File) -> bool:
    if now.size != listed.size or not _same_time(now.modified_ns, listed.modified_ns):
        return False
    old, new = listed.version, now.version
    if not isinstance(old, Inode) or not isinstance(new, Inode):
        return True
    if new.changed_ns == old.changed_ns:
        # Mounted object stores give the mtime as the ctime, and may number their inodes anew at any time.
        return new.number == old.number or new.changed_ns == now.modified_ns
    # A hard link, `chmod` or `chown` moves the ctime too.
    is_explained = new.links != old.links or bool(old.access and new.access and new.access != old.access)
    return new.number == old.number and is_explained


def _same_time(one_ns: int, other_ns: int) -> bool:
    """`tar` and `scp -p` keep only whole seconds."""
    early, late = sorted((one_ns, other_ns))
    return early in (late, late - late % _SECOND_NS)


def _look_up(path: str) -> File | None:
    try:
        return _file(path, os.stat(path))
    except FileNotFoundError:
        return None


def _file(path: str, status: os.stat_result) -> File:
    access = status.st_mode, status.st_uid, status.st_gid
    inode = Inode(status.st_ino, status.st_ctime_ns, status.st_nlink, time.time_ns(), access)
    return File(path, status.st_size, status.st_mtime_ns, inode)
