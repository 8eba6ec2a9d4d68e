"""One member's etcd process and its files."""

import ctypes
import platform
import re
import shutil
import signal
import socket
import subprocess
from collections.abc import Sequence
from pathlib import Path

import msgspec

from drumline.control.records.etcd.client import peer_url
from drumline.control.records.etcd.rejoin import History
from drumline.control.records.interface import ControllerPeer, RecordsError, find_etcd
from drumline.control.records.marker import marker_identity, place_marker
from drumline.rpc.certificates import Credentials
from drumline.rpc.sockets import split_address
from drumline.system.durable import make_folder, replace_file

PR_SET_PDEATHSIG = 1
SETTINGS = {
    "logger": "zap",
    "log-level": "error",
    "pre-vote": "true",  # A member that returns does not unseat a working leader.
    # It would refuse a learner for 5 s after any reconnection. Members change one at a time here anyway.
    "strict-reconfig-check": "false",
    # History goes after 30 s and its pages are reused, so the file stays at its peak without defragmenting.
    "auto-compaction-mode": "periodic",
    "auto-compaction-retention": "30s",
    # Passing a quota raises an alarm that refuses every write, on every member, until an operator clears it.
    "quota-backend-bytes": "-1",
    "snapshot-count": "10000",
    "max-wals": "2",
    "client-cert-auth": "true",
    "peer-client-cert-auth": "true",
}
# Nothing is inherited: etcd reads settings and proxies from its environment.
ENVIRONMENT = {"ETCD_UNSUPPORTED_ARCH": "arm64"} if platform.machine() == "aarch64" else {}


def settings_for(binary: str) -> dict[str, str]:
    """etcd exits on a flag that its version does not know."""
    said = subprocess.run([binary, "--version"], env=ENVIRONMENT, capture_output=True, text=True)
    found = re.search(r"etcd Version: (\d+)\.(\d+)\.(\d+)", said.stdout)
    if not found or (version := tuple(map(int, found.groups()))) < (3, 4):
        answer = (said.stdout + said.stderr).strip().partition("\n")[0]
        raise RecordsError(f"three controllers need etcd 3.4 or later, and {binary} says: {answer}")
    if (3, 5) <= version < (3, 5, 3):
        raise RecordsError(
            f"{binary} is etcd {'.'.join(found.groups())}, which can lose committed writes when a member is "
            "killed. Install 3.5.6 or later, or 3.4"
        )
    prefix = "experimental-" if version < (3, 6) else ""
    # The certificate proves the token. A host with several interfaces may call from any of them.
    settings = SETTINGS | {f"{prefix}peer-skip-client-san-verification": "true"}
    return settings | {"max-snapshots": "2"} if version < (3, 8) else settings


class EtcdProcess:
    def __init__(self, me: ControllerPeer, dir: Path, host: str, credentials: Credentials) -> None:
        self.data_dir = dir / "etcd"
        self._replaced_dir = dir / "etcd-replaced"
        self._me, self._credentials = me, credentials
        self._host = socket.gethostbyname(host)  # etcd binds to no name.
        self._binary = find_etcd()
        self._settings = settings_for(self._binary)
        self._child: subprocess.Popen[bytes] | None = None

    @property
    def running(self) -> bool:
        return self._child is not None and self._child.poll() is None

    @property
    def has_log(self) -> bool:
        return (self.data_dir / "member" / "wal").exists()

    def start(self, members: Sequence[ControllerPeer], founding: bool = False) -> None:
        """The arguments count only if there is no log yet."""
        make_folder(self.data_dir / "member")  # etcd syncs only the names inside it.
        settings = self._settings | {
            "name": self._me.id,
            "data-dir": str(self.data_dir),
            "listen-peer-urls": self._listen_url(self._me.etcd_peer_address),
            "listen-client-urls": self._listen_url(self._me.etcd_client_address),
            "initial-advertise-peer-urls": peer_url(self._me),
            "advertise-client-urls": f"https://{self._me.etcd_client_address}",
            "initial-cluster": ",".join(f"{peer.id}={peer_url(peer)}" for peer in members),
            "initial-cluster-state": "new" if founding else "existing",
        }
        for side in ("", "peer-"):
            settings[f"{side}trusted-ca-file"] = self._credentials.authority
            settings[f"{side}cert-file"] = self._credentials.certificate
            settings[f"{side}key-file"] = self._credentials.key
        prctl = ctypes.CDLL(None).prctl
        self._child = subprocess.Popen(
            [self._binary, *(f"--{name}={value}" for name, value in settings.items())],
            stdin=subprocess.DEVNULL,
            env=ENVIRONMENT,
            preexec_fn=lambda: prctl(PR_SET_PDEATHSIG, int(signal.SIGKILL)),
        )

    def kill(self) -> None:
        """Without waiting: a process that is stuck on its disk ends only when the disk answers."""
        if self._child:
            self._child.kill()

    def stop(self) -> None:
        self.kill()
        if self._child:
            self._child.wait()

    def drop_files(self) -> None:
        """The last log that is dropped stays beside the new one, for an operator to inspect."""
        if self.has_log:
            shutil.rmtree(self._replaced_dir, ignore_errors=True)
            self.data_dir.rename(self._replaced_dir)
        shutil.rmtree(self.data_dir, ignore_errors=True)

    def seal(self) -> None:
        """Note that these very files have caught up."""
        if not self.sealed:  # A write that failed midway would undo it.
            replace_file(self.data_dir / "seal", place_marker(self.data_dir))

    @property
    def sealed(self) -> bool:
        try:
            return (self.data_dir / "seal").read_bytes() == marker_identity(self.data_dir)
        except OSError:
            return False

    def note_history(self, history: History) -> None:
        replace_file(self.data_dir / "history", msgspec.json.encode(history))

    def read_history(self) -> History:
        try:
            return msgspec.json.decode((self.data_dir / "history").read_bytes(), type=History)
        except (OSError, msgspec.DecodeError, UnicodeDecodeError):
            return History()

    def note_restarts(self, restarts: frozenset[str]) -> None:
        replace_file(self.data_dir / "restarts", msgspec.json.encode(restarts))

    def read_restarts(self) -> frozenset[str] | None:
        """The starts without a quorum that this log has followed. None if that is not known."""
        try:
            return msgspec.json.decode((self.data_dir / "restarts").read_bytes(), type=frozenset[str])
        except (OSError, msgspec.DecodeError, UnicodeDecodeError):
            return None

    def _listen_url(self, address: str) -> str:
        port = split_address(address)[1]
        try:  # Or etcd's failure to start would be taken for damage to its files.
            socket.create_server((self._host, port)).close()
        except OSError as error:
            raise RecordsError(f"etcd cannot listen on {self._host}:{port}: {error}") from None
        return f"https://{self._host}:{port}"
