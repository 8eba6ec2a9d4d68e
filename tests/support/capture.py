"""Saves all that enters the switch, with each TCP stream in one piece, until its own input ends.

Usage: capture.py FILE. Prints a line when it is listening, and at the end how many frames it missed.
"""

import contextlib
import select
import socket
import struct
import sys
from collections import defaultdict

SOL_PACKET, PACKET_STATISTICS, PACKET_IGNORE_OUTGOING, SO_RCVBUFFORCE, EVERY_PROTOCOL = 263, 6, 23, 33, 3
ETHERNET_BYTES = 14

with socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(EVERY_PROTOCOL)) as tap:
    tap.setsockopt(SOL_PACKET, PACKET_IGNORE_OUTGOING, 1)
    tap.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2**28)
    with contextlib.suppress(PermissionError):  # In a user namespace, the system's limit holds.
        tap.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 2**28)
    print("listening", flush=True)
    streams = defaultdict(bytearray)
    while tap in select.select([tap, sys.stdin], [], [])[0]:
        packet = tap.recv(2**17)[ETHERNET_BYTES:]
        if packet[0] == 0x45 and packet[9] == socket.IPPROTO_TCP:  # IPv4, with a header of 20 bytes.
            streams[packet[12:24]] += packet[20 + (packet[32] >> 4) * 4 :]
        else:
            streams[b"other"] += packet
    with open(sys.argv[1], "wb") as file:
        file.writelines(streams.values())
    print(struct.unpack("II", tap.getsockopt(SOL_PACKET, PACKET_STATISTICS, 8))[1])
