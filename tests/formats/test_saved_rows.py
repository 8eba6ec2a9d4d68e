"""`tables-5.bin` is a manifest in which two ranks saved a table of 5,000 rows after one step of Adagrad."""

from pathlib import Path

import msgspec

import drumline as dl
from drumline.protocol.types import Artifact
from drumline.storage.artifact_client import digest_of
from drumline.training.checkpoints.format import decode_manifest
from drumline.training.checkpoints.reader import whole_tables
from drumline.training.tables.layout import Layout
from drumline.training.tables.shard import Shard


def test_volumes_keep_their_names_and_other_artifacts_their_files():
    whole = Artifact("r1", 0, 7, True, "ab", 3)
    assert msgspec.json.encode(whole.with_volumes()[whole.home_of("f1")]) == (
        b'{"owner":"r1/1","generation":0,"step":7,"final":true,"root":"%s"}' % digest_of(b"ab").encode()
    )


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
