"""Encrypts what may be a secret in a checkpoint, under the cluster's token."""

import contextlib
import hmac
import os
import pickle
from typing import Any, NoReturn

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESSIV

from drumline.errors import ResumeError
from drumline.system.encryption import GIVEN_UP, OLD_TOKEN_VARIABLE, old_tokens

_CHUNK_BYTES = 8 * 2**20  # The cipher takes less than 2 GiB at once.
_ASK = (
    ", and its checkpoint was saved under another token, which alone opens that value. Put that cluster's "
    f"token in ${OLD_TOKEN_VARIABLE}, as with `submit --env`. If you no longer have it, "
)
Sealed = list[bytes]


def _cipher_of(key: bytes) -> AESSIV:
    """Equal values give equal bytes, as replicas of a rank need."""
    return AESSIV(hmac.digest(key, b"variables in checkpoints", "sha512"))


_CIPHER = _cipher_of(os.environb.get(b"DRUMLINE_TOKEN", b""))  # Taken before any of the user's code runs.


def seal(data: bytes, label: str) -> bytes:
    return _CIPHER.encrypt(data, [os.fsencode(label)])


def unseal(sealed: bytes, label: str) -> bytes | None:
    """Tries this cluster's token, and then the old tokens. None if none opens it."""
    for cipher in _CIPHER, *map(_cipher_of, old_tokens()):
        with contextlib.suppress(InvalidTag):
            return cipher.decrypt(sealed, [os.fsencode(label)])
    return None


def seal_object(obj: object, label: str) -> Sealed:
    data = pickle.dumps(obj, 5)
    return [seal(data[at : at + _CHUNK_BYTES], label) for at in range(0, len(data), _CHUNK_BYTES)]


def unseal_object(sealed: Sealed, label: str) -> Any:
    """None if no token opens it."""
    chunks = [unseal(each, label) or b"" for each in sealed]
    return pickle.loads(b"".join(chunks)) if all(chunks) else None


def require_old_token(why: str) -> None:
    """Returns only if the user has given that token up."""
    if os.environ.get(OLD_TOKEN_VARIABLE, "").strip() != GIVEN_UP:
        raise ResumeError(
            f"{why}{_ASK}{OLD_TOKEN_VARIABLE}={GIVEN_UP} goes on with the value that set-up gives"
        )


def refuse_for_old_token(why: str) -> NoReturn:
    """For a value that set-up does not give."""
    raise ResumeError(f"{why}{_ASK}start a new run with init_from")
