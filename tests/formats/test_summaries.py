"""The stored summaries of a run's steps still open. Running this module writes the fixture anew."""

from pathlib import Path

import msgspec
import pytest

from drumline import ResumeError
from drumline.protocol.control_messages import GetSummaries
from drumline.training.checkpoints.format import Position
from drumline.training.messages import Sender, StepSummary, ValueSample
from drumline.training.replays import StoredSummaries
from tests.control.harness import Bench

FIXTURE = Path(__file__).with_name("summaries-1.bin")
SAMPLES = {"tracked 'weights'": ValueSample([0.5, -2.0], 0.025)}
STEP = StepSummary(Sender("r1", 0, 1), Position(1, 5, 15, 8, 3), SAMPLES, ["fit.reader (Reader)"])
SUMMARIES = StoredSummaries("r1", "digest", 2, [STEP])


def test_stored_summaries_open_whole():
    bench = Bench(nodes=0)
    bench.restart_controller({"summaries/r1": FIXTURE.read_bytes()})
    bench.wait(30)
    assert StoredSummaries.decode(bench.send(GetSummaries("r1")).result()) == SUMMARIES


def test_a_later_format_is_refused():
    with pytest.raises(ResumeError, match="format 2"):
        StoredSummaries.decode(b"\x02")


if __name__ == "__main__":
    FIXTURE.write_bytes(msgspec.msgpack.encode((1, {"id": "r1", "summaries": SUMMARIES.encode()})))
