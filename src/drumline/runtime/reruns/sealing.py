"""What a job's log keeps of the user's values, which may be secrets. The records' logs outlast the job."""

import base64
import hmac

from drumline.runtime.reruns.job_log import JobLog


def seal(log: JobLog, data: bytes, secret: str) -> bytes:
    """Opening it takes the cluster's token, the job's nonce and `secret`."""
    from cryptography.fernet import Fernet  # Not at the top, since it would cost every worker its memory.

    return Fernet(_key(log, secret)).encrypt(data)


def unseal(log: JobLog, sealed: bytes, secret: str) -> bytes | None:
    """None if any of the three has changed."""
    from cryptography.fernet import Fernet, InvalidToken

    try:
        return Fernet(_key(log, secret)).decrypt(sealed)
    except InvalidToken:
        return None


def _key(log: JobLog, secret: str) -> bytes:
    return base64.urlsafe_b64encode(hmac.digest(log.session.key, f"{log.nonce}/{secret}".encode(), "sha256"))
