"""A lone controller's records, in one SQLite file."""

import asyncio
import logging
import math
import sqlite3
from collections.abc import Callable, Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

from drumline.control.records.digests import DamagedError, Digests
from drumline.control.records.interface import Records, RecordsError, TermLostError, check_size
from drumline.control.records.restores import flag_if_restored, note_revision
from drumline.control.records.room import Room
from drumline.rpc.retry import attempts_async
from drumline.system.durable import make_folder

log = logging.getLogger(__name__)
T = TypeVar("T")

FORMAT_VERSION = 1
RETRY_INTERVAL_S = 1.0
SCHEMA = f"""
    BEGIN IMMEDIATE;
    CREATE TABLE records (key TEXT PRIMARY KEY, value BLOB NOT NULL);
    CREATE TABLE counters (term INTEGER NOT NULL, revision INTEGER NOT NULL);
    INSERT INTO counters VALUES (0, 0);
    PRAGMA user_version = {FORMAT_VERSION};
    COMMIT;
"""


def _connect(path: Path) -> sqlite3.Connection:
    make_folder(path.parent)  # SQLite syncs only the names inside it.
    try:
        database = sqlite3.connect(path, check_same_thread=False)
        (version,) = database.execute("PRAGMA user_version").fetchone()
        if version not in (0, FORMAT_VERSION):
            raise RecordsError(f"{path} has format {version}, and this Drumline reads {FORMAT_VERSION}")
        database.execute("PRAGMA journal_mode = WAL")
        database.execute("PRAGMA synchronous = FULL")  # Anything less can lose a commit with the power.
        if version == 0:
            database.executescript(SCHEMA)
        # It holds only at its revision, since releases that do not know it may have written since.
        database.execute("CREATE TABLE IF NOT EXISTS digest (revision INTEGER NOT NULL, total TEXT NOT NULL)")
        flag_if_restored(database, path.parent)
    except sqlite3.Error as error:
        raise RecordsError(f"cannot open the records in {path}: {error}") from None
    return database


class SqliteRecords(Records):
    def __init__(self, dir: Path) -> None:
        super().__init__()
        self._database, self._dir = _connect(path := dir / "records.sqlite"), dir
        self._room = Room(path)
        self._thread = ThreadPoolExecutor(1, "records")  # One thread keeps the writes in order.

    async def campaign(self) -> "SqliteTerm":
        self._end_term()
        async for _ in attempts_async(math.inf, RETRY_INTERVAL_S):
            try:
                self._term = term = SqliteTerm(self, *await self.transact(_begin_term))
                break
            except sqlite3.OperationalError as error:
                log.error("cannot write the records: %s", error)
        return term

    async def close(self) -> None:
        self._end_term()
        await asyncio.wrap_future(self._thread.submit(self._database.close))
        self._thread.shutdown()
        self._room.close()

    def transact(self, work: Callable[[sqlite3.Connection], T]) -> asyncio.Future[T]:
        def run() -> T:
            with self._database:
                self._database.execute("BEGIN IMMEDIATE")
                result = work(self._database)
            note_revision(self._dir, self._database.execute("SELECT revision FROM counters").fetchone()[0])
            self._room.top_up()
            return result

        def run_unless_damaged() -> T:
            try:
                return run()
            except sqlite3.OperationalError:
                raise
            except (DamagedError, sqlite3.DatabaseError) as error:
                raise DamagedError(
                    f"{self._dir / 'records.sqlite'} is damaged: {error}. Put back a copy of this folder, "
                    "start a new cluster from the backup, or take models out of the nodes' folders with "
                    "`drumline checkpoints salvage`"
                ) from None

        return asyncio.shield(asyncio.wrap_future(self._thread.submit(run_unless_damaged)))


def _begin_term(database: sqlite3.Connection) -> tuple[int, int]:
    database.execute("UPDATE digest SET revision = revision + 1")
    database.execute("UPDATE counters SET term = term + 1, revision = revision + 1")
    number, revision = database.execute("SELECT term, revision FROM counters").fetchone()
    return number, revision


class SqliteTerm:
    restarts: frozenset[str] = frozenset()  # A lone controller's disk is doubted in every term.

    def __init__(self, records: SqliteRecords, number: int, revision: int) -> None:
        self.number, self.revision = number, revision
        self.lost = asyncio.Event()
        self._records = records
        self._failed = False  # Known on the records' thread, so that no queued write passes a failed one.
        self._digests: Digests | None = None

    async def load(self) -> dict[str, bytes]:
        return await self._guarded(self._read)

    def _read(self, database: sqlite3.Connection) -> dict[str, bytes]:
        rows = database.execute("SELECT CAST(key AS BLOB), CAST(value AS BLOB) FROM records")
        records = {(key or b"").decode(errors="replace"): value or b"" for key, value in rows}
        totals = database.execute("SELECT CAST(total AS BLOB) FROM digest JOIN counters USING (revision)")
        self._digests = Digests(records, next((total.decode(errors="replace") for (total,) in totals), None))
        return records

    async def write(self, changes: Mapping[str, bytes | None]) -> int:
        check_size(changes)
        puts = [(key, value) for key, value in changes.items() if value is not None]
        deletes = [(key,) for key, value in changes.items() if value is None]

        def apply(database: sqlite3.Connection) -> int:
            if not self._digests:
                self._read(database)
            assert self._digests
            self._digests.apply(changes)
            database.executemany("REPLACE INTO records VALUES (?, ?)", puts)
            database.executemany("DELETE FROM records WHERE key = ?", deletes)
            database.execute("UPDATE counters SET revision = revision + 1")
            database.execute("DELETE FROM digest")
            database.execute("INSERT INTO digest SELECT revision, ? FROM counters", (self._digests.total,))
            return int(database.execute("SELECT revision FROM counters").fetchone()[0])

        revision = await self._guarded(apply)
        self.revision = max(self.revision, revision)
        return revision

    async def _guarded(self, work: Callable[[sqlite3.Connection], T]) -> T:
        def run(database: sqlite3.Connection) -> T:
            if self._failed or database.execute("SELECT term FROM counters").fetchone() != (self.number,):
                raise TermLostError("it was superseded")
            self._failed = True
            result = work(database)
            database.commit()
            self._failed = False
            return result

        try:
            if self.lost.is_set():
                raise TermLostError("it has ended")
            return await self._records.transact(run)
        except (TermLostError, sqlite3.OperationalError) as error:  # The second is a full or failing disk.
            self.lost.set()
            raise TermLostError(f"term {self.number} is over: {error}") from None
