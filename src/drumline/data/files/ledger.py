"""What has been read of each local file, as the process that listed it knows.

The input is that process's file, and all readers must get the bytes of one version of it. A size and a time
cannot show that, since `cp -p`, `rsync -a` and `tar` set the time. An inode with an unchanged ctime does.
For any other reading, the lister digests the same bytes of its own file, once.
"""

import functools
import logging
import os
import threading
from collections.abc import Hashable, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from drumline.data.files.watched import described, digest_of, open_listed, unpacked
from drumline.errors import InputError
from drumline.places.storage import File, Inode, changed

log = logging.getLogger(__name__)

TRIES = 4  # For a file whose ctime moves again while it is digested.
_SECOND_NS = 10**9
_NOTICED_BYTES = 8 << 30


class Reading(NamedTuple):
    """That `source`, which a reader found at the path of `listed`, had bytes with this digest."""

    listed: File
    source: File
    ranges: bytes
    digest: bytes


@dataclass(slots=True)
class _Account:
    file: File  # When it was last known to have these digests.
    digests: dict[bytes, bytes] = field(default_factory=dict)  # By ranges.
    lock: threading.Lock = field(default_factory=threading.Lock)


_accounts: dict[Hashable, _Account] = {}
_compared_bytes = 0


def first_wrong(readings: Sequence[Reading]) -> File | None:
    """The first file of which a reader had other bytes. Raises if this process's own file has changed."""
    return next((each.listed for each in readings if not _is_right(each)), None)


def are_known(readings: Sequence[Reading]) -> bool:
    """Whether they are right by what the ledger has. It opens no file, and waits for no one who has."""
    for reading in readings:
        if not (account := _account_of(reading.listed)).lock.acquire(blocking=False):
            return False
        try:
            if not _is_known(account, reading):
                return False
        finally:
            account.lock.release()
    return True


def _is_right(reading: Reading) -> bool:
    with (account := _account_of(reading.listed)).lock:
        if not _is_known(account, reading):
            try:
                account.digests[reading.ranges] = _own_digest(account, reading)
            except OSError as error:
                raise InputError(f"{reading.listed.path}: cannot be read: {error.strerror}.") from None
        return account.digests[reading.ranges] == reading.digest


def _is_known(account: _Account, reading: Reading) -> bool:
    if is_unchanged(account.file, reading.source):
        account.digests[reading.ranges] = reading.digest
    return account.digests.get(reading.ranges) == reading.digest


def _account_of(listed: File) -> _Account:
    return _accounts.get(key := _identity(listed)) or _accounts.setdefault(key, _Account(listed))


def _identity(file: File) -> Hashable:
    """The hard links of one file share an account."""
    if not isinstance(inode := file.version, Inode):
        return file
    where = file.path if inode.shared_device is None else inode.shared_device
    return where, inode.number, inode.changed_ns, file.size, file.modified_ns


def _own_digest(account: _Account, reading: Reading) -> bytes:
    """A new ctime may come from `chmod` or from an overwrite. What was read before it tells which."""
    listed, ranges = reading.listed, reading.ranges
    with open_listed(listed) as file:
        for _ in range(TRIES):
            if not is_same_file(listed, now := described(listed.path, os.fstat(file.fileno()))):
                break
            doubted = {} if is_unchanged(account.file, now) else account.digests
            if any(digest_of(file, each) != digest for each, digest in doubted.items()):
                break
            is_shared = is_unchanged(now, reading.source)
            digest = reading.digest if is_shared else digest_of(file, ranges)
            if is_unchanged(now, described(listed.path, os.fstat(file.fileno()))):
                account.file = now
                _count(b"" if is_shared else ranges)
                return digest
    raise changed(listed, now)


def is_same_file(old: File, now: File) -> bool:
    """With the same size and time. Its ctime may have moved."""
    early, late = sorted((old.modified_ns, now.modified_ns))
    # `tar` and `scp -p` keep only whole seconds, and a run may resume from such a copy.
    if now.size != old.size or early not in (late, late - late % _SECOND_NS):
        return False
    if not isinstance(old.version, Inode) or not isinstance(now.version, Inode):
        return True
    # Mounted object stores give the mtime as the ctime, and may number their inodes anew at any time.
    is_mounted = old.version.changed_ns == now.version.changed_ns == now.modified_ns
    return is_mounted or old.version.number == now.version.number


def is_unchanged(old: File, now: File) -> bool:
    if not isinstance(old.version, Inode) or not isinstance(now.version, Inode):
        return False
    return old.version.changed_ns == now.version.changed_ns and is_same_file(old, now)


def _count(ranges: bytes) -> None:
    global _compared_bytes
    _compared_bytes += sum(stop - start for start, stop in unpacked(ranges))
    if _compared_bytes > _NOTICED_BYTES:
        _say_once()


@functools.cache
def _say_once() -> None:
    log.warning(
        "Other hosts read their own copies of the input, so this host reads its own once to compare them. "
        "A large input is read faster from S3 or from a disk that all hosts share."
    )
