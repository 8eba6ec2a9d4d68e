"""What resuming needs for a run that release 0.1.0 or 0.2.0 saved, whose terms have no version."""

import asyncio
import contextlib
from collections.abc import AsyncIterator

from drumline.data.io.files import FileSource
from drumline.data.io.listing import decode_pins
from drumline.data.logical.pinning import pin
from drumline.data.logical.plan import Plan, Scan, walk
from drumline.data.old_fingerprint import old_fingerprint
from drumline.errors import DataLostError, ResumeError
from drumline.protocol.control_messages import DATA_TERM, FILES_TERM, MISREAD_ADVICE
from drumline.runtime.session import Session
from drumline.training.loader.plan import Rules
from drumline.training.loader.service import open_blocks


async def old_terms(plan: Plan | None) -> dict[str, str]:
    if plan is None:
        return {DATA_TERM: "none"}

    def describe() -> dict[str, str]:
        pins = list(pin(plan).pins.values())
        return {DATA_TERM: old_fingerprint(plan, ()), FILES_TERM: old_fingerprint(plan, pins)}

    return await asyncio.to_thread(describe)


async def check_rows(session: Session, plan: Plan, name: str, rules: Rules, saved: bytes) -> None:
    """Those releases misread some files. Rows that the run has consumed might never be read again."""
    if not _file_sources(plan):
        return
    feed, _ = await open_blocks(session, plan, name, rules, saved)
    try:
        with session.waiting_for("a check of the rows that an earlier release read"):
            await feed.check_saved()
    except DataLostError as error:
        cause = str(error).partition(". ")[0]
        raise ResumeError(f"cannot resume the run: {cause}. {MISREAD_ADVICE}") from None
    finally:
        await feed.close()


@contextlib.asynccontextmanager
async def naming_misread_file(plan: Plan | None) -> AsyncIterator[None]:
    """Adds to a refusal the Parquet file that was misread, and how."""
    try:
        yield
    except ResumeError as error:
        if plan and MISREAD_ADVICE in str(error) and (how := await asyncio.to_thread(_misreading, plan)):
            raise ResumeError(f"cannot resume the run: {how}. {MISREAD_ADVICE}") from None
        raise


def _misreading(plan: Plan) -> str | None:
    from drumline.data.io.parquet_misread import misreading  # It loads Arrow.

    for source in _file_sources(plan):
        for file in decode_pins(source.pin()) if source.operator == "read_parquet" else ():
            if how := misreading(source.storage, file, source.schema.names()):
                return how
    return None


def _file_sources(plan: Plan) -> list[FileSource]:
    sources = (node.source for node in walk(plan) if isinstance(node, Scan))
    return [source for source in sources if isinstance(source, FileSource)]
