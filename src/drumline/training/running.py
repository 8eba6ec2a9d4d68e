"""Runs one call's coordinator to its end."""

from drumline.errors import GangFailedError, TaskError
from drumline.protocol.backup_messages import AwaitBackup
from drumline.runtime.session.session import Session
from drumline.training.driver.coordinator import Coordinator, FinishedRun
from drumline.training.driver.run_state import TrainCall, TrainSpec


async def coordinate(session: Session, call: TrainCall, spec: TrainSpec) -> FinishedRun:
    async def wait_for_backup() -> None:
        if spec.name:
            with session.waiting_for("the backup to hold the last checkpoint", "checkpoints"):
                await session.leader.call(AwaitBackup(session.caller.job, call.index))

    try:
        finished = await Coordinator(session, call, spec).run()
    except (TaskError, GangFailedError):  # The program may catch it, and finish.
        await wait_for_backup()
        raise
    await wait_for_backup()
    return finished
