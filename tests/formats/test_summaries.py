"""The stored summaries of a run's steps still open. Running this module writes the newest fixture anew."""

import asyncio
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import msgspec
import numpy as np
import pytest

from drumline import GangFailedError, ResumeError
from drumline.protocol.control_messages import GetSummaries
from drumline.training.checkpoints.format import Position
from drumline.training.driver.repeat_check import RepeatCheck
from drumline.training.member.carried.digests import ArrayDigests
from drumline.training.member.determinism.summaries import Summariser
from drumline.training.member.state.tracking import Tracker
from drumline.training.messages import Sender
from drumline.training.old.samples import OldSample, OldSummary
from drumline.training.repeats import VERSION, StepRecord, StoredSummaries
from tests.control.harness import Bench

STEP = StepRecord(Position(1, 5, 15, 8, 3), "a1", {"tracked 'weights'": "d1"}, "m1", ["fit.reader (Reader)"])
SAMPLES = {"tracked 'weights'": OldSample([0.5, -2.0], 0.025)}
OLD = OldSummary(Sender("r1", 0, 1), STEP.position, SAMPLES, STEP.unsaved)
SUMMARIES = {
    1: StoredSummaries("r1", "digest", 2, summaries=[OLD]),
    2: StoredSummaries("r1", "digest", 2, [STEP], {"settings": "d2"}),
}


def fixture(version):
    return Path(__file__).with_name(f"summaries-{version}.bin")


@pytest.mark.parametrize("version", SUMMARIES)
def test_stored_summaries_open(version):
    bench = Bench(nodes=0)
    bench.restart_controller({"summaries/r1": fixture(version).read_bytes()})
    bench.wait(30)
    assert StoredSummaries.decode(bench.send(GetSummaries("r1")).result()) == SUMMARIES[version]


def repeat_old_step(weights, code="digest"):
    """Returns the warnings, and what would be stored with the checkpoints of steps 14 and 15."""
    tracker, link = Tracker(), Mock(sender=Sender("r2", 0, 1))
    tracker.track({"weights": np.array(weights)})
    tracker._fills_at_track = True
    snapshots = Mock(summaries_s=0, one_model=Mock(parameters=list, arithmetic="a1"))
    summariser = Summariser(link, 1, tracker, snapshots, Mock(deterministic=True))
    summariser.begin_at(STEP.position.step - 1)
    summariser.on_step(STEP.position)
    session, warn = Mock(modules=None, leader=AsyncMock()), Mock()
    session.leader.call.return_value = SUMMARIES[1].encode()
    check = RepeatCheck(session, warn)
    asyncio.run(check.load(Mock(id="r2"), code))
    check.add(link.notify.call_args.args[0])
    return [call.args[0] for call in warn.mock_calls], [check.to_store_with(Mock(step=at)) for at in (14, 15)]


def test_the_samples_of_0_3_stop_a_resume_that_lacks_state():
    with pytest.raises(GangFailedError, match="step 14 ran again, and tracked 'weights' came out"):
        repeat_old_step([0.5, -2.1])
    assert repeat_old_step([0.5, -2.1], code="edited")[0] == ["edited"]


def test_the_samples_of_0_3_allow_for_rounding_and_stay_until_their_step_is_saved():
    warnings, (before, after) = repeat_old_step([0.5, -2.001])
    assert (warnings, StoredSummaries.decode(before).summaries, after) == ([], [OLD], b"")


def test_a_later_format_is_refused():
    with pytest.raises(ResumeError, match=f"format {VERSION + 1}"):
        StoredSummaries.decode(bytes([VERSION + 1]))


def test_an_array_has_the_digest_that_stored_summaries_hold():
    assert ArrayDigests().of(np.arange(6.0).reshape(2, 3)) == "9dce0bd683b92461232e2d9499132956(2, 3)"


if __name__ == "__main__":
    record = {"id": "r1", "summaries": SUMMARIES[VERSION].encode()}
    fixture(VERSION).write_bytes(msgspec.msgpack.encode((1, record)))
