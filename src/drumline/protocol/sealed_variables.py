"""A submitted program's variables, which may be secrets, as the controller's records keep them.

The records' logs outlast the job. So the values are encrypted, with a key that is a part of the program's
artifact, and goes from its nodes when the job ends.
"""

import msgspec

_SEALED = "DRUMLINE_SEALED_VARIABLES"  # It stands for all of them, after the digest of its key.


def new_key() -> bytes:
    from cryptography.fernet import Fernet

    return Fernet.generate_key()


def seal(variables: dict[str, str], key: bytes, key_digest: str) -> dict[str, str]:
    from cryptography.fernet import Fernet

    return {_SEALED: f"{key_digest} {Fernet(key).encrypt(msgspec.msgpack.encode(variables)).decode()}"}


def key_digest_in(variables: dict[str, str]) -> str:
    """Empty if none are sealed."""
    return variables.get(_SEALED, "").partition(" ")[0]


def unseal(variables: dict[str, str], key: bytes) -> dict[str, str]:
    from cryptography.fernet import Fernet  # Not at the top, since it would cost every node its memory.

    sealed = msgspec.msgpack.decode(
        Fernet(key).decrypt(variables[_SEALED].partition(" ")[2]), type=dict[str, str]
    )
    return sealed | {name: value for name, value in variables.items() if name != _SEALED}
