"""The runs of earlier releases are not resumed, but their checkpoints load whole and serve `init_from`."""

import asyncio
from pathlib import Path
from unittest.mock import Mock

import msgspec
import numpy as np
import pytest

from drumline.errors import ResumeError
from drumline.training.checkpoints.format import Manifest, Position, RankState
from drumline.training.checkpoints.packing import unpack
from drumline.training.checkpoints.reader import CheckpointReader
from drumline.training.member.state.tracking import Tracker


def stored(name):
    data = Path(__file__).with_name(f"{name}.bin").read_bytes()
    return msgspec.msgpack.decode(data, type=tuple[RankState, dict[str, bytes]])


def started_from(name, version, changed=(), **objects):
    state, blobs = stored(name)
    manifest = Manifest(version, Position(), True, [state], {}, blobs, [])
    initial = asyncio.run(CheckpointReader(None, Mock(artifact=Mock(owner="r1")), manifest).initial_state())
    Tracker(initial=initial, changed=changed).track(objects)
    return objects


@pytest.mark.parametrize(
    "name", ["rank-state-2", "rank-state-2-sets", "rank-state-4", "left-epoch-4", "set-up-5", "sealed-6"]
)
def test_all_its_parts_open(name):
    state, blobs = stored(name)
    assert set(state.digests()) == blobs.keys()
    assert all(len(unpack(each, blobs)) for each in state.tracked.values())


def test_weights_need_no_naming():
    assert started_from("rank-state-2", 2, weights=np.zeros(3, np.int64))["weights"].tolist() == [117, 94, 71]


def test_a_value_that_may_be_a_constant_is_refused_until_it_is_named():
    with pytest.raises(ResumeError, match=r"changed=\['table.steps'\]"):
        started_from("rank-state-4", 4, table={"rate": 0.5, "steps": 30})
    for changed, steps in (["table.steps"], 30), ([], 3):
        filled = started_from("rank-state-4", 4, changed, table={"rate": 0.5, "steps": steps})
        assert filled == {"table": {"rate": 0.5, "steps": 3}}


def test_so_is_an_array_of_figures():
    with pytest.raises(ResumeError, match=r"changed=\['weights'\]"):
        started_from("rank-state-2", 2, weights=np.arange(3))


def test_the_last_release_says_what_its_loop_changed():
    assert started_from("sealed-6", 6, model={"steps": 0}) == {"model": {"steps": 1}}
