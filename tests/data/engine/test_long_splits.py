"""Terabytes of text have a split for each task, which its executor reads in the usual parts."""

from types import SimpleNamespace

import pytest

import drumline as dl
from drumline.data.files.files import FileSource
from drumline.data.logical.plan import sources_of
from drumline.data.operators.blocks import ReadSplit
from drumline.data.planner import sizes
from drumline.data.sources.source import Tally

ROWS = 1_000_000


@pytest.fixture(scope="module")
def path(tmp_path_factory):
    path = tmp_path_factory.mktemp("text") / "rows.csv"
    path.write_text("id,text\n" + "".join(f'{id},"a,b"\n' for id in range(ROWS)))
    return path


def test_a_huge_input_has_them(connected, path, monkeypatch):
    monkeypatch.setattr(sizes, "HUGE_INPUT_BYTES", sizes.MIB)
    stored = dl.read_csv(path).materialize()
    assert len(stored.plan.result.stored.stage.needs) == 1
    assert stored.collect()["id"].to_list() == list(range(ROWS))


def test_the_parts_have_each_row_once(path, monkeypatch):
    def noting(source, splits, *others):
        lengths.append(sum(split.bytes for split in splits))
        return read(source, splits, *others)

    [source], lengths, read = sources_of(dl.read_csv([path, path]).plan), [], FileSource.read
    monkeypatch.setattr(FileSource, "read", noting)
    monkeypatch.setattr(sizes, "MAX_SPLIT_BYTES", sizes.MIB)
    context, splits = SimpleNamespace(tally=Tally()), source.splits(source.pin(), 10**7)
    with ReadSplit(source, None, None).reading_ahead(context, splits) as reader:
        ids = [id for split in splits for frame in reader(context, split) for id in frame["id"]]
    assert ids == [*range(ROWS)] * 2
    assert len(splits) == 4
    assert max(lengths) <= sizes.MIB


@pytest.mark.parametrize(("most", "tasks"), [(100, 4), (2, 2)])
def test_they_are_twice_as_long_where_there_would_be_too_many(connected, path, monkeypatch, most, tasks):
    monkeypatch.setattr(sizes, "HUGE_INPUT_BYTES", sizes.MIB)
    monkeypatch.setattr(sizes, "LONG_SPLIT_BYTES", 4 * sizes.MIB)
    monkeypatch.setattr(sizes, "MOST_LONG_SPLITS", most)
    stored = dl.read_csv(path).materialize()
    assert len(stored.plan.result.stored.stage.needs) == tasks
    assert stored.collect()["id"].to_list() == list(range(ROWS))
