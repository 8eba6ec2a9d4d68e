"""Each write leaves a receipt, which other libraries pass over, and by which S3's late copies are known."""

import itertools
import shutil
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from posixpath import dirname
from types import SimpleNamespace

import duckdb
import pandas as pd
import polars as pl
import pyarrow.dataset
import pytest

import drumline as dl
from drumline.data.files import late_copies, receipts
from drumline.data.files.slips import Slip
from drumline.data.files.written_names import WriteId, written_by
from drumline.data.write import publish, staging
from drumline.data.write.destination import Destination
from drumline.places.storage import File
from drumline.s3.client import S3Client
from tests.data.test_commits import Table
from tests.support.waiting import wait_for

pytestmark = pytest.mark.usefixtures("only_loopback", "connected")


@pytest.fixture
def in_s3(s3_store):
    class Table:
        def write(self, rows, below="", **options):
            rows.write_parquet(f"s3://b/t{below}", storage_options=s3_store.options(), **options)

        def ids(self, below=""):
            rows = dl.read_parquet(f"s3://b/t{below}", storage_options=s3_store.options())
            return sorted(rows.collect()["id"])

        def parts(self):
            return {key: data for key, data in s3_store.objects.items() if "/part-" in key}

    return Table()


@pytest.fixture
def as_0_7(s3_store, in_s3, monkeypatch):
    """Each write leaves the receipt and the slips of release 0.7.0, whose copies could land late."""
    write = in_s3.write

    def write_as_then(rows, below="", **options):
        before = in_s3.parts()
        write(rows, below, **options)
        gone = {(dirname(key), written_by(key)) for key in before.keys() - in_s3.parts()}
        new = in_s3.parts().keys() - before
        counts, [(tag, attempt)] = Counter(map(dirname, new)), set(map(written_by, new))
        remove(s3_store, ".of-")
        s3_store.objects = {key.removesuffix(".0.whole"): data for key, data in s3_store.objects.items()}
        for folder, old in gone | {(each, None) for each in counts.keys() - dict(gone)}:
            ending = f".{old.attempt}-{old.tag}" if old else ""
            place = folder if folder == f"t{below}" else f"{folder}/.drumline"
            s3_store.objects[f"{place}/.drumline-slip-{counts[folder]}-{attempt}-{tag}{ending}"] = b""

    monkeypatch.setattr(in_s3, "write", write_as_then)


@pytest.mark.parametrize("keys", [None, "day"])
def test_other_libraries_read_a_table_with_receipts(tmp_path, keys):
    for rows in 9, 6:
        dl.range(rows, 2).with_columns(day=pl.col("id") % 2).write_parquet(
            tmp_path, partition_by=keys, overwrite=True
        )
    assert len(list(tmp_path.glob(f"{receipts.RECEIPT}*"))) == 2
    assert pl.read_parquet(tmp_path).height == len(pd.read_parquet(tmp_path)) == 6
    assert pyarrow.dataset.dataset(tmp_path, partitioning="hive").count_rows() == 6
    for source in tmp_path, tmp_path / "**/*.parquet":
        assert duckdb.sql(f"select count(*) from read_parquet('{source}')").fetchall() == [(6,)]


def test_a_folder_with_only_receipts_is_empty_and_keeps_only_the_newest(tmp_path):
    for _ in range(receipts.KEPT_RECEIPTS + 2):
        dl.range(1).write_parquet(tmp_path)
        next(tmp_path.glob("*.parquet")).unlink()
    numbers = sorted(receipts.receipt_at(str(path)).number for path in tmp_path.iterdir())
    assert numbers == list(range(3, receipts.KEPT_RECEIPTS + 3))


@pytest.mark.parametrize("blocks", [1, 3])
@pytest.mark.parametrize("first, second", [("", ""), ("/day=1", ""), ("", "/day=1")])
def test_an_old_part_that_lands_after_the_next_write_is_not_read(
    s3_store, in_s3, as_0_7, blocks, first, second
):
    def write(rows, below):
        rows, keys = (rows, None) if below else (rows.with_columns(day=1), "day")
        in_s3.write(rows, below, partition_by=keys, overwrite=True)

    write(dl.range(6, blocks), first)
    late = dict(itertools.islice(in_s3.parts().items(), 1))
    write(dl.range(2).select(pl.col("id") + 10), second)
    s3_store.objects |= late
    assert in_s3.ids() == in_s3.ids("/day=1") == in_s3.ids("/*/part-*.parquet") == [10, 11]
    write(dl.range(1), "")
    assert len(in_s3.parts()) == 1


def test_a_copy_that_reaches_the_store_after_the_next_write_finds_no_source(in_s3, monkeypatch):
    requests, move = [], Destination.move
    monkeypatch.setattr(Destination, "move", lambda *given: (requests.append(given), move(*given)))
    in_s3.write(dl.range(6, 1))
    in_s3.write(dl.range(2), overwrite=True)
    for given in requests:
        move(*given)
    assert requests and sorted(pl.concat(map(pl.read_parquet, in_s3.parts().values()))["id"]) == [0, 1]


