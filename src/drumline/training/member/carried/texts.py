"""Set-up's texts stay sealed wherever the loop carries them, since any may be a secret."""

import hashlib
import pickle
from collections.abc import Iterable
from typing import Any

from drumline.training.member.state import sealing

LONGEST = 2**14
_TAG = "text"  # It is pickled with each sealed text, so it cannot be one.
_LABEL = "a text of set-up"
Sealed = tuple[str, bytes, bytes]  # A persistent id, with the text's digest and its encrypted form.


class Texts:
    """Under another token, a text is found by its digest among those that set-up has made again."""

    def __init__(self) -> None:
        self._sealed: dict[str | bytes, Sealed | None] = {}
        self._by_digest: dict[bytes, bytes] = {}  # Their pickles, once another token's text is met.

    def note(self, values: Iterable[Any]) -> None:
        self._sealed |= dict.fromkeys(filter(_is_text, values))

    def has(self, value: Any) -> bool:
        return type(value) in (str, bytes) and value in self._sealed

    def has_any(self, plain_values: Iterable[Any]) -> bool:
        return not self._sealed.keys().isdisjoint(plain_values)

    def seal(self, text: str | bytes) -> Sealed:
        if not (sealed := self._sealed[text]):
            data = pickle.dumps(text, 5)
            sealed = self._sealed[text] = _TAG, _digest(data), sealing.seal(data, _LABEL)
        return sealed

    def unseal(self, digest: bytes, sealed: bytes) -> Any:
        """None if the token was given up, and set-up no longer makes this text."""
        if not (data := sealing.unseal(sealed, _LABEL) or self._made_again(digest)):
            sealing.require_old_token("the loop carries a text that set-up no longer makes")
            return None
        self.note([text := pickle.loads(data)])
        return text

    def _made_again(self, digest: bytes) -> bytes | None:
        if len(self._by_digest) != len(self._sealed):
            pickles = (pickle.dumps(text, 5) for text in self._sealed)
            self._by_digest = {_digest(each): each for each in pickles}
        return self._by_digest.get(digest)


def _is_text(value: Any) -> bool:
    return type(value) in (str, bytes) and 0 < len(value) <= LONGEST and value != _TAG


def _digest(data: bytes) -> bytes:
    return hashlib.sha256(data).digest()[:12]
