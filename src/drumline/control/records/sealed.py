"""Records hold jobs' output, errors and logs, so every value is sealed before a store sees it."""

from collections.abc import Mapping, Sequence

from drumline import encryption
from drumline.control.records.interface import RecordsError

_MARK = b"\xc1"  # Neither MessagePack nor JSON begins so. The values of 0.7.0 and earlier are plain.
ADDED_BYTES = len(_MARK) + encryption.SEAL_BYTES


def sealed(changes: Mapping[str, bytes | None], token: bytes) -> dict[str, bytes | None]:
    return {key: value and _MARK + encryption.seal(value, token, key) for key, value in changes.items()}


def opened(stored: Mapping[str, bytes], tokens: Sequence[bytes]) -> dict[str, bytes]:
    """The store has checked them against its digest, so only a token can be wrong."""
    records = dict(stored)
    for key, value in stored.items():
        if value.startswith(_MARK):
            if (plain := encryption.unseal(value[len(_MARK) :], tokens, key)) is None:
                raise RecordsError(f"the records are sealed under another token. {encryption.GIVE_OLD_TOKEN}")
            records[key] = plain
    return records