@pytest.mark.parametrize("step", ["fill_upload", "complete_upload"])
def test_a_paused_copy_puts_no_file_in_place_after_the_next_write(s3_store, in_s3, monkeypatch, step):
    perform, is_first, woken = getattr(S3Client, step), threading.Lock(), threading.Event()

    def pause_first(client, path, *rest):
        if "/part-" in path and is_first.acquire(blocking=False):
            woken.wait()
        return perform(client, path, *rest)

    monkeypatch.setattr(S3Client, step, pause_first)
    with ThreadPoolExecutor(1) as thread:
        paused = thread.submit(in_s3.write, dl.range(6, 1))
        try:
            wait_for(is_first.locked, "the copy to begin")
            in_s3.write(dl.range(2, 1), overwrite=True)
        finally:
            woken.set()
        paused.result()
    assert [pl.read_parquet(data).height for data in in_s3.parts().values()] == [2]
    assert not s3_store.uploads and not any("staging" in key for key in s3_store.objects)


def test_a_writer_that_may_not_abort_uploads_is_refused_before_it_commits(s3_store, in_s3):
    s3_store.refuse = lambda request: (403, "AccessDenied") if request.action == "ABORT" else None
    with pytest.raises(dl.Error, match="s3:AbortMultipartUpload"):
        in_s3.write(dl.range(3))
    assert not s3_store.objects


def test_a_stored_receipts_name_gives_its_partitions():
    receipt = receipts.receipt_at("/t/" + (name := ".drumline-receipt-000002-900-0-ab12-7-cd34.3.0a1b2c3d"))
    assert (receipt.partitions, receipt.mark, receipt.name) == (3, "-7-cd34", name)


def test_a_marker_that_lands_after_its_write_shuts_nothing(s3_store, in_s3):
    late = {}
    s3_store.refuse = lambda _: late.update({k: v for k, v in [*s3_store.objects.items()] if "/unfin" in k})
    in_s3.write(dl.range(3))
    s3_store.refuse = lambda _: None
    s3_store.objects |= late
    assert late and in_s3.ids() == [0, 1, 2]


def test_files_that_were_put_back_on_purpose_are_no_strays():
    old, new = (receipts.Receipt(number, "s3://b/t", 1, WriteId(f"a{number}", 0)) for number in (1, 2))
    stored = [File(f"s3://b/t/{each.name}", 0, 0) for each in (old, new)]
    path, live = (f"s3://b/t/day=1/{each.write.part(0, 1, 1)}" for each in (old, new))
    slips = [Slip("s3://b/t/day=1", new.write, 1, old.write)]

    def strays(landed_ns):
        return late_copies.find([File(path, 1, landed_ns), File(live, 1, 0)], [], stored, slips)

    assert strays(60 * 10**9) == ({path}, set())
    assert strays(late_copies.LATEST_LANDING_NS) == (set(), set())
    stored[1] = stored[1]._replace(modified_ns=10**9)
    assert late_copies.find([File(path, 1, 60 * 10**9)], [], stored, []) == (set(), {path})
    assert not any(late_copies.find([File(path, 1, late_copies.LATEST_LANDING_NS)], [], stored, []))


def days(**ids):
    return dl.from_polars(pl.DataFrame({"day": list(ids), "id": list(ids.values())}))


def objects_in(store, source, target=None):
    found = {key: data for key, data in store.objects.items() if key.startswith(source)}
    return {(target or source) + key.removeprefix(source): data for key, data in found.items()}


def remove(store, text):
    store.objects = {key: data for key, data in store.objects.items() if text not in key}


@pytest.mark.parametrize("is_of_0_6", [False, True])
def test_a_folder_inside_a_table_is_read_and_compacted(s3_store, in_s3, is_of_0_6):
    for _ in range(2):
        in_s3.write(days(a=1), overwrite=True)
    in_s3.write(days(b=2), "/2027-01-09")
    if is_of_0_6:
        remove(s3_store, ".drumline-slip-")
    assert in_s3.ids() == [1, 2]
    in_s3.write(dl.read_parquet("s3://b/t", storage_options=s3_store.options()), overwrite=True)
    assert in_s3.ids() == [1, 2]


@pytest.mark.parametrize("removed", ["t/day=b/", "t/day=b/part-"])
@pytest.mark.parametrize("source", ["backup", "backup's rows", "scratch"])
def test_a_partition_that_was_replaced_by_hand_is_read(s3_store, in_s3, removed, source):
    in_s3.write(days(a=1, b=2), partition_by="day")
    in_s3.write(days(b=2).drop("day"), "-scratch")
    copies = {
        "backup": objects_in(s3_store, "t/day=b/"),
        "backup's rows": objects_in(s3_store, "t/day=b/part-"),
        "scratch": objects_in(s3_store, "t-scratch/", "t/day=b/"),
    }
    in_s3.write(days(a=1, b=-1), partition_by="day", overwrite=True)
    remove(s3_store, removed)
    s3_store.objects |= copies[source]
    assert in_s3.ids() == [1, 2]


