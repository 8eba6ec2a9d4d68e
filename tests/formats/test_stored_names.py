"""Names that stored data holds. They must outlast any move or renaming of the source."""

import pickletools
from pathlib import Path

import polars as pl
import pytest

import drumline as dl
from drumline import pickled
from drumline.data.logical.digests import Digester
from drumline.runtime.code.relocating import relocated
from drumline.storage.artifact_files import CHECKPOINT_FOLDER
from drumline.training.checkpoints.packing import pack, unpack
from tests.data.reading import read


def test_checkpoints_lie_in_the_folder_that_earlier_releases_used():
    assert CHECKPOINT_FOLDER == "va" + "ult"  # In two parts, so that renaming the word cannot change both.


def test_a_tensor_names_only_the_module_that_never_moves():
    torch = pytest.importorskip("torch")
    packed = pack(torch.arange(3), "a tensor", blobs := {})
    texts = [text for _, text, _ in pickletools.genops(bytes(blobs[packed.pickle[0]])) if type(text) is str]
    assert [text for text in texts if "drumline" in text] == ["drumline.pickled"]
    assert "rebuild_tensor" in texts
    assert unpack(packed, blobs).tolist() == [0, 1, 2]


@pytest.mark.parametrize(
    ("module", "name", "expected"),
    [
        (b"gang.checkpoints.packing", b"rebuild_tensor", pickled.rebuild_tensor),
        (b"gang.api", b"Checkpoint", dl.Checkpoint),
        (b"no.longer.there", b"Result", dl.Result),
    ],
)
def test_a_name_that_an_earlier_release_pickled_is_found(module, name, expected):
    assert pickled.loads(b"cdrumline.%s\n%s\n." % (module, name)) is expected


def test_datasets_that_a_checkpoint_of_0_7_0_holds_are_read(tmp_path):
    """Readers of CSV, Parquet and NDJSON under /tmp/kept-datasets, a range and a frame."""
    stored = (Path(__file__).parent / "datasets-0.7.0.bin").read_bytes()
    *files, numbers, frame = pickled.loads(relocated(stored, "/tmp/kept-datasets", str(tmp_path)))
    (folder := tmp_path / "day=1").mkdir()
    rows = pl.DataFrame({"a": [1, 2]})
    rows.write_csv(folder / "a.csv")
    rows.write_parquet(folder / "a.parquet")
    rows.write_ndjson(folder / "a.json")
    assert [read(each)["a"].to_list() for each in (*files, frame)] == [[1, 2]] * 4
    assert read(numbers)["id"].to_list() == [0, 1]


def test_the_trainers_functions_have_the_digests_of_0_6_0():
    """A decorator would change one, and no job that names it would be recognised."""
    ours = pytest.importorskip("drumline.torch")
    stored = {
        "average_gradients": "6f791b336b0d4d6a46ca037c8659a63b",
        "weigh_by_rows": "98a7e4d646210449970cc1a517f90c77",
        "init_process_group": "83e9ac28f839a994e0462c1287ca285d",
        "shared_backward": "4f24c20fc3b6492f9d777f14cfb9c768",
    }
    assert {name: Digester().digest(getattr(ours, name)) for name in stored} == stored
