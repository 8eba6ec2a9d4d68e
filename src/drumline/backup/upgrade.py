"""Seals a backup of format 1, or of an old token, in its place. The next try goes on after a kill."""

import contextlib
import fcntl
import re
from collections.abc import Callable, Iterator, Sequence

from drumline.backup.layout import Backup
from drumline.backup.places import Folder, Place
from drumline.backup.seal import FORMAT_MARK, UPGRADING, Seal, recovery_key
from drumline.errors import Error
from drumline.protocol.job_log_messages import log_secret
from drumline.system import encryption

_DATA = re.compile(r"(?:runs/[^/]+/(?:pack|run)-\d+|keys/[0-9a-f-]+)(\.new)?")
_LOG = re.compile(r"jobs/.+\.part\d+\.r\d+|series/.+-[0-9a-f]{24}")
_PLAIN = b""  # In place of an old key.


def upgrade(
    place: Place, tokens: Sequence[bytes], show_key: Callable[[bytes], None], is_plain: bool = False
) -> bool:
    """Seal it under the first token's own key. Returns False if it was so already, and is left as it is.

    A plain file may be anyone's, so none is sealed unless the operator has said that the backup `is_plain`.
    """
    backup = Backup(place, tokens)
    if not backup.listing().id:
        raise Error(f"{place.url} holds no backup")
    with _alone_in(place):
        seal, old = backup.seal, Seal(place, list(map(recovery_key, tokens)))
        if seal.find_key() and seal.key == recovery_key(tokens[0]):
            seal.begin(show_key)
            if not seal.is_upgrading:
                return False
        elif old.find_key():
            sources = [old.require_key(), *(_sources(place, old) if old.is_upgrading else [])]
            seal.key = recovery_key(tokens[0])
            seal.begin(show_key)
            seal.write(UPGRADING, b"\n".join(sources))
        else:
            if not is_plain:
                seal.require_key()
            seal.begin(show_key)
            seal.write(UPGRADING, _PLAIN)
        sources = _sources(place, seal)
        old_keys = [each for each in sources if each != _PLAIN]
        seal.keep_tokens()
        seal.take_over_tokens(old_keys)
        place.write(FORMAT_MARK, b"")
        _seal_runs(place, seal, old_keys, _PLAIN in sources)
        _seal_logs(place, seal, old_keys, _PLAIN in sources)
        place.delete(UPGRADING)
    return True


def _sources(place: Place, seal: Seal) -> list[bytes]:
    """The keys from which the upgrade under way takes files."""
    if (lines := seal.read(UPGRADING)) is None:
        raise Error(f"no upgrade wrote {place.url}/{UPGRADING}. Remove that file")
    return lines.split(b"\n")


def _seal_runs(place: Place, seal: Seal, old_keys: list[bytes], was_plain: bool) -> None:
    for path in (f"{top}/{name}" for top in ("runs", "keys") for name in place.sizes(top)):
        if match := _DATA.fullmatch(path):
            if match[1]:
                place.delete(path)
            # It is read once, since another upgrade may seal it meanwhile.
            elif seal.opened(path, data := place.read(path)) is None:
                if (opened := encryption.unseal(data, old_keys, path)) is not None:
                    seal.write(path, opened)
                elif was_plain and path.startswith("runs/"):
                    seal.write(path, data)


def _seal_logs(place: Place, seal: Seal, old_keys: list[bytes], was_plain: bool) -> None:
    """0.7.0 sealed them under its token. One whose token is not at hand stays, for a retry that gives it."""
    secret, old_secrets = log_secret(seal.require_key()), list(map(log_secret, old_keys))
    # Not at the top: every command imports this module.
    from cryptography.fernet import Fernet, InvalidToken, MultiFernet

    ciphers = [Fernet(log_secret(token)) for token in seal.kept_tokens() if was_plain]
    for path in (f"{top}/{name}" for top in ("jobs", "series") for name in place.sizes(top)):
        if _LOG.fullmatch(path):
            opened = encryption.unseal(data := place.read(path), old_secrets, path)
            if opened is None and ciphers:
                with contextlib.suppress(InvalidToken):
                    opened = MultiFernet(ciphers).decrypt(data)
            if opened is not None:
                place.write(path, encryption.seal(opened, secret, path))


@contextlib.contextmanager
def _alone_in(place: Place) -> Iterator[None]:
    """Two writers of one file in a folder would mix their bytes in its draft. S3 has no drafts."""
    with contextlib.ExitStack() as stack:
        if isinstance(place, Folder):
            with contextlib.suppress(OSError):  # It may be read-only, or have no locks.
                fcntl.flock(stack.enter_context(open(f"{place.url}/upgrade.lock", "ab")), fcntl.LOCK_EX)
        yield