@pytest.mark.parametrize("has_slip", [False, True])
@pytest.mark.parametrize("doubt", ["emptied", "of 0.6.0", "replaced twice"])
def test_a_file_that_may_be_late_or_restored_is_named(s3_store, in_s3, as_0_7, doubt, has_slip):
    in_s3.write(days(a=1), partition_by="day")
    slips = objects_in(s3_store, "t/day=a/.drumline/") if has_slip else {}
    [(key, data)] = in_s3.parts().items()
    for _ in range(1 + (doubt == "replaced twice")):
        in_s3.write(days(b=2) if doubt == "emptied" else days(a=2), partition_by="day", overwrite=True)
    if doubt == "of 0.6.0":
        remove(s3_store, ".drumline-slip-")
    s3_store.objects |= slips | {key: data}
    with pytest.raises(dl.InputError, match=f"{key} .* rename"):
        in_s3.ids()
    s3_store.objects["t/day=a/restored.parquet"] = s3_store.objects.pop(key)
    assert in_s3.ids() == [1, 2]


def test_a_store_that_ignores_conditions_is_refused(s3_store, in_s3):
    s3_store.is_conditional = False
    with pytest.raises(dl.Error, match="If-None-Match"):
        in_s3.write(dl.range(3))
    assert not s3_store.objects


def test_executors_copy_a_large_writes_files_and_old_ones_go_together(s3_store, in_s3, monkeypatch):
    monkeypatch.setattr(publish, "MOVES_A_TASK", 10)
    moved, move = [], Destination.move
    monkeypatch.setattr(Destination, "move", lambda *given: (moved.append(given[-1]), move(*given)))
    for _ in range(2):
        s3_store.requests.clear()
        in_s3.write(dl.range(40, 40), overwrite=True)
    assert in_s3.ids() == list(range(40)) and len(in_s3.parts()) == 40
    assert moved and not any("/part-" in target for target in moved)
    assert sum(each.action == "DELETE" for each in s3_store.requests) < 20


def test_old_files_are_deleted_singly_if_the_store_will_not_delete_many(s3_store, in_s3):
    in_s3.write(dl.range(20, 20))
    s3_store.refuse = lambda request: (403, "AccessDenied") if request.signer is None else None
    in_s3.write(dl.range(1), overwrite=True)
    assert len(in_s3.parts()) == 1


def test_a_reader_gets_the_old_rows_during_a_long_commit(s3_store, in_s3, monkeypatch):
    in_s3.write(dl.range(2))
    turns, has_begun, move = threading.Semaphore(0), threading.Event(), Destination.move

    def move_in_turn(*given):
        if "/part-" in given[-1]:
            has_begun.set()
            turns.acquire()
        move(*given)

    def let_one_in(seconds):
        before = len(in_s3.parts())
        turns.release()
        while len(in_s3.parts()) == before:
            time.sleep(0.01)

    monkeypatch.setattr(Destination, "move", move_in_turn)
    monkeypatch.setattr(staging, "time", SimpleNamespace(sleep=let_one_in, monotonic=time.monotonic))
    monkeypatch.setattr(staging, "LONGEST_WAIT_S", 0)
    writer = threading.Thread(target=in_s3.write, args=[dl.range(60, 60)], kwargs={"overwrite": True})
    writer.start()
    try:
        assert has_begun.wait(60) and in_s3.ids() == [0, 1]
    finally:
        turns.release(100)
        writer.join()
    assert in_s3.ids() == list(range(60))


def test_a_commit_of_format_2_is_completed(tmp_path):
    shutil.unpack_archive(Path(__file__).parents[1] / "formats/commit-2.tar.gz", tmp_path)
    table = Table(str(tmp_path / "table"), {})
    assert table.read() == ["b0"] * 2 and not table.folder.stagings()
    table.folder.look()
    assert [(each.number, each.write.tag) for each in table.folder.receipts] == [(1, "a0"), (2, "b0")]


def test_a_whole_table_that_is_copied_back_beside_its_successor_is_not_left_out(s3_store, in_s3):
    in_s3.write(days(a=1))
    backup = objects_in(s3_store, "t/")
    in_s3.write(days(a=2), overwrite=True)
    s3_store.objects |= backup
    with pytest.raises(dl.InputError, match="rename"):
        in_s3.ids()


def test_nor_is_one_of_0_6_0_whose_receipt_came_back_with_it():
    old, new = (receipts.Receipt(number, "s3://b/t", 1, WriteId(f"a{number}", 0)) for number in (1, 2))
    times = {old: 5 * 10**9, new: 0}
    stored = [File(f"s3://b/t/{each.name}", 0, at) for each, at in times.items()]
    parts = [File(f"s3://b/t/{each.write.part(0, 1, 1)}", 1, at) for each, at in times.items()]
    slips = [Slip("s3://b/t", new.write, 1, old.write)]
    assert late_copies.find(parts, [], stored, slips) == (set(), {parts[0].path})
