"""What resuming needs for a run that release 0.1.0 or 0.2.0 saved, whose terms have no version."""

import asyncio
import contextlib
from collections.abc import AsyncIterator

from drumline.data.block_stream import Plan
from drumline.data.block_stream import old_records as old
from drumline.errors import DataLostError, ResumeError
from drumline.protocol.control_messages import DATA_TERM, FILES_TERM, MISREAD_ADVICE
from drumline.runtime.session import Session
from drumline.training.loader.plan import Rules
from drumline.training.loader.service import open_blocks


async def old_terms(plan: Plan | None) -> dict[str, str]:
    if plan is None:
        return {DATA_TERM: "none"}
    plan_alone, with_files = await asyncio.to_thread(old.old_fingerprints, plan)
    return {DATA_TERM: plan_alone, FILES_TERM: with_files}


async def check_rows(session: Session, plan: Plan, name: str, rules: Rules, saved: bytes) -> None:
    """Those releases misread some files. Rows that the run has consumed might never be read again."""
    if not old.file_sources(plan):
        return
    stream, _ = await open_blocks(session, plan, name, rules, saved)
    try:
        with session.waiting_for("a check of the rows that an earlier release read"):
            await stream.check_saved()
    except DataLostError as error:
        cause = str(error).partition(". ")[0]
        raise ResumeError(f"cannot resume the run: {cause}. {MISREAD_ADVICE}") from None
    finally:
        stream.close()


@contextlib.asynccontextmanager
async def naming_misread_file(plan: Plan | None) -> AsyncIterator[None]:
    """Adds to a refusal the Parquet file that was misread, and how."""
    try:
        yield
    except ResumeError as error:
        if plan and MISREAD_ADVICE in str(error) and (how := await asyncio.to_thread(old.misread_file, plan)):
            raise ResumeError(f"cannot resume the run: {how}. {MISREAD_ADVICE}") from None
        raise
