"""`tables-5.bin` is a manifest in which two ranks saved a table of 5,000 rows after one step of Adagrad."""

from pathlib import Path

import drumline as dl
from drumline.training.checkpoints.format import decode_manifest
from drumline.training.checkpoints.reader import whole_tables
from drumline.training.tables.layout import Layout
from drumline.training.tables.shard import Shard


def test_three_ranks_find_every_row_and_its_state():
    manifest, layout = decode_manifest(Path(__file__).with_name("tables-5.bin").read_bytes()), Layout(5000)
    for rank in range(3):
        shard = Shard(layout, 1, layout.owned_by(rank, 3), dl.RowAdagrad(1), 0, [])
        shard.start_from(
            whole_tables(manifest.ranks)["now"]["stops"], lambda all: map(manifest.inline.get, all)
        )
        ids = layout.ids_of(shard.keys)
        values, squares = (array[ids < 5000, 0] for array in shard.arrays)
        assert (values == ids[ids < 5000] - 1).all() and (squares == (1 + ids[ids < 5000] % 2) ** 2).all()
