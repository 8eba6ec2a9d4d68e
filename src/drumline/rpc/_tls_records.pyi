from collections.abc import Iterable
from typing import Any

from drumline.rpc.tls_keys import TrafficKeys

class Cipher:
    """One end of a TLS 1.3 connection whose handshake is over. One thread may send while another receives.

    Use either `move`, or `encrypt` and `decrypt`. After a record that was changed, replayed or reordered,
    or that holds neither data nor a key update, every read fails with `EBADMSG`.
    """

    def __new__(cls, own: TrafficKeys, peer: TrafficKeys, records_per_key: int, /) -> Cipher: ...
    def move(self, fd: int, sending: bool, buffers: Iterable[Any], /) -> int:
        """Send from the buffers, or fill them. Returns how many bytes, or minus the error's number.

        After a send fails with `EAGAIN`, call again with the same bytes: they are already encrypted.
        A read may change any byte of the buffers. It asks the kernel for no record beyond those that the
        buffers need, and keeps what they have no room for.
        """

    def encrypt(self, text: bytes, /) -> bytearray: ...
    def decrypt(self, data: bytes, /) -> bytearray:
        """The plain text of every record that these bytes complete. Raises `OSError`."""
