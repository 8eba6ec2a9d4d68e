"""A controller reduced to its records, to be killed and paused: it counts up for as long as it leads.

Usage: records_host.py ID DIR ADDRESS,ADDRESS,ADDRESS. Each line of output is one event, in JSON.
"""

import asyncio
import json
import logging
import os
import sys

from drumline.control.records import open_records
from drumline.control.records.interface import ControllerPeer, TermLostError


def say(**event):
    print(json.dumps(event), flush=True)


async def tell_who_is_present(records):
    last = None
    while True:
        if (present := sorted(records.announcements())) != last:
            say(event="present", ids=(last := present))
        await asyncio.sleep(0.05)


async def main(id, dir, addresses):
    peers = [ControllerPeer(f"c{index}", address) for index, address in enumerate(addresses.split(","))]
    records = await open_records(id, dir, peers, "127.0.0.1", os.environ["DRUMLINE_TOKEN"])
    records.announced[id] = b""
    _teller = asyncio.create_task(tell_who_is_present(records))  # noqa: RUF006
    while True:
        term = await records.campaign()
        try:
            loaded = await term.load()
            count = int(loaded.get("count", 0))
            say(event="leads", term=term.number, count=count, twin=int(loaded.get("twin", 0)))
            while True:
                count += 1
                revision = await term.write({"count": b"%d" % count, "twin": b"%d" % count})
                say(event="saved", term=term.number, count=count, revision=revision)
                await asyncio.sleep(0.02)
        except TermLostError:
            say(event="lost", term=term.number)


if __name__ == "__main__":
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
    asyncio.run(main(*sys.argv[1:]))
