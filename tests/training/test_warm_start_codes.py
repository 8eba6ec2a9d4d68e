"""A warm start is refused unless all the coded rows that it reads are known to keep the earlier codes."""

import pickle
import uuid
from functools import partial

import numpy as np
import polars as pl
import pytest

import drumline as dl
from drumline.data import codes

pytestmark = pytest.mark.usefixtures("connected")
c = pl.col

FIRST, REFITTED = dl.Vocabulary({"city": ["Oslo", "Rome"]}), dl.Vocabulary({"city": ["Rome", "Oslo"]})


def rows(*cities):
    return dl.from_polars(pl.DataFrame({"city": cities or ["Oslo", "Rome"], "km": 1.0}))


def extended(vocabulary, city):
    return dl.Vocabulary.fit(rows(city), "city", extends=vocabulary)


def train(data, vocabulary=None, init_from=None):
    state = {"vocabulary": vocabulary} if vocabulary else {}
    name = uuid.uuid4().hex
    dl.train(
        lambda gang: gang.track(table=np.zeros(9), **state), data, workers=1, name=name, init_from=init_from
    )
    return name


def refused():
    return pytest.raises(dl.ResumeError, match="codes that 'city' had")


@pytest.fixture
def written(tmp_path):
    def write(data, folder=None, **options):
        data.write_parquet(path := tmp_path / (folder or uuid.uuid4().hex), **options)
        return dl.read_parquet(path)

    return write


def test_a_tracked_vocabulary_does_not_vouch_for_files_that_another_coded(written):
    run, tonight = train(written(FIRST.transform(rows())), FIRST), extended(FIRST, "Pisa")
    with refused():
        train(written(REFITTED.transform(rows())), tonight, run)


@pytest.mark.parametrize(("first", "second"), [(FIRST, REFITTED), (REFITTED, FIRST)])
def test_a_table_may_not_gain_a_night_with_other_codes(written, tmp_path, first, second):
    written(first.transform(rows()), "day=1")
    run = train(dl.read_parquet(tmp_path))
    written(second.transform(rows()), "day=2")
    with refused():
        train(dl.read_parquet(tmp_path), init_from=run)


def test_a_table_may_gain_nights_whose_codes_extend_the_last(written, tmp_path):
    vocabulary, run = FIRST, None
    for day, city in enumerate(["Pisa", "Bern", "Bern", "Graz"]):
        vocabulary = extended(vocabulary, city)
        written(vocabulary.transform(rows(city)), f"day={day}")
        run = train(dl.read_parquet(tmp_path), vocabulary, run)


def test_written_rows_show_that_an_untracked_vocabulary_was_extended(written):
    run = train(written(FIRST.transform(rows())))
    train(written(written(extended(FIRST, "Pisa").transform(rows()))), init_from=run)


@pytest.mark.parametrize("from_files", [False, True])
@pytest.mark.parametrize("order", [1, -1])
def test_every_part_of_a_concat_must_keep_the_codes(written, from_files, order):
    run, other = train(FIRST.transform(rows())), REFITTED.transform(rows())
    parts = [written(other) if from_files else other, FIRST.transform(rows())]
    with refused():
        train(dl.concat(parts[::order]), init_from=run)


def test_a_reader_shows_the_codes_of_the_files_that_it_has_now(written):
    run = train(table := written(FIRST.transform(rows()), "table"))
    written(REFITTED.transform(rows()), "table", overwrite=True)
    with refused():
        train(table, init_from=run)


def test_both_sides_of_a_join_keep_their_own_codes():
    def joined(left, right):
        return left.transform(rows()).join(right.transform(rows()), on="km")

    run = train(joined(FIRST, REFITTED))
    train(joined(FIRST, REFITTED), init_from=run)
    with refused():
        train(joined(REFITTED, REFITTED), init_from=run)


@pytest.mark.parametrize("stored", ["not", "in files", "in the cluster"])
def test_only_codes_that_reach_the_run_count(written, stored):
    def night(vocabulary, km):
        coded = vocabulary.transform(rows()).with_columns(km=km)
        return (
            written(coded) if stored == "in files" else coded if stored == "not" else coded.materialize()
        ).drop("city")

    train(night(REFITTED, c("km")), init_from=train(night(FIRST, c("km"))))
    run = train(night(FIRST, c("km") + c("city")))
    with refused():
        train(night(REFITTED, c("km") + c("city")), init_from=run)


