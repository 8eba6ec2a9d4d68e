"""Records hold jobs' output, errors and logs, so they are sealed before a store sees them."""

from collections.abc import Mapping, Sequence

from drumline.control.machine.schema import ClusterRecord
from drumline.control.records.interface import RecordsError
from drumline.system import encryption

_MARK = b"\xc1"  # Neither MessagePack nor JSON begins so. The values of 0.7.0 and earlier are plain.
ADDED_BYTES = len(_MARK) + encryption.SEAL_BYTES


def sealed(changes: Mapping[str, bytes | None], token: bytes) -> dict[str, bytes | None]:
    """The cluster's own record has only ids and counts. It stays plain, since the store of three reads it."""
    return dict(changes) | {
        key: _MARK + encryption.seal(value, token, key)
        for key, value in changes.items()
        if value and not key.startswith(f"{ClusterRecord.folder}/")
    }


def open_all(records: dict[str, bytes], tokens: Sequence[bytes]) -> None:
    """In place, to spare memory. The store has checked their digest, so only a token can be wrong."""
    for key, value in records.items():
        if value.startswith(_MARK):
            if (plain := encryption.unseal(value[len(_MARK) :], tokens, key)) is None:
                raise RecordsError(f"the records are sealed under another token. {encryption.GIVE_OLD_TOKEN}")
            records[key] = plain
