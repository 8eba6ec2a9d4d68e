"""Checks that a saved run would go on with the rows and the arithmetic that it began with."""

import asyncio

from drumline.data import resuming
from drumline.data.block_stream import Plan
from drumline.errors import DataLostError, ResumeError
from drumline.protocol.control_messages import OLD_RUN
from drumline.runtime.context import last_end
from drumline.runtime.session.session import Session
from drumline.training.checkpoints.format import OLDEST_RESUMED
from drumline.training.checkpoints.reader import CheckpointReader
from drumline.training.driver.run_state import TrainCall, TrainSpec
from drumline.training.loader.plan import Rules
from drumline.training.loader.service import open_blocks
from drumline.training.loader.versions import read_header


async def check_release(checkpoint: CheckpointReader, rules: Rules) -> None:
    """This release repeats the bits only of the last one's runs."""
    is_old = checkpoint.manifest.ranks[0].began_in < OLDEST_RESUMED
    for saved in () if is_old else (await checkpoint.records()).values():
        is_old |= await asyncio.to_thread(resuming.is_of_old_release, read_header(saved, rules)[1])
    if is_old:
        run = checkpoint.saved.artifact.owner
        raise ResumeError(f"cannot resume run {run}: {OLD_RUN.format(run)}")


async def check_origin(session: Session, plan: Plan, spec: TrainSpec, call: TrainCall, saved: bytes) -> None:
    """Refuse to mix the rows that a run has consumed with those of other code or files."""
    record, may_differ = read_header(saved, spec.rules)[1], spec.resume
    if call.has_other_inodes and (validation := spec.plans.get("validation")):
        # It reads the present files, which must be those that the stored training rows were made from.
        may_differ |= await asyncio.to_thread(resuming.share_files, plan, validation)
    if not await asyncio.to_thread(
        resuming.has_other_origin, plan, record, may_differ, call.has_other_inodes
    ):
        return
    name = resuming.name_of_check(session.caller.attempt, call.index)
    if cause := await _other_rows(session, plan, name, spec, saved):
        raise ResumeError(
            f"cannot resume the run, since a file, a module or a package has changed its rows: {cause}. "
            "Put back what it began with, or start a new run, with init_from if its model is worth keeping"
        )


async def _other_rows(session: Session, plan: Plan, name: str, spec: TrainSpec, saved: bytes) -> str | None:
    stream, _ = await open_blocks(session, plan, name, spec.rules, saved)
    try:
        with session.waiting_for("a check of the rows that the run has already read"):
            await stream.check_saved(only_files=not (spec.resume or last_end()))
    except DataLostError as error:
        return str(error).partition(". ")[0]
    finally:
        stream.close()
    return None
