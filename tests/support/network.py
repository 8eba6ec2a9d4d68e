"""Hosts in network namespaces, joined by a switch in one more. The machine's own network is untouched."""

import contextlib
import ctypes
import secrets
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

CLONE_NEWNET = 0x40000000


class Network:
    def __init__(self, hosts):
        self.addresses = [f"192.0.2.{host + 1}" for host in range(hosts)]  # Reserved for documentation.
        self._prefix = f"drumline-{secrets.token_hex(4)}"
        self._switch = f"{self._prefix}-switch"
        if not shutil.which("ip") or subprocess.run(["ip", "netns", "add", self._switch]).returncode:
            pytest.skip("needs iproute2, and the right to make network namespaces")
        self._made, self._slow_switch = [self._switch], None
        try:
            _ip(f"-n {self._switch} link add name br0 up type bridge")
            for host, address in enumerate(self.addresses):
                _ip(f"netns add {(name := f'{self._prefix}-{host}')}")
                self._made.append(name)
                _ip(f"-n {self._switch} link add port{host} type veth peer name eth0 netns {name}")
                _ip(f"-n {name} address add {address}/24 dev eth0")
                _ip(f"-n {name} link set eth0 up")
                _ip(f"-n {name} link set lo up")
                _ip(f"-n {self._switch} link set port{host} up")
                self.heal(host)
        except BaseException:
            self.close()
            raise

    def on(self, host):
        """The words to put before a command."""
        return ["ip", "netns", "exec", f"{self._prefix}-{host}"]

    def cut_off(self, host):
        """Its packets vanish, with no error on either side."""
        _ip(f"-n {self._switch} link set port{host} nomaster")

    def heal(self, host):
        _ip(f"-n {self._switch} link set port{host} master br0")

    def delay(self, seconds):
        """From now on every packet takes this much longer, and no host can be cut off."""
        ports = [f"port{host}" for host in range(len(self.addresses))]
        command = [sys.executable, "-P", Path(__file__).with_name("slow_switch.py"), str(seconds), *ports]
        self._slow_switch = subprocess.Popen(
            ["ip", "netns", "exec", self._switch, *command], stdout=subprocess.PIPE
        )
        assert self._slow_switch.stdout.readline()
        for host in range(len(self.addresses)):
            self.cut_off(host)

    @contextlib.contextmanager
    def capture(self, path):
        """Save to that file all that passes between the hosts meanwhile."""
        command = [sys.executable, "-P", Path(__file__).with_name("capture.py"), path]
        with subprocess.Popen(
            ["ip", "netns", "exec", self._switch, *command], stdin=subprocess.PIPE, stdout=subprocess.PIPE
        ) as tap:
            assert tap.stdout.readline()
            yield
            assert int(tap.communicate()[0]) == 0, "the capture missed some frames"

    def close(self):
        if self._slow_switch:
            self._slow_switch.kill()
            self._slow_switch.communicate()
        for name in self._made:
            _ip(f"netns delete {name}")


@contextlib.contextmanager
def only_loopback():
    """Leaves this thread, and the threads and processes that it starts, no network but their own loopback."""
    libc = ctypes.CDLL(None)  # `os.unshare` needs Python 3.12.
    with open("/proc/thread-self/ns/net") as outside:
        if not shutil.which("ip") or libc.unshare(CLONE_NEWNET):
            pytest.skip("needs iproute2, and the right to make network namespaces")
        try:
            _ip("link set lo up")
            yield
        finally:
            assert libc.setns(outside.fileno(), CLONE_NEWNET) == 0


def _ip(words):
    subprocess.run(["ip", *words.split()], check=True)
