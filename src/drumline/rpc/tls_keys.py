"""The keys that TLS 1.3 derives from a traffic secret (RFC 8446, sections 7.2 and 7.3)."""

from cryptography.hazmat.primitives.ciphers.aead import AESGCM, ChaCha20Poly1305
from cryptography.hazmat.primitives.hashes import SHA256, SHA384
from cryptography.hazmat.primitives.kdf.hkdf import HKDFExpand

from drumline.rpc.frames import ConnectionLostError

NONCE_BYTES = 12
SUITES: dict[str, tuple[type[AESGCM | ChaCha20Poly1305], int, SHA256 | SHA384]] = {
    "TLS_AES_256_GCM_SHA384": (AESGCM, 32, SHA384()),
    "TLS_AES_128_GCM_SHA256": (AESGCM, 16, SHA256()),
    "TLS_CHACHA20_POLY1305_SHA256": (ChaCha20Poly1305, 32, SHA256()),
}


class TrafficKeys:
    """For the records that go one way, until a key update."""

    def __init__(self, suite: str, secret: bytes) -> None:
        if suite not in SUITES:
            raise ConnectionLostError(f"OpenSSL chose {suite}, but Drumline needs one of {', '.join(SUITES)}")
        self._suite, self._secret = suite, secret
        algorithm, key_bytes, self._digest = SUITES[suite]
        aead = algorithm(self._expand(b"key", key_bytes))
        self.encrypt_into, self.decrypt_into = aead.encrypt_into, aead.decrypt_into
        self.iv = self._expand(b"iv", NONCE_BYTES)

    def successor(self) -> "TrafficKeys":
        return TrafficKeys(self._suite, self._expand(b"traffic upd", len(self._secret)))

    def _expand(self, label: bytes, size: int) -> bytes:
        label = b"tls13 " + label
        return HKDFExpand(self._digest, size, bytes([0, size, len(label), *label, 0])).derive(self._secret)