class Coder:
    def __init__(self, state):
        self.cities = dl.Vocabulary.from_state_dict(state)

    def __call__(self, frame):
        return self.cities.transform(frame)


IN_FUNCTIONS = {
    "method": lambda cities: rows().map_batches(cities.transform),
    "closure": lambda cities: (
        rows().map_batches(lambda frame: cities.transform(frame).select(code="city")).select("code")
    ),
    "class": lambda cities: rows().map_batches(Coder, fn_constructor_args=[cities.state_dict()]),
    "expression": lambda cities: rows().select(
        c("city").map_elements(lambda city: cities.values["city"].index(city), pl.Int64)
    ),
}


@pytest.mark.parametrize("way", IN_FUNCTIONS)
def test_an_untracked_vocabulary_in_a_function_must_keep_its_codes(way):
    run = train(IN_FUNCTIONS[way](FIRST))
    train(IN_FUNCTIONS[way](dl.Vocabulary({"city": ["Oslo", "Rome", "Pisa"]})), init_from=run)
    with refused():
        train(IN_FUNCTIONS[way](REFITTED), init_from=run)


def test_written_rows_show_the_codes_of_a_function(written):
    run = train(FIRST.transform(rows()))
    train(written(rows().map_batches(FIRST.transform)), init_from=run)
    with refused():
        train(written(rows().map_batches(REFITTED.transform)), init_from=run)


@pytest.mark.parametrize("are_renamed", [False, True])
def test_one_small_write_among_many_files_must_keep_the_codes(written, tmp_path, are_renamed):
    many = FIRST.transform(rows(*["Oslo"] * 40)).with_row_index("part")
    written(REFITTED.transform(rows("Oslo")).with_row_index("part"), "day=2", partition_by="part")
    for day in 1, 3:
        written(many, f"day={day}", partition_by="part")
    for at, path in enumerate(sorted(tmp_path.rglob("*.parquet")) if are_renamed else []):
        path.rename(path.with_name(f"{at}.parquet"))
    with refused():
        train(dl.read_parquet(tmp_path), init_from=train(many))


def loading(cities, folder):
    (path := folder / uuid.uuid4().hex).write_bytes(pickle.dumps(cities))
    return lambda frame: pickle.loads(path.read_bytes()).transform(frame)


@pytest.mark.parametrize("stored", ["not", "in files", "in sorted files", "in the cluster"])
def test_a_vocabulary_that_a_function_loads_itself_must_keep_its_codes(tmp_path, written, stored):
    def night(cities):
        coded = rows().map_batches(loading(cities, tmp_path))
        if "files" in stored:
            return written(coded.sort("km") if "sorted" in stored else coded)
        return coded if stored == "not" else coded.materialize()

    run = train(night(FIRST))
    train(night(extended(FIRST, "Pisa")), init_from=run)
    for other in night(REFITTED), REFITTED.transform(rows()):
        with refused():
            train(other, init_from=run)


def test_a_vocabulary_that_turns_up_after_training_began_is_refused():
    uses = codes.Uses(lambda state: False)
    uses.watch(partial(codes.refuse_new, codes.codes_of(FIRST.transform(rows()).plan)))
    assert uses.add("resumed", FIRST.state_dict()["json"])
    with pytest.raises(dl.PlanError, match="after training had begun"):
        uses.add("new", REFITTED.state_dict()["json"])


def test_the_codes_of_a_frame_are_compared_too(connected):
    def night(cities, extends=None, **options):
        frame = pl.DataFrame({"city": cities})
        vocabulary = dl.Vocabulary.fit(dl.from_polars(frame), "city", extends=extends)
        rows = dl.from_polars(vocabulary.transform(frame).with_columns(minutes=1))
        dl.train(lambda gang: gang.track(w=np.zeros(9)), rows, workers=1, name="coded frame", **options)
        return vocabulary

    first = night(["Oslo", "Oslo", "Bergen"])
    with pytest.raises(dl.ResumeError, match="codes"):
        night(["Oslo", "Bergen", "Bergen"], init_from="coded frame")
    night(["Oslo", "Bergen", "Bergen", "Molde"], first, init_from="coded frame")
