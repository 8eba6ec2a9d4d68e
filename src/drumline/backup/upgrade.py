"""Seals a backup of format 1 in its place. Whatever a kill leaves, the next try goes on from."""

import contextlib
import fcntl
import re
from collections.abc import Callable, Iterator, Sequence

from drumline.backup.layout import Backup
from drumline.backup.places import Folder, Place
from drumline.backup.seal import FORMAT_MARK, UPGRADING, Seal
from drumline.errors import Error

_DATA = re.compile(r"[^/]+/(?:pack|run)-\d+(\.new)?")


def upgrade(place: Place, tokens: Sequence[bytes], show_key: Callable[[bytes], None]) -> None:
    """A sealed backup is left as it is: a plain file in it may be anyone's."""
    backup = Backup(place, tokens)
    if not backup.listing().id:
        raise Error(f"{place.url} holds no backup")
    with _alone_in(place):
        is_new = not (seal := backup.seal).find_key()
        seal.begin(show_key)
        if is_new:
            seal.write(UPGRADING, b"")
        elif not seal.is_upgrading:
            return
        elif seal.read(UPGRADING) is None:
            raise Error(f"no upgrade wrote {place.url}/{UPGRADING}. Remove that file")
        seal.keep_tokens()
        place.write(FORMAT_MARK, b"")
        _seal_runs(place, seal)
        place.delete(UPGRADING)


def _seal_runs(place: Place, seal: Seal) -> None:
    for name in place.sizes("runs"):
        if match := _DATA.fullmatch(name):
            path = f"runs/{name}"
            if match[1]:
                place.delete(path)
            # It is read once, since another upgrade may seal it meanwhile.
            elif seal.opened(path, data := place.read(path)) is None:
                seal.write(path, data)


@contextlib.contextmanager
def _alone_in(place: Place) -> Iterator[None]:
    """Two writers of one file in a folder would mix their bytes in its draft. S3 has no drafts."""
    with contextlib.ExitStack() as stack:
        if isinstance(place, Folder):
            with contextlib.suppress(OSError):  # It may be read-only, or have no locks.
                fcntl.flock(stack.enter_context(open(f"{place.url}/upgrade.lock", "ab")), fcntl.LOCK_EX)
        yield
