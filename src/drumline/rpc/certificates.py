"""Certificates that come from the token. Whoever has it can make them, and nobody else."""

import hmac
import ipaddress
from collections.abc import Iterable
from datetime import UTC, datetime
from pathlib import Path
from typing import NamedTuple

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec, ed25519
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from drumline.system.durable import make_folder

# Valid on any date, so that no clock, however wrong, can cut a member off.
VALID_FROM, VALID_UNTIL = datetime(1960, 1, 1, tzinfo=UTC), datetime(9999, 12, 31, tzinfo=UTC)
AUTHORITY = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, "drumline authority")])
MEMBER = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, "drumline member")])
SIGNS_CERTIFICATES = x509.KeyUsage(False, False, False, False, False, True, False, False, False)
PEM = serialization.Encoding.PEM


class Credentials(NamedTuple):
    authority: str
    certificate: str
    key: str


def cluster_identity(token: bytes) -> tuple[x509.Certificate, ed25519.Ed25519PrivateKey]:
    """The certificate and key that Drumline's processes show each other, the same bytes on every host.

    Each end trusts this one certificate, so a handshake has no chain to send or check.
    """
    key = ed25519.Ed25519PrivateKey.from_private_bytes(hmac.digest(token, b"cluster identity", "sha256"))
    draft = x509.CertificateBuilder(MEMBER, MEMBER, key.public_key(), 1, VALID_FROM, VALID_UNTIL)
    return draft.sign(key, None), key


def write_credentials(dir: Path, token: str, hosts: Iterable[str], purpose: str = "etcd") -> Credentials:
    """For etcd and browsers, which check host names. Each purpose has an authority of its own."""
    # 248 bits, which is always below the curve's order.
    secret = hmac.digest(token.encode(), f"{purpose} certificate authority".encode(), "sha256")[:31]
    signer = ec.derive_private_key(int.from_bytes(secret) + 1, ec.SECP256R1())
    key = ec.generate_private_key(ec.SECP256R1())
    authority = (
        _draft(AUTHORITY, signer, signer)
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .add_extension(SIGNS_CERTIFICATES, critical=True)
    )
    uses = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
    member = (
        _draft(MEMBER, key, signer)
        .add_extension(x509.SubjectAlternativeName(map(_general_name, set(hosts))), critical=False)
        .add_extension(x509.ExtendedKeyUsage(uses), critical=False)
    )
    files = {
        "authority.pem": authority.sign(signer, hashes.SHA256()).public_bytes(PEM),
        "certificate.pem": member.sign(signer, hashes.SHA256()).public_bytes(PEM),
        "key.pem": private_pem(key),
    }
    make_folder(dir)
    for name, data in files.items():
        (dir / name).unlink(missing_ok=True)
        (dir / name).touch(mode=0o600)
        (dir / name).write_bytes(data)
    return Credentials(*(str(dir / name) for name in files))


def private_pem(key: ec.EllipticCurvePrivateKey | ed25519.Ed25519PrivateKey) -> bytes:
    return key.private_bytes(PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())


def _draft(
    subject: x509.Name, key: ec.EllipticCurvePrivateKey, signer: ec.EllipticCurvePrivateKey
) -> x509.CertificateBuilder:
    return (
        x509.CertificateBuilder(
            AUTHORITY, subject, key.public_key(), x509.random_serial_number(), VALID_FROM, VALID_UNTIL
        )
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
        .add_extension(
            x509.AuthorityKeyIdentifier.from_issuer_public_key(signer.public_key()), critical=False
        )
    )


def _general_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)
