"""How a run has ended, and whether its model may be loaded or started from."""

import pickle
from functools import partial
from typing import Literal

from msgspec import structs

from drumline.errors import DataLostError, ResumeError
from drumline.protocol.call_messages import RUN_ID
from drumline.protocol.control_messages import Run, has_raised
from drumline.training.checkpoints.reader import CheckpointReader
from drumline.training.messages import InitialState
from drumline.training.names import read_named
from drumline.training.tables.saved import read_blobs

Outcome = Literal["running", "finished", "raised", "failed"]


def initial_state(name: str) -> tuple[InitialState | ResumeError | DataLostError, str | None]:
    """With its run's id. It is read at once, since it may be replaced before the new run has a checkpoint."""
    try:
        (initial, is_final), run = read_named(name, _state_to_start_from)
        if refusal := refusal_of(name, run, outcome_of(run, is_final) == "finished"):
            return ResumeError(refusal), None
        return structs.replace(initial, read_table=pickle.dumps(partial(read_blobs, run.id))), run.id
    except (ResumeError, DataLostError) as error:
        return error, None


async def _state_to_start_from(reader: CheckpointReader) -> tuple[InitialState, bool]:
    return await reader.initial_state(), reader.saved.artifact.final


def refusal_of(name: str, run: Run, is_finished: bool) -> str | None:
    if is_finished or RUN_ID.fullmatch(name):
        return None
    return (
        f"no run named {name!r} has finished. To use the newest one's half-trained model, give its id, "
        f"{run.id!r}, in place of the name"
    )


def outcome_of(run: Run, is_final: bool) -> Outcome:
    if run.state == "failed":
        return "raised" if has_raised(run.error) else "failed"
    return "finished" if is_final else "running"
