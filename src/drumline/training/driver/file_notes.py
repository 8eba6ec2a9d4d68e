"""The driver's side of the watch on a loop's files, which outlasts the driver."""

import asyncio

import msgspec

from drumline.protocol.control_messages import GetFileNotes, StoreFileNotes
from drumline.runtime.session.session import Session
from drumline.training import file_table
from drumline.training.file_table import FileTable, Note

NOTES_IN_PAGE = 32  # With paths of 4 KiB, a page still fits one of the controller's writes.


class FileNotes:
    """Owns a run's table, and keeps the controller's copy of the notes of steps that are not saved."""

    def __init__(self, session: Session) -> None:
        self.table, self._session = FileTable(), session
        self._run = ""
        self._stored: list[Note] = []
        self._pages = 0  # That the controller may have.
        self._lock = asyncio.Lock()

    async def open(self, run: str, is_from_backup: bool) -> None:
        """Take over what an earlier attempt of the job left, or the runs that this one resumes."""
        own, inherited = await self._session.leader.call(GetFileNotes(run))
        pages = (msgspec.msgpack.decode(page, type=list[Note]) for page in inherited + own if page)
        self.table = FileTable(dict.fromkeys(note for page in pages for note in page))
        self.table.is_from_backup = is_from_backup
        self._run, self._pages, loop = run, len(own), asyncio.get_running_loop()
        await self._store()
        file_table.askers[run] = lambda *call: asyncio.run_coroutine_threadsafe(
            self._ask(*call), loop
        ).result()

    def close(self) -> None:
        file_table.askers.pop(self._run, None)

    def on_saved(self, step: int) -> None:
        """The controller's copy shrinks with the next note."""
        self.table.on_saved(step)

    async def _ask(self, method: str, *arguments: object) -> object:
        count = len(self.table.notes)
        answer = getattr(self.table, method)(*arguments)
        if len(self.table.notes) > count or self._lock.locked():  # Another rank's note may cover this call.
            await self._store()
        return answer

    async def _store(self) -> None:
        """Notes only move to lower pages, so those are written first."""
        async with self._lock:
            notes, stored = list(self.table.notes), self._stored
            pages = -(-len(notes) // NOTES_IN_PAGE)
            for page in range(max(pages, self._pages)):
                span = slice(page * NOTES_IN_PAGE, (page + 1) * NOTES_IN_PAGE)
                if notes[span] != stored[span] or page >= pages:
                    data = msgspec.msgpack.encode(notes[span]) if notes[span] else b""
                    await self._session.leader.call(
                        StoreFileNotes(self._session.caller, self._run, page, data)
                    )
            self._stored, self._pages = notes, pages
