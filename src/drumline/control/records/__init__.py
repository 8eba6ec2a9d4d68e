"""The controllers' durable records: SQLite for a lone controller, etcd for three."""

import asyncio
from collections.abc import Sequence
from pathlib import Path

from drumline.control.records.interface import ControllerPeer, Records, RecordsError


async def open_records(
    id: str, dir: Path | str, peers: Sequence[ControllerPeer], host: str, token: str
) -> Records:
    """Open this controller's records. `peers` lists all controllers, this one too, or none if it is alone."""
    if Path(dir, "records.sqlite" if peers else "etcd").exists():
        raise RecordsError(f"the records in {dir} are those of {'a lone controller' if peers else 'three'}")
    # Each is imported only when used: the launcher imports this package for `ControllerPeer` alone.
    if peers:
        from drumline.control.records.etcd.records import EtcdRecords

        return EtcdRecords(id, Path(dir), peers, host, token)

    from drumline.control.records.sqlite import SqliteRecords

    return await asyncio.to_thread(SqliteRecords, Path(dir))
