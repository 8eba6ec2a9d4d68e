"""Code that runs again at a restart does not destroy what saved steps wrote."""

import gzip
import os
import shutil
import sqlite3

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import drumline as dl
from tests.training.programs import crash_once_saved

pytestmark = pytest.mark.usefixtures("connected")


def steps(gang, name, epoch):
    """Twelve, saved at step 4 and lost in step 7."""
    for _ in epoch.batches(10 // gang.size):
        crash_once_saved(gang, name, 4, at=7)
        yield gang.step


def train(fit, name, workers=1):
    result = dl.train(fit, dl.range(120), workers=workers, name=name, checkpoint_every=4)
    assert result.generations == 2
    return result.values[0]


def test_a_log_that_set_up_opens_anew_has_each_line_once(tmp_path):
    def fit(gang):
        with open(tmp_path / "log", "w") as log:
            print("step", file=log)
            for epoch in gang.epochs(1):
                for step in steps(gang, tmp_path.name, epoch):
                    print(step, file=log, flush=True)

    train(fit, tmp_path.name)
    assert os.listdir(tmp_path) == ["log"]
    assert (tmp_path / "log").read_text().split() == ["step", *map(str, range(12))]


def test_so_has_one_that_each_epoch_opens(tmp_path):
    def fit(gang):
        for epoch in gang.epochs(1):
            with open(tmp_path / f"epoch {epoch.index}", "w") as log:
                for step in steps(gang, tmp_path.name, epoch):
                    print(step, file=log)

    train(fit, tmp_path.name)
    assert (tmp_path / "epoch 0").read_text().split() == [*map(str, range(12))]


def first_model(folder):
    (folder / "best").write_text("untrained")


def renamed_model(folder):
    (folder / "new").write_text("untrained")
    (folder / "new").replace(folder / "best")


def empty_folder(folder):
    shutil.rmtree(folder)
    folder.mkdir()


@pytest.mark.parametrize("begin", [first_model, renamed_model, empty_folder])
def test_the_best_model_outlasts_another_ranks_set_up(tmp_path, begin):
    def fit(gang):
        if gang.rank:
            begin(tmp_path / "out")
        gang.barrier()
        for epoch in gang.epochs(1):
            for step in steps(gang, tmp_path.name, epoch):
                if step == 2 and not gang.rank:
                    (tmp_path / "out/best").write_text("trained")
                gang.barrier()

    (tmp_path / "out").mkdir()
    train(fit, tmp_path.name, workers=2)
    assert {each.name: each.read_text() for each in (tmp_path / "out").iterdir()} == {"best": "trained"}


def test_a_writer_in_the_gangs_folder_gets_its_position_back(tmp_path):
    def fit(gang):
        with open(gang.folder / "f", "w+b") as file:
            file.write(bytes(20)), file.seek(0)
            for epoch in gang.epochs(1):
                for step in steps(gang, tmp_path.name, epoch):
                    file.write(bytes([step + file.tell()]))
        return (gang.folder / "f").read_bytes()

    assert train(fit, tmp_path.name) == bytes(range(0, 24, 2)) + bytes(8)


def bytes_of(path):
    """A task reads it, since the loop may not."""
    return dl.get(dl.remote(lambda real: real.read_bytes()).remote(path.resolve()))


def with_gzip(path):
    file = gzip.open(path, "wb")  # noqa: SIM115
    return lambda step: file.write(bytes([step])), lambda: file.close() or gzip.decompress(bytes_of(path))


def with_parquet(path):
    writer = pq.ParquetWriter(str(path), pa.schema({"step": pa.int64()}))
    return (
        lambda step: writer.write_table(pa.table({"step": [step]})),
        lambda: writer.close() or pq.read_table(pa.BufferReader(bytes_of(path)))["step"].to_pylist(),
    )


def with_sqlite(path):
    database = sqlite3.connect(path)
    database.execute("create table steps (step)")
    return (
        lambda step: database.execute("insert into steps values (?)", [step]),
        lambda: [step for (step,) in database.execute("select step from steps")],
    )


@pytest.mark.parametrize(
    ("opened", "is_outside"),
    [(with_gzip, False), (with_gzip, True), (with_parquet, True), (with_sqlite, False)],
)
def test_no_checkpoint_is_taken_while_a_library_holds_a_part_of_a_file(tmp_path, opened, is_outside):
    def fit(gang):
        write, read = opened((tmp_path if is_outside else gang.folder) / "f")
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                if gang.step == 11 and not gang.generation:  # The one at step 8 waited for that at step 4.
                    os._exit(1)
                write(gang.step)
        return list(read())

    assert train(fit, None) == [*range(12)]
