"""Ports for controllers, which must still be free when a controller comes back."""

import re
import secrets
import socket
from collections.abc import Sequence
from pathlib import Path

from drumline.control.records.interface import PORTS_PER_CONTROLLER
from drumline.launch.failures import LaunchError
from drumline.rpc.sockets import LOOPBACK, split_address

LOWEST_PORT = 10_000
CLAIM = "drumline-ports"


def is_free(address: str) -> bool:
    host, first = split_address(address)
    try:
        for port in range(first, first + PORTS_PER_CONTROLLER):
            socket.create_server((host, port)).close()
    except OSError:
        return False
    return True


def choose_addresses(count: int) -> list[str]:
    """Avoid the ports that the kernel hands to outgoing connections, and those of other clusters."""
    low, high = map(int, Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split())
    every = range(LOWEST_PORT, 2**16 - PORTS_PER_CONTROLLER, PORTS_PER_CONTROLLER)
    candidates = [port for port in every if not low - PORTS_PER_CONTROLLER < port <= high] or list(every)
    claims = re.findall(rf"@{CLAIM}/([\d,]+)/".encode(), Path("/proc/net/unix").read_bytes())
    claimed = {int(port) for ports in claims for port in ports.split(b",")}
    chosen: list[str] = []
    while candidates and len(chosen) < count:
        port = candidates.pop(secrets.randbelow(len(candidates)))  # `random` would change the user's draws.
        if port not in claimed and is_free(address := f"{LOOPBACK}:{port}"):
            chosen.append(address)
    if len(chosen) < count:
        raise LaunchError("no port is free for a controller")
    return chosen


def claim(addresses: Sequence[str]) -> socket.socket:
    """Keep other clusters off these ports, even while a controller is down, for as long as this is open.

    Every daemon inherits it. An abstract socket's name vanishes with its last holder, unlike a file's.
    """
    ports = ",".join(str(split_address(address)[1]) for address in addresses)
    marker = socket.socket(socket.AF_UNIX)
    marker.bind(f"\0{CLAIM}/{ports}/{secrets.token_hex(8)}")
    return marker
