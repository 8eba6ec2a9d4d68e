"""A stored manifest still says how many rows each rank has finished. Running this module writes it anew."""

import contextlib
import time
from pathlib import Path

import msgspec

import drumline as dl
from drumline.training.checkpoints.format import decode_manifest, encode_manifest
from drumline.training.checkpoints.reader import CheckpointReader
from drumline.training.loader.resizing import Resize

FIXTURE = Path(__file__).with_name("manifest-2.bin")


def test_each_rank_goes_on_from_its_own_rows():
    checkpoint = CheckpointReader(None, None, decode_manifest(FIXTURE.read_bytes()))
    assert sorted(checkpoint.resumption(rank, 3).rows for rank in range(3)) == [28, 28, 29]
    assert checkpoint.position_for(3).resizes == ()
    assert checkpoint.position_for(2).resizes == (Resize(3, 85, 3),)


def test_a_manifest_without_rows_counts_full_batches():
    fields = msgspec.msgpack.decode(FIXTURE.read_bytes())
    for rank in fields["ranks"]:
        del rank["rows"]
    checkpoint = CheckpointReader(None, None, decode_manifest(msgspec.msgpack.encode(fields)))
    assert checkpoint.position_for(2).resizes == (Resize(3, 90, 3),)


def stop_after_short_batches(gang):
    for epoch in gang.epochs(2):
        for _ in epoch.batches(10):
            while gang.step == 3:
                with contextlib.suppress(dl.ResumeError):
                    raise RuntimeError(f"step {dl.load_checkpoint('rows').step} is saved")
                time.sleep(0.05)


async def write(checkpoint):
    FIXTURE.write_bytes(encode_manifest(checkpoint.manifest))


if __name__ == "__main__":
    from drumline.training.names import read_named

    with dl.connect(nodes=2, slots=2):
        with contextlib.suppress(dl.TaskError):
            dl.train(stop_after_short_batches, dl.range(85), workers=3, name="rows", checkpoint_every=3)
        read_named("rows", write)
