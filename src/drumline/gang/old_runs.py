"""What resuming needs for a run that release 0.1.0 or 0.2.0 saved, whose terms have no version."""

import asyncio

from drumline.core.session import Session
from drumline.data.engine.old_fingerprint import old_fingerprint
from drumline.data.engine.pinning import pin
from drumline.data.plan import Plan, Scan, walk
from drumline.data.sources.files import FileSource
from drumline.errors import DataLostError, ResumeError
from drumline.gang.rows.plan import Rules
from drumline.gang.rows.service import open_blocks
from drumline.wire.control_messages import DATA_TERM, FILES_TERM, MISREAD_ADVICE


async def old_terms(plan: Plan | None) -> dict[str, str]:
    if plan is None:
        return {DATA_TERM: "none"}

    def describe() -> dict[str, str]:
        pins = list(pin(plan).pins.values())
        return {DATA_TERM: old_fingerprint(plan, ()), FILES_TERM: old_fingerprint(plan, pins)}

    return await asyncio.to_thread(describe)


async def check_rows(session: Session, plan: Plan, name: str, rules: Rules, saved: bytes) -> None:
    """Those releases misread some files. Rows that the run has consumed might never be read again."""
    if not any(isinstance(node, Scan) and isinstance(node.source, FileSource) for node in walk(plan)):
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
