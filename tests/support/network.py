"""Hosts in network namespaces, joined by a switch in one more. The machine's own network is untouched.

The fault suite, the independent check and the benchmarks all make and break their networks here.
"""

import contextlib
import ctypes
import os
import shutil
import subprocess
import sys
from pathlib import Path
from unittest import SkipTest

import psutil

CLONE_NEWNET = 0x40000000
NEEDS = "needs iproute2, util-linux and the right to make network namespaces"
PEER_FIELDS = {"input": "saddr", "output": "daddr"}  # By nftables hook.
HARMS = {
    "all": "drop",
    "large": "meta length > 1200 drop",  # As with a wrong MTU.
    "reset": "meta l4proto tcp reject with tcp reset",
}
_libc = ctypes.CDLL(None)  # `os.unshare` and `os.setns` need Python 3.12.


def namespaces_work():
    """Whether this user may make network namespaces, and filter packets in them."""
    tools = all(map(shutil.which, ("ip", "nft", "nsenter", "unshare")))
    probe = ["unshare", "--net", "nft", "-f", "-"]
    return (
        tools and not subprocess.run(probe, input=_filter("input"), text=True, capture_output=True).returncode
    )


class Namespace:
    """A network namespace that an idle process holds open.

    It has no name in /run, so it needs only a user namespace's rights, and a killed test leaves none behind.
    """

    def __init__(self):
        if not all(map(shutil.which, ("ip", "nsenter", "unshare"))):
            raise SkipTest(NEEDS)
        hold = ["unshare", "--net", "sh", "-c", "echo; exec cat"]
        self._holder = subprocess.Popen(hold, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        if not self._holder.stdout.readline():
            self.close()
            raise SkipTest(NEEDS)
        self.pid = self._holder.pid
        self.prefix = ["nsenter", f"--target={self.pid}", "--net"]

    def ip(self, *commands):
        self._feed(["ip", "-batch", "-"], "\n".join(commands) + "\n")

    def tc(self, command):
        self._feed(["tc", "-batch", "-"], command + "\n")

    def nft(self, rules):
        self._feed(["nft", "-f", "-"], rules)

    def drop(self, hook, addresses, harm="all"):
        """Drop the packets from those addresses ("input") or to them ("output"), in one of `HARMS`' ways."""
        self.nft(_filter(hook, harm) + f"add {_elements(hook, addresses, harm)}")

    def allow(self, hook, addresses, harm="all"):
        """Undo `drop`, if it is still in force."""
        elements = _elements(hook, addresses, harm)
        self.nft(f"add {elements}\ndelete {elements}")

    def connections(self):
        """The own and the other address of each."""
        listed = subprocess.check_output([*self.prefix, "ss", "-Htn", "state", "established"], text=True)
        return [tuple(line.split()[2:4]) for line in listed.splitlines()]

    def reset(self, connections):
        if chosen := " or ".join(f"( src {own} and dst {other} )" for own, other in connections):
            subprocess.run([*self.prefix, "ss", "-HtnK", chosen], check=True, capture_output=True)

    def processes(self):
        """The ids of those that were started in it."""
        own = os.readlink(_net(self.pid))
        for pid in psutil.pids():
            with contextlib.suppress(OSError):
                if pid != self.pid and os.readlink(_net(pid)) == own:
                    yield pid

    def enter(self):
        """Move this thread in for good, with the threads and processes that it starts from now on."""
        with open(_net(self.pid)) as namespace:
            _enter(namespace)

    def close(self):
        self._holder.kill()
        self._holder.communicate()

    def _feed(self, command, text):
        subprocess.run([*self.prefix, *command], input=text, text=True, check=True)


class Network:
    """`hosts[i]` is the `Namespace` that has `addresses[i]`."""

    def __init__(self, hosts):
        self.addresses = list(map(address_of, range(hosts)))
        self.hosts, self._switch, self._slow_switch = [], Namespace(), None
        try:
            self._switch.ip("link add name br0 up type bridge")
            for host, address in enumerate(self.addresses):
                self.hosts.append(namespace := Namespace())
                self._switch.ip(
                    f"link add port{host} type veth peer name eth0 netns {namespace.pid}",
                    f"link set port{host} master br0 up",
                )
                namespace.ip(f"address add {address}/24 dev eth0", "link set eth0 up", "link set lo up")
        except BaseException:
            self.close()
            raise

    def on(self, host):
        """The words to put before a command."""
        return self.hosts[host].prefix

    def fix_neighbours(self):
        """For many hosts. All namespaces share the kernel's room for 1,024 learned addresses."""
        macs = [f"02:00:00:00:00:{host:02x}" for host in range(len(self.hosts))]
        pairs = zip(self.addresses, macs, strict=True)
        known = [f"neighbour replace {ip} lladdr {mac} dev eth0 nud permanent" for ip, mac in pairs]
        for namespace, mac in zip(self.hosts, macs, strict=True):
            namespace.ip(f"link set eth0 address {mac}", *known)

    def cut_off(self, host):
        """Its packets vanish, with no error on either side."""
        self._switch.ip(f"link set port{host} nomaster")

    def heal(self, host):
        self._switch.ip(f"link set port{host} master br0")

    def delay(self, seconds):
        """From now on every packet takes this much longer, and no host can be cut off."""
        ports = [f"port{host}" for host in range(len(self.addresses))]
        command = [sys.executable, "-P", Path(__file__).with_name("slow_switch.py"), str(seconds), *ports]
        # Linux shares the CPU between sessions. In the tests' own, a busy host held frames for seconds.
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
        self._slow_switch = subprocess.Popen(
            [*self._switch.prefix, *command], **pipes, start_new_session=True
        )
        assert self._slow_switch.stdout.readline()
        for host in range(len(self.addresses)):
            self.cut_off(host)

    def move_away(self, host, seconds):
        """After `delay`: each round trip of this host takes so much longer."""
        self._slow_switch.stdin.write(f"port{host} {seconds}\n".encode())
        assert self._slow_switch.stdout.readline()

    @contextlib.contextmanager
    def capture(self, path):
        """Save to that file all that passes between the hosts meanwhile."""
        command = [sys.executable, "-P", Path(__file__).with_name("capture.py"), path]
        with subprocess.Popen(
            [*self._switch.prefix, *command], stdin=subprocess.PIPE, stdout=subprocess.PIPE
        ) as tap:
            assert tap.stdout.readline()
            yield
            assert int(tap.communicate()[0]) == 0, "the capture missed some frames"

    def close(self):
        if self._slow_switch:
            self._slow_switch.kill()
            self._slow_switch.communicate()
        for namespace in self._switch, *self.hosts:
            namespace.close()


def address_of(host):
    return f"192.0.2.{host + 1}"  # Reserved for documentation.


@contextlib.contextmanager
def only_loopback():
    """Leaves this thread, and the threads and processes that it starts, no network but their own loopback."""
    with open("/proc/thread-self/ns/net") as outside:
        if not shutil.which("ip") or _libc.unshare(CLONE_NEWNET):
            raise SkipTest(NEEDS)
        try:
            subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
            yield
        finally:
            _enter(outside)


def _net(pid):
    return f"/proc/{pid}/ns/net"


def _enter(namespace):
    assert _libc.setns(namespace.fileno(), CLONE_NEWNET) == 0


def _filter(hook, harm="all"):
    """Rules that drop a set of peers at that hook. Loading them again keeps the set as it is."""
    return f"""
        add table ip cuts
        add set ip cuts {hook}_{harm}_peers {{ type ipv4_addr; }}
        add chain ip cuts {hook}_{harm} {{ type filter hook {hook} priority 0; }}
        flush chain ip cuts {hook}_{harm}
        add rule ip cuts {hook}_{harm} ip {PEER_FIELDS[hook]} @{hook}_{harm}_peers {HARMS[harm]}
    """


def _elements(hook, addresses, harm):
    return f"element ip cuts {hook}_{harm}_peers {{ {','.join(addresses)} }}"
