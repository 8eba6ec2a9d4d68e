"""The backup's recovery key, and the tokens that it guards. Every method blocks."""

import contextlib
import re
from collections.abc import Callable, Sequence

from drumline.backup.places import Place
from drumline.errors import Error
from drumline.system import encryption
from drumline.system.encryption import RECOVERY_KEY, RETIRED

RECOVERY_VARIABLE = "DRUMLINE_RECOVERY_KEY"
UPGRADING = "seal/upgrading"
FORMAT_MARK = "clusters/0-sealed.v2"  # Earlier releases take it for a claim, and so refuse the backup.
_TOKEN = re.compile(r"token-[0-9a-f]{24}")
_DESCRIPTION = re.compile(r"[^/]+/run-\d+")


def recovery_key(token: bytes) -> bytes:
    """Of a backup that is begun under this token. Among old tokens, a recovery key stands for itself."""
    if RECOVERY_KEY.fullmatch(key := token.removeprefix(RETIRED)):
        return key
    return b"recovery-" + encryption.derive(token, b"backup").hex().encode()


def _name_of(token: bytes, key: bytes) -> str:
    return f"token-{encryption.derive(key, token).hex()[:24]}"


class Seal:
    """A cluster seals only under a key that it finds in use, since the owner has been shown that one.

    An old token may have leaked, so only the present one's key counts, and those that were given to unlock.
    """

    def __init__(self, place: Place, tokens: Sequence[bytes]) -> None:
        unlocked = (each for each in filter(RECOVERY_KEY.fullmatch, tokens) if RETIRED + each not in tokens)
        self._place, self._keys = place, [*map(recovery_key, tokens[:1]), *unlocked]
        self._tokens = [token for token in tokens if not RECOVERY_KEY.fullmatch(token.removeprefix(RETIRED))]
        self.key: bytes | None = None
        self._names: dict[str, int] = {}  # In `seal/`, when the key was found.

    def find_key(self) -> bool:
        """Another backup may have been mounted since the last look."""
        names = self._place.sizes("seal")
        if not (self.key and names and names == self._names):
            self._names = names
            self.key = self._key_of([f"seal/{name}" for name in names]) or self._key_of(self._descriptions())
        return self.key is not None

    def _descriptions(self) -> list[str]:
        """They show the key if `seal/` has been lost."""
        return [f"runs/{path}" for path in self._place.sizes("runs") if _DESCRIPTION.fullmatch(path)]

    def _key_of(self, paths: list[str]) -> bytes | None:
        for key in self._keys:
            for path in paths:
                with contextlib.suppress(FileNotFoundError):
                    if encryption.unseal(self._place.read(path), [key], path) is not None:
                        return key
        return None

    @property
    def is_begun(self) -> bool:
        """Under any key. Runs may be sealed although `seal/` has been lost."""
        if any(map(_TOKEN.fullmatch, self._names)) or self.is_upgrading:
            return True
        return any(name.endswith(".v2") for name in self._place.sizes("clusters")) and any(
            self._descriptions()
        )

    def begin(self, show_key: Callable[[bytes], None]) -> None:
        """A backup has only one key, so one that is in use stays."""
        if not (self.key or self.is_begun):
            self.key = self._keys[0]
        show_key(self.require_key())

    @property
    def is_upgrading(self) -> bool:
        return UPGRADING.removeprefix("seal/") in self._names

    def require_key(self) -> bytes:
        """As of the last look."""
        url = self._place.url
        if self.key:
            return self.key
        if self.is_begun:
            raise Error(
                f"{url} is sealed under another token. Stop this cluster. If you have changed its token, run "
                f"`drumline backup upgrade {url}`. Otherwise give it the backup's recovery key with "
                f"`drumline backup unlock {url}`"
            )
        raise Error(
            f"{url} is not sealed. If the last release to write it was 0.7.0 or earlier, run "
            f"`drumline backup upgrade --from-0.7 {url}`. If not, do not trust its files"
        )

    def check_usable(self) -> None:
        self.require_key()
        if self.is_upgrading:
            url = self._place.url
            raise Error(f"{url} is only partly sealed. Run `drumline backup upgrade {url}` again")

    def write(self, path: str, data: bytes) -> None:
        self._place.write(path, encryption.seal(data, self.require_key(), path))

    def read(self, path: str) -> bytes | None:
        return self.opened(path, self._place.read(path))

    def opened(self, path: str, data: bytes) -> bytes | None:
        """None unless it was sealed for this path, under this backup's key."""
        return encryption.unseal(data, [self.key] if self.key else [], path)

    def keep_tokens(self) -> None:
        """Before anything is written that may need one, so that the recovery key alone opens all."""
        for name, token in self.unkept_tokens().items():
            self.write(f"seal/{name}", token)

    def unkept_tokens(self) -> dict[str, bytes]:
        key, names = self.require_key(), self._place.sizes("seal")
        own = {_name_of(token, key): token for token in self._tokens}
        return {
            name: token
            for name, token in own.items()
            if name not in names or self.read(f"seal/{name}") != token
        }

    def take_over_tokens(self, old_keys: Sequence[bytes]) -> None:
        """Those that were kept under the backup's earlier keys."""
        for name in filter(_TOKEN.fullmatch, self._place.sizes("seal")):
            if token := encryption.unseal(self._place.read(path := f"seal/{name}"), old_keys, path):
                self.write(f"seal/{_name_of(token, self.require_key())}", token)
                self._place.delete(path)

    def mend(self) -> None:
        """A purge by age takes the first token before any run. A cluster that may only read leaves it."""
        key = self.require_key()
        if any(recovery_key(each) == key and _name_of(each, key) not in self._names for each in self._tokens):
            with contextlib.suppress(OSError):
                self.keep_tokens()

    def damaged_tokens(self) -> list[str]:
        paths = (f"seal/{name}" for name in filter(_TOKEN.fullmatch, self._place.sizes("seal")))
        return [path for path in paths if not self.read(path)]

    def kept_tokens(self) -> list[bytes]:
        names = sorted(filter(_TOKEN.fullmatch, self._place.sizes("seal")))
        return [token for name in names if (token := self.read(f"seal/{name}"))]
