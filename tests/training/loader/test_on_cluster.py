"""Rows from real pipelines to real gangs."""

import json
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import numpy as np
import polars as pl
import pytest

import drumline as dl
from drumline.training.driver import coordinator
from drumline.training.loader.plan import EpochPlan, Rules
from tests.support.waiting import wait_for


def batches_by_epoch(data, workers, size, epochs=1, **options):
    """Indexed by rank, epoch and step."""

    def fit(gang):
        return [list(epoch.batches(size)) for epoch in gang.epochs(epochs)]

    return dl.train(fit, data, workers=workers, **options).values


@pytest.mark.parametrize(("rows", "blocks"), [(0, 1), (2, 1), (13, 40), (5000, 37)])
def test_every_row_comes_once_in_each_epoch(connected, rows, blocks):
    data = dl.range(rows, blocks=blocks).with_columns(text=pl.col("id").cast(pl.String))
    by_rank = batches_by_epoch(data, workers=3, size=4, epochs=2)
    for epoch in zip(*by_rank, strict=True):
        assert {len(batches) for batches in epoch} == {-(-rows // 12)}
        everything = [batch for batches in epoch for batch in batches]
        assert sorted(row for batch in everything for row in batch["id"]) == list(range(rows))
        assert all(batch["text"].tolist() == list(map(str, batch["id"])) for batch in everything)
        assert all(batch["id"].dtype == np.int64 for batch in everything)


def test_one_rank_without_shuffling_reads_in_order(connected):
    [[batches]] = batches_by_epoch(dl.range(3000, blocks=30), workers=1, size=70, shuffle=False)
    assert np.concatenate([batch["id"] for batch in batches]).tolist() == list(range(3000))


def test_rows_larger_than_a_buffer_arrive_whole(connected):
    def fit(gang):
        batches = (batch for epoch in gang.epochs(1) for batch in epoch.batches(2))
        return [
            (int(i), blob == bytes([i]) * 6_000_000)
            for b in batches
            for i, blob in zip(*b.values(), strict=True)
        ]

    def inflate(frame):
        return frame.with_columns(blob=pl.Series([bytes([i]) * 6_000_000 for i in frame["id"]]))

    first, second = dl.train(fit, dl.range(7, blocks=3).map_batches(inflate), workers=2).values
    assert sorted(first + second) == [(i, True) for i in range(7)]


@pytest.mark.parametrize(("workers", "steps"), [(2, 32), (4, 16)], ids=["small gang", "most slots"])
def test_training_begins_before_the_last_partitions_are_made(connected, tmp_path, workers, steps):
    training, last = tmp_path / "training", EpochPlan(Rules(workers, 0, True), 0, 64, {}.get).order[40:]

    def hold_back_the_last(frame):
        while frame["id"][0] // 100 in last and not training.exists():
            time.sleep(0.01)
        return frame

    def fit(gang):
        return sum(1 for epoch in gang.epochs(1) for _ in epoch.batches(100) if not training.touch())

    data = dl.range(6400, blocks=64).map_batches(hold_back_the_last)
    assert dl.train(fit, data, workers=workers, shuffle="blocks").values == [steps] * workers


def test_a_gang_that_takes_most_slots_lets_its_rows_be_made_first(connected, tmp_path, monkeypatch):
    def note(frame):
        time.sleep(0.05)
        (tmp_path / str(frame["id"][0])).touch()
        return frame

    monkeypatch.setattr(coordinator, "HEAD_START", 1e6)
    data = dl.range(200, blocks=200).map_batches(note)
    made = dl.train(lambda gang: len(list(tmp_path.iterdir())), data, workers=4, shuffle="blocks")
    assert made.values == [200] * 4


WIDE_ROWS = """
    import json, sys, time
    from pathlib import Path
    import numpy as np, polars as pl, xxhash
    import drumline as dl

    rows, epochs, gate = int(sys.argv[1]), int(sys.argv[2]), Path("gate").resolve()

    def widen(frame):  # To 1 KB that does not compress.
        x = np.random.default_rng(frame["id"][0]).integers(-(2**63), 2**63, (frame.height, 127))
        x[:, -1] = frame["id"]
        return frame.with_columns(x=x)

    def fit(gang):
        seen = [[] for _ in range(epochs)]
        gang.track(seen=seen)
        for epoch in gang.epochs(epochs):
            for batch in epoch.batches(1000):
                assert (batch["x"][:, -1] == batch["id"]).all()
                seen[epoch.index].append(batch["id"])
                time.sleep(0.005)
                if gang.step == 10:
                    print("at the gate", flush=True)
                    while gate.exists():
                        time.sleep(0.01)
        return [np.concatenate(ids) for ids in seen]

    data = dl.range(rows, blocks=rows // 2000).map_batches(widen)
    values = dl.train(fit, data, workers=2, shuffle="scattered" in sys.argv or "blocks").values
    by_epoch = [np.concatenate(ids) for ids in zip(*values)]
    assert all((np.sort(ids) == np.arange(rows)).all() for ids in by_epoch)
    print(json.dumps(xxhash.xxh3_64_hexdigest(np.concatenate(by_epoch))))
"""


def peak_spill(cluster, program):
    spilled = [0]

    def has_ended():
        spilled.append(sum(node["spilled_bytes"] for node in cluster.status()["nodes"]))
        return program.returncode is not None

    wait_for(has_ended, "the program to end", 300)
    program.wait(check=True)
    return max(spilled)


def test_rows_of_ten_times_the_stores_spill_only_if_they_are_read_again(make_cluster):
    cluster = make_cluster(nodes=2, slots=2, memory="32MB")
    assert peak_spill(cluster, cluster.start(WIDE_ROWS, 640_000, 1)) < 32e6
    assert peak_spill(cluster, cluster.start(WIDE_ROWS, 640_000, 2)) > 320e6


@pytest.mark.parametrize("epochs", [1, 2])
@pytest.mark.parametrize("holds_a_member", [False, True])
@pytest.mark.parametrize("way", ["blocks", "scattered"])
def test_losing_a_machine_with_rows_leaves_the_batches_unchanged(make_cluster, epochs, holds_a_member, way):
    cluster = make_cluster(nodes=4, slots=1, memory="32MB")
    clean = json.loads(cluster.run(WIDE_ROWS, 160_000, epochs, way).stdout.splitlines()[-1])

    (gate := cluster.work / "gate").touch()
    program = cluster.start(WIDE_ROWS, 160_000, epochs, way)
    program.wait_for_output("at the gate")
    members = cluster.wait_for_status(
        lambda now: [g["members"] for g in now["gangs"] if g["state"] == "running"]
    )
    busy = {member["node"] for member in members[0]}
    cluster.wipe(min(busy if holds_a_member else {"n0", "n1", "n2", "n3"} - busy))
    gate.unlink()
    assert json.loads(program.wait(check=True).stdout.splitlines()[-1]) == clean


def test_resuming_in_mid_epoch_remakes_only_what_is_left(connected, tmp_path):
    made, crash = tmp_path / "made", tmp_path / "crash"
    made.mkdir()

    def note(frame):
        (made / str(frame["id"][0])).touch()
        return frame

    def fit(gang):
        seen = []
        gang.track(seen=seen)
        for epoch in gang.epochs(1):
            for batch in epoch.batches(50):
                seen += batch["id"].tolist()
                while gang.step > 45 and crash.exists():
                    time.sleep(0.1)
                    assert "resumable" not in crash.read_text()
        return seen

    def crash_once_saved():
        connected.wait_for_status(
            lambda now: any(g["name"] == "r" and (g["saved_step"] or 0) >= 40 for g in now["gangs"])
        )
        crash.write_text("resumable")

    data = dl.range(6400, blocks=64).map_batches(note)
    train = partial(dl.train, fit, data, workers=2, shuffle="blocks")
    clean = train().values
    crash.touch()
    with ThreadPoolExecutor(1) as pool, pytest.raises(dl.TaskError):
        pool.submit(crash_once_saved)
        train(name="r", checkpoint_every=40)
    for path in [crash, *made.iterdir()]:
        path.unlink()
    assert train(name="r", resume=True).values == clean
    assert len(list(made.iterdir())) == 40  # The second window of two.


def test_rows_that_compress_well_fit_in_stores_a_fifth_of_their_size(make_cluster):
    cluster = make_cluster(nodes=2, slots=2, memory="32MB")
    program = cluster.start(WIDE_ROWS.replace("-(2**63), 2**63", "0, 2"), 320_000, 2)
    assert peak_spill(cluster, program) < 16e6
