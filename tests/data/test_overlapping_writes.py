"""A commit beside a clean-up job, or beside a write to a folder above or below it."""

import itertools
from types import SimpleNamespace

import pytest

import drumline as dl
from drumline.data.write import output_folder, publish, staging
from drumline.data.write.staging import Staging
from tests.data.test_commits import CURRENT, Interruption, Table, killed_after
from tests.data.test_commits import new_table as new_table


def drop(table, partition):
    table.folder.destination.delete_folder(f"{table.folder.path}/{partition}")


def before_the_next_markers(monkeypatch, happening):
    mark = Staging._mark

    def late(*arguments):
        monkeypatch.setattr(Staging, "_mark", mark)
        happening()
        mark(*arguments)

    monkeypatch.setattr(Staging, "_mark", late)


@pytest.mark.parametrize("day", [0, 1], ids=["only old", "old and new"])
def test_a_partition_is_dropped_at_each_step_of_a_commit(new_table, monkeypatch, day):
    writer, outcomes = Interruption(monkeypatch), set()
    for step in itertools.count():
        write = (table := new_table()).begin("b0")
        if not writer.start(lambda: table.end(write, "b0"), step):  # noqa: B023
            break
        drop(table, f"day={day}")
        writer.wake()
        outcomes.add((writer.result, *table.read()))
        assert not any("unfinished" in path for path in table.raw())
    assert outcomes == {(False, "a0"), (True, "b0", "b0")} | ({(True, "b0")} if day else set())


@pytest.mark.parametrize("moves", [4, 5])
def test_a_dead_writers_commit_is_completed_after_a_partition_was_dropped(new_table, monkeypatch, moves):
    killed_after(moves, table := new_table(), monkeypatch)
    drop(table, "day=0")
    assert table.read() == ["b0"] * 2


@pytest.mark.parametrize("below", ["2027-01-09", "2027/01"])
def test_a_write_to_an_inner_folder_and_one_to_the_outer_exclude_each_other(new_table, monkeypatch, below):
    inner = Table(f"{(table := new_table()).name}/{below}", table.options)
    assert inner.write("a0")
    before_the_next_markers(monkeypatch, lambda: inner.write("c0"))
    assert not table.write("b0")
    assert sorted(table.read()) == ["a0", "a0", "c0", "c0"]


def test_a_write_that_will_be_refused_does_not_stop_a_slow_commit(new_table, monkeypatch):
    def without_overwrite():
        with pytest.raises(dl.PlanError, match="already has files"):
            table.begin("c0", overwrite=False)

    table = new_table()
    before_the_next_markers(monkeypatch, without_overwrite)
    assert table.write("b0")


def test_a_writer_waits_for_as_long_as_its_rivals_markers_keep_coming(new_table, monkeypatch):
    write, now = killed_after(0, table := new_table(), monkeypatch), [0]
    markers = list(write._plan.markers.items())

    def sleep(_):
        now[0] += 4
        if not markers:
            return write.staging.commit(write._plan)
        source, target = markers.pop()
        table.folder.destination.move(f"{write.staging.path}/{source}", f"{table.folder.path}/{target}")

    monkeypatch.setattr(output_folder, "RIVAL_WAIT_S", 5)
    monkeypatch.setattr(staging, "time", SimpleNamespace(sleep=sleep, monotonic=lambda: now[0]))
    publish.prepare(CURRENT, table.folder)
    assert table.read() == ["b0"] * 2


def test_a_marker_that_was_on_its_way_does_not_fail_the_write_that_stopped_it(new_table, monkeypatch):
    table, settle = new_table(), Staging.settle
    publish.prepare(CURRENT, table.folder)
    second = publish.Write(table.folder, publish.WriteId("c0", 0), True)
    first = killed_after(0, table, monkeypatch)
    second.begin()
    for day in 0, 2:
        table.folder.destination.write(f"{second.staging.path}/{day}.staged", b"PAR1")

    def land_late(rival):
        monkeypatch.setattr(Staging, "settle", settle)
        settle(rival)
        table.folder.destination.write(f"{table.folder.path}/{first._id.marker}", rival.marker_text(""))

    monkeypatch.setattr(Staging, "settle", land_late)
    assert table.end(second, "c0") and not first.staging.commit(first._plan)
    assert table.read() == ["c0"] * 2
