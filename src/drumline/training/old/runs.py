"""What resuming needs for a run that began long ago: its terms, and a check of the rows that it read."""

import asyncio
import contextlib
from collections.abc import AsyncIterator

from drumline.data import resuming
from drumline.data.block_stream import Plan
from drumline.errors import DataLostError, ResumeError
from drumline.protocol.control_messages import DATA_TERM, FILES_TERM, MISREAD_ADVICE
from drumline.runtime.session import Session
from drumline.training.loader.plan import Rules
from drumline.training.loader.service import open_blocks
from drumline.training.loader.versions import read_header

_ADVICE_FOR_0_3 = (
    "If Drumline 0.3.0 began the run, and the program and its files are unchanged, that release read them "
    "otherwise. If they end in empty rows that are no data, pass empty_rows='skip' and resume. Otherwise "
    "start a new run, from load_checkpoint if its model is worth keeping"
)
_ADVICE_FOR_0_4 = (
    "The release that began it read a date or time otherwise: it dropped nanoseconds, and took a year of two "
    "digits for the first century. For nanoseconds, set DRUMLINE_DATASET_VERSION to 4 and resume. Otherwise "
    "start a new run, with init_from if its model is worth keeping"
)


async def old_terms(plan: Plan | None) -> dict[str, str]:
    return await asyncio.to_thread(resuming.old_terms, plan)


async def check_rows(
    session: Session, plan: Plan, name: str, rules: Rules, saved: bytes, has_old_terms: bool
) -> None:
    """Earlier releases misread some files. Rows that the run has consumed might never be read again."""
    record = read_header(saved, rules)[1]
    if record and (cause := await resuming.wrapped_sum(session, plan, record)):
        raise ResumeError(
            f"cannot resume the run: the release that began it let a sum wrap round, for {cause}"
        )
    if not resuming.reads_files(plan):
        return
    if not has_old_terms and (cause := await asyncio.to_thread(resuming.skipped_partition, plan, record)):
        raise ResumeError(f"cannot resume the run: {cause}. {_ADVICE_FOR_0_3}")
    if has_old_terms or resuming.may_be_misread_by_0_3(plan, record):
        advice = MISREAD_ADVICE if has_old_terms else _ADVICE_FOR_0_3
    elif await asyncio.to_thread(resuming.may_be_misread_by_0_4, plan, record):
        advice = _ADVICE_FOR_0_4
    else:
        return
    if cause := await _other_rows(session, plan, name, rules, saved):
        raise ResumeError(f"cannot resume the run on {resuming.file_labels(plan)}: {cause}. {advice}")


async def check_origin(
    session: Session, plan: Plan, name: str, rules: Rules, saved: bytes, resume: bool
) -> None:
    """Refuse to mix the rows that a run has consumed with those of other code or files."""
    record = read_header(saved, rules)[1]
    if record is None or not await asyncio.to_thread(resuming.has_other_origin, plan, record, resume):
        return
    if cause := await _other_rows(session, plan, name, rules, saved):
        raise ResumeError(
            f"cannot resume the run, since a file, a module or a package has changed its rows: {cause}. "
            "Put back what it began with, or start a new run, with init_from if its model is worth keeping"
        )


async def _other_rows(session: Session, plan: Plan, name: str, rules: Rules, saved: bytes) -> str | None:
    stream, _ = await open_blocks(session, plan, name, rules, saved)
    try:
        with session.waiting_for("a check of the rows that the run has already read"):
            await stream.check_saved()
    except DataLostError as error:
        return str(error).partition(". ")[0]
    finally:
        stream.close()
    return None


@contextlib.asynccontextmanager
async def naming_misread_file(plan: Plan | None) -> AsyncIterator[None]:
    """Adds to a refusal the file that may have been misread, and how."""
    try:
        yield
    except ResumeError as error:
        if not plan or not resuming.reads_files(plan):
            raise
        if MISREAD_ADVICE in str(error):
            if how := await asyncio.to_thread(resuming.misread_file, plan):
                raise ResumeError(f"cannot resume the run: {how}. {MISREAD_ADVICE}") from None
        elif f"{DATA_TERM} was " in str(error) or f"{FILES_TERM} was " in str(error):
            skipped = await asyncio.to_thread(resuming.skipped_partition, plan, None)
            if skipped or "read_csv" in resuming.file_labels(plan):
                raise ResumeError(". ".join(filter(None, [str(error), skipped, _ADVICE_FOR_0_3]))) from None
        raise
