"""A stored position in a resized epoch still means the same rows. Running this file writes the fixture."""

import json
from pathlib import Path

import msgspec

from drumline.control.machine.schema import RunRecord
from drumline.training.checkpoints.format import Position
from drumline.training.loader.plan import ShuffleWindow
from drumline.training.loader.resizing import share_in, sources

FIXTURE = Path(__file__).with_name("resized-epoch-2.json")
WINDOWS, WORKERS = (ShuffleWindow(0, 1, 0, 301, 0), ShuffleWindow(1, 2, 301, 102, 0)), 5


def stretches(position):
    shares = [(each, share_in(each, position.resizes, WORKERS, rank)) for each in WINDOWS for rank in (0, 3)]
    return [list(map(list, sources(each, position.resizes, WORKERS, share))) for each, share in shares]


def test_a_stored_position_gives_the_rows_that_it_gave_when_it_was_new():
    kept = json.loads(FIXTURE.read_text())
    assert stretches(msgspec.convert(kept["position"], Position)) == kept["stretches"]


def test_a_stored_run_has_the_size_of_its_generation_or_else_its_workers():
    kept = json.loads(FIXTURE.read_text())["run"]
    assert msgspec.convert(kept, RunRecord).size == 3
    del kept["members"]
    assert msgspec.convert(kept, RunRecord).size == 4


if __name__ == "__main__":
    position = msgspec.structs.replace(Position(1, 3, 20, 10, 2).resized(4, 120), batch=5).resized(3, 42)
    run = RunRecord("r1", "j1", 0, "nightly", 4, 1, {}, None, members=3)
    kept = {"position": position, "stretches": stretches(position), "run": run}
    FIXTURE.write_bytes(msgspec.json.encode(kept) + b"\n")
