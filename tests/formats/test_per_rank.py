"""Format 5 names the state that is each rank's own. Running this writes the fixture."""

from pathlib import Path

import msgspec
import numpy as np

import drumline as dl
from drumline.training.checkpoints.format import RankState

FIXTURE = Path(__file__).with_name("per-rank-5.bin")


def test_the_names_open():
    state = msgspec.msgpack.decode(FIXTURE.read_bytes(), type=RankState)
    assert (state.per_rank, set(state.tracked)) == (["shard"], {"shard", "weights"})


if __name__ == "__main__":
    from drumline.training.names import read_named

    def fit(gang):
        gang.track(weights=np.ones(2))
        gang.track_per_rank(shard=np.full(2, gang.rank))

    async def read(reader):
        return reader.manifest.ranks[1]

    with dl.connect(nodes=1, slots=2):
        dl.train(fit, workers=2, name="fixture")
        FIXTURE.write_bytes(msgspec.msgpack.encode(read_named("fixture", read)[0]))
