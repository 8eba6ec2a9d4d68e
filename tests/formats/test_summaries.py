"""The stored summaries of a run's steps still open. Running this module writes the newest fixture anew."""

from pathlib import Path

import msgspec
import numpy as np
import pytest

from drumline import ResumeError
from drumline.protocol.control_messages import GetSummaries
from drumline.training.checkpoints.format import Position
from drumline.training.member.carried.digests import ArrayDigests
from drumline.training.repeats import VERSION, StepRecord, StoredSummaries
from tests.control.harness import Bench

STEP = StepRecord(Position(1, 5, 15, 8, 3), "a1", {"tracked 'weights'": "d1"}, "m1", ["fit.reader (Reader)"])
SUMMARIES = {
    1: StoredSummaries("r1", "digest", 2),  # Its samples are not read.
    2: StoredSummaries("r1", "digest", 2, [], {"settings": "d2"}),  # Nor are its steps.
    3: StoredSummaries("r1", "digest", 2, [STEP], {"settings": "d2"}, STEP),
}


def fixture(version):
    return Path(__file__).with_name(f"summaries-{version}.bin")


@pytest.mark.parametrize("version", SUMMARIES)
def test_stored_summaries_open(version):
    bench = Bench(nodes=0)
    bench.restart_controller({"summaries/r1": fixture(version).read_bytes()})
    bench.wait(30)
    assert StoredSummaries.decode(bench.send(GetSummaries("r1")).result()) == SUMMARIES[version]


def test_a_later_format_is_refused():
    with pytest.raises(ResumeError, match=f"format {VERSION + 1}"):
        StoredSummaries.decode(bytes([VERSION + 1]))


def test_an_array_has_the_digest_that_stored_summaries_hold():
    assert ArrayDigests().of(np.arange(6.0).reshape(2, 3)) == "9dce0bd683b92461232e2d9499132956(2, 3)"


if __name__ == "__main__":
    record = {"id": "r1", "summaries": SUMMARIES[VERSION].encode()}
    fixture(VERSION).write_bytes(msgspec.msgpack.encode((1, record)))
