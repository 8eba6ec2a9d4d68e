"""A checkpoint says what set-up made and the loop left alone. Release 0.7.0 wrote the state."""

import argparse
import optparse
from functools import partial
from pathlib import Path

import msgspec

from drumline.training.checkpoints.format import Position, RankState
from drumline.training.member.state.tracking import Tracker
from drumline.training.repeats import StepRecord, StoredSummaries
from tests.formats.test_carried_state import run

FIXTURE, WITH_LAST_STEP = (
    Path(__file__).with_name(name) for name in ("rank-state-6.bin", "summaries-2-last.bin")
)
LAST_STEP = StepRecord(Position(1, 9, 19, 8, 3), "a1", {"tracked 'weights'": "d1"}, "m1", [])


def fit(rate, tracker, steps):
    table, pair, args = {"rate": rate}, [rate, 0], argparse.Namespace(rate=rate, steps=0)
    whole = optparse.Values({"rate": rate, "steps": 0})  # A library's object, which is saved by its pickle.
    tracker.track({"table": table})
    for _ in steps:
        table["steps"] = table.get("steps", 0) + 1
        pair[1], args.steps, whole.steps = pair[1] + 1, args.steps + 1, whole.steps + 1
    return table, pair, vars(args), vars(whole)


def test_stored_counts_go_on_beside_an_edited_constant():
    state, blobs = msgspec.msgpack.decode(FIXTURE.read_bytes(), type=tuple[RankState, dict[str, bytes]])
    both = {"rate": 0.25, "steps": 5}
    assert run(Tracker(state, blobs, True), 2, [], partial(fit, 0.25)) == (both, [0.25, 5], both, both)
    assert state.began_in == 6


def test_the_record_of_the_last_step_opens():
    assert StoredSummaries.decode(WITH_LAST_STEP.read_bytes()).last is None  # Version 2 is not compared.
