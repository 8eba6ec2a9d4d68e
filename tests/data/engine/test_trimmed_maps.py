"""Maps that were deleted for room are made again with only the buckets that the repair reads."""

import math
from unittest.mock import Mock

import pytest
from polars.testing import assert_frame_equal

from drumline.data.operators.parcels import Locations, MapOutput
from drumline.data.planner import sizes
from drumline.data.scheduler import spares
from drumline.data.scheduler.executors import engine_of
from drumline.errors import DataLostError
from drumline.runtime.session.connecting import current_session
from tests.data.engine.test_stashes import QUERIES


@pytest.mark.parametrize("name", QUERIES)
def test_rows_and_their_order_are_the_same_from_trimmed_maps(name, connected, monkeypatch):
    make, tiny = QUERIES[name]
    for key, value in tiny.items():
        monkeypatch.setattr(sizes, key, value)
    # The disks only seem full. Once they had been measured, the maps would rightly be made whole again.
    monkeypatch.setattr(spares, "ROOM_FOR_WHOLE", math.inf)
    expected, session, rows = make().collect(), current_session(), make().materialize()

    async def fill_disks_and_lose(task):
        scheduler, stages = (engine := engine_of(session)).scheduler, list(engine._stages.values())
        scheduler.give_up(scheduler.nodes)
        scheduler.release(stages[-1], range(len(stages[-1].needs))[task])
        engine.wake()
        return stages

    trims = set()
    for task in 0, -1:
        stages = session.run(fill_disks_and_lose(task))
        assert_frame_equal(rows.collect(), expected)
        trims |= {output.trim for stage in stages for output in stage.outputs if output and output.trim}
    assert trims or len(stages[-1].needs) == 1 or name == "skewed join"
    del rows
    connected.wait_for_status(lambda status: not any(node["store_bytes"] for node in status["nodes"]))


def test_a_reader_never_takes_a_trimmed_bucket_for_an_empty_one():
    locations = Locations("g", [MapOutput("key", "store", b"")], only=frozenset([1]))
    with pytest.raises(DataLostError, match="were not made again"):
        locations.find(Mock(), 1, 3)
