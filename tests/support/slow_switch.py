"""An Ethernet switch that holds each frame for a while, for kernels without netem.

Usage: slow_switch.py SECONDS PORT...
A line `PORT SECONDS` on standard input adds that much to what arrives through the port.
"""

import contextlib
import heapq
import itertools
import select
import socket
import sys
import time

SOL_PACKET, PACKET_VNET_HDR, PACKET_IGNORE_OUTGOING, SO_RCVBUFFORCE, EVERY_PROTOCOL = 263, 15, 23, 33, 3
OFFLOAD_BYTES = 10  # With this header, large segments and unfinished checksums pass as they are.


def open_port(name):
    port = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
    port.setsockopt(SOL_PACKET, PACKET_VNET_HDR, 1)
    port.setsockopt(SOL_PACKET, PACKET_IGNORE_OUTGOING, 1)
    port.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 2**25)
    port.bind((name, EVERY_PROTOCOL))
    return port


def forward(delay_s, ports):
    held, port_of, added_s, serials = [], {}, {}, itertools.count()
    by_name = {port.getsockname()[0]: port for port in ports}
    while True:
        wait_s = max(0, held[0][0] - time.monotonic()) if held else None
        for port in select.select([*ports, sys.stdin], [], [], wait_s)[0]:
            if port is sys.stdin:
                name, seconds = input().split()
                added_s[by_name[name]] = float(seconds)
                print("done", flush=True)
                continue
            frame = port.recv(2**17)
            port_of[frame[OFFLOAD_BYTES + 6 : OFFLOAD_BYTES + 12]] = port
            due = time.monotonic() + delay_s + added_s.get(port, 0)
            heapq.heappush(held, (due, next(serials), port, frame))
        while held and held[0][0] <= time.monotonic():
            *_, source, frame = heapq.heappop(held)
            known = port_of.get(frame[OFFLOAD_BYTES : OFFLOAD_BYTES + 6])
            for port in [known] if known else set(ports) - {source}:
                with contextlib.suppress(OSError):  # A full queue drops it, as a switch would.
                    port.send(frame, socket.MSG_DONTWAIT)


if __name__ == "__main__":
    opened = [open_port(name) for name in sys.argv[2:]]
    print("ready", flush=True)
    forward(float(sys.argv[1]), opened)
