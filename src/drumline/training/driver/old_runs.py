"""What resuming needs for a run that release 0.1.0 or 0.2.0 saved, whose terms have no version."""

import asyncio
import contextlib
from collections.abc import AsyncIterator

from drumline.data import resuming
from drumline.data.block_stream import Plan
from drumline.errors import DataLostError, ResumeError
from drumline.protocol.control_messages import MISREAD_ADVICE
from drumline.runtime.session import Session
from drumline.training.loader.plan import Rules
from drumline.training.loader.service import open_blocks


async def old_terms(plan: Plan | None) -> dict[str, str]:
    return await asyncio.to_thread(resuming.old_terms, plan)


async def check_rows(session: Session, plan: Plan, name: str, rules: Rules, saved: bytes) -> None:
    """Those releases misread some files. Rows that the run has consumed might never be read again."""
    if not resuming.reads_files(plan):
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
        may_be_misread = MISREAD_ADVICE in str(error)
        if plan and may_be_misread and (how := await asyncio.to_thread(resuming.misread_file, plan)):
            raise ResumeError(f"cannot resume the run: {how}. {MISREAD_ADVICE}") from None
        raise
