"""`init_from` keeps this run's encoders, and gives weights only to the codes that they were trained for."""

from contextlib import nullcontext
from types import SimpleNamespace

import numpy as np
import polars as pl
import pytest

import drumline as dl
from drumline.training.checkpoints.packing import pack
from drumline.training.member.state.warm_start import initial_states
from drumline.training.messages import InitialState
from tests.training.programs import crash_once_saved

MINUTES = {"A": 10.0, "B": 50.0, "C": 30.0}
OLD, NEW = dl.Vocabulary({"stop": ["A", "B"]}), dl.Vocabulary({"stop": ["A", "B", "C"]})


def night(stops, km, epochs, earlier=None, init_from=None):
    rows = dl.from_polars(pl.DataFrame({"stop": list(stops), "y": [MINUTES[s] for s in stops], "km": km}))
    vocabulary, scaler = dl.Vocabulary.fit(rows, "stop", extends=earlier), dl.Scaler.fit(rows, "km")

    def fit(gang):
        table = np.full(vocabulary.sizes["stop"], -1.0)
        gang.track(table=table, vocabulary=vocabulary, scaler=scaler)
        for epoch in gang.epochs(epochs):
            for batch in epoch.batches(10):
                table[batch["stop"]] = batch["y"]

    dl.train(fit, vocabulary.transform(scaler.transform(rows)), workers=1, name="stops", init_from=init_from)
    return dl.load_checkpoint("stops").state


def test_a_night_keeps_its_own_encoders_and_the_weights_of_earlier_codes(connected):
    first = night("AAB", km=1.0, epochs=1)
    with pytest.raises(dl.ResumeError, match=r"codes that 'stop' had in run .*extends="):
        night("ABB", km=2.0, epochs=1, init_from="stops")
    earlier = dl.Vocabulary.from_state_dict(first["vocabulary"])
    second = night("CCB", km=2.0, epochs=1, earlier=earlier, init_from="stops")
    assert dl.Vocabulary.from_state_dict(second["vocabulary"]).values == {"stop": ["A", "B", "C"]}
    assert dl.Scaler.from_state_dict(second["scaler"]).mean == {"km": 2.0}
    assert second["table"].tolist() == [-1, 10, 50, 30]


def started(before, now):
    blobs = {}
    states = {name: obj.state_dict() if hasattr(obj, "state_dict") else obj for name, obj in before.items()}
    tracked = {name: pack(state, name, blobs) for name, state in states.items()}
    anchors = pack({}, "anchors", blobs)
    initial = InitialState("r1", tracked, anchors, {digest: bytes(blob) for digest, blob in blobs.items()})
    return initial_states(now, now, initial)


def test_encoders_and_tables_are_found_inside_containers():
    def state(vocabulary, mean, fill):
        size, scaler = vocabulary.sizes["stop"], dl.Scaler({"km": {"mean": mean, "std": 1}})
        tables = SimpleNamespace(pair=(np.full((2, size), fill), np.full(3, fill)))
        return {"all": {"coders": [vocabulary, scaler.state_dict()], "tables": tables, "loss": fill}}

    loaded = started(state(OLD, 1, fill=7), state(NEW, 2, fill=0))["all"]
    assert loaded["coders"][0].values == NEW.values
    assert dl.Scaler.from_state_dict(loaded["coders"][1]).mean == {"km": 2}
    assert [each.tolist() for each in loaded["tables"].pair] == [[[7, 7, 7, 0]] * 2, [7, 7, 7]]
    assert loaded["loss"] == 7


def test_objects_that_refer_to_each_other_are_visited_once():
    def state(vocabulary, fill):
        table, nodes = np.full(vocabulary.sizes["stop"], fill), [[] for _ in range(30)]
        for node in nodes:
            node += nodes
        return {"v": vocabulary, "all": {"in": table, "out": table, "nodes": nodes}}

    loaded = started(state(OLD, 7), state(NEW, 0))["all"]
    assert loaded["in"] is loaded["out"]
    assert loaded["in"].tolist() == [7, 7, 7, 0]


@pytest.mark.parametrize("columns", [{"stop": ["B", "A"]}, {"stop": ["A"]}, {"halt": ["A", "B"]}])
def test_changed_codes_are_refused(columns):
    with pytest.raises(dl.ResumeError, match="vocabulary in tracked 'state' does not keep the codes"):
        started({"state": [OLD]}, {"state": [dl.Vocabulary(columns)]})


def test_an_array_does_not_grow_to_another_size_than_its_vocabulary():
    assert started({"v": OLD, "w": np.ones(3)}, {"v": NEW, "w": np.zeros(5)})["w"].shape == (3,)


@pytest.mark.parametrize("is_nested", [False, True])
@pytest.mark.parametrize("kind", ["SGD", "AdamW", "Adagrad", "RMSprop", "Adafactor", "SparseAdam", "Rprop"])
def test_a_grown_table_trains_as_if_it_had_always_had_the_new_codes(kind, is_nested):
    torch = pytest.importorskip("torch")
    options = {"SGD": {"momentum": 0.9}, "AdamW": {"weight_decay": 0}}.get(kind, {})
    options = {"initial_accumulator_value": 0.5} if kind == "Adagrad" else options

    def made(size):
        rows = torch.arange(size * 3.0).reshape(size, 3)
        table = torch.nn.Embedding.from_pretrained(rows, freeze=False, sparse=kind == "SparseAdam")
        return {"table": table, "optimiser": getattr(torch.optim, kind)(table.parameters(), 0.1, **options)}

    def step(objects, codes):
        objects["optimiser"].zero_grad()
        objects["table"](torch.tensor(codes)).square().sum().backward()
        objects["optimiser"].step()

    before, now, always = made(3), made(4), made(4)
    for objects in before, always:
        step(objects, [1, 2])
    if is_nested:
        loaded = started({"v": OLD, "all": before}, {"v": NEW, "all": now})["all"]
        loaded = {name: obj.state_dict() for name, obj in loaded.items()}
    else:
        loaded = started({"v": OLD, **before}, {"v": NEW, **now})
    for name, obj in now.items():
        obj.load_state_dict(loaded[name])
    assert torch.equal(now["table"].weight[:3], before["table"].weight)
    for objects in now, always:
        step(objects, [1, 3])
    if kind != "Adafactor":  # Its steps depend on means over the whole table.
        assert torch.equal(now["table"].weight, always["table"].weight)


@pytest.mark.parametrize(
    ("cities", "size", "is_refused"),
    [("RRO", 3, True), ("OOR", 3, False), ("OOORRP", 3, False), ("RRO", 100, True)],
)
def test_an_untracked_vocabulary_must_keep_the_codes_of_a_table(connected, cities, size, is_refused):
    def night(cities, **options):
        rows = dl.from_polars(pl.DataFrame({"city": list(cities)}))
        coded = dl.Vocabulary.fit(rows, "city").transform(rows)
        dl.train(lambda gang: gang.track(table=np.zeros(size)), coded, workers=1, **options)

    night("OOR", name="cities")
    with pytest.raises(dl.ResumeError, match="codes that 'city' had") if is_refused else nullcontext():
        night(cities, init_from="cities")


def test_an_array_of_figures_is_not_replaced_unless_it_is_blank(connected):
    def night(means, **options):
        def fit(gang):
            gang.track(means=means, weights=(weights := means + 1))
            for _ in gang.epochs(1):
                weights += 1
            return means.tolist(), weights.tolist()

        return dl.train(fit, workers=1, **options).values[0]

    night(np.array([1.0, 2.0]), name="means")
    assert (
        night(np.zeros(2), init_from="means")
        == night(np.array([1.0, 2.0]), init_from="means")
        == ([1, 2], [4, 5])
    )
    with pytest.raises(dl.ResumeError, match="replace the tracked means"):
        night(np.array([5.0, 6.0]), init_from="means")


@pytest.mark.parametrize("tracked", ["never", "with it", "later", "wrapped", "keeper"])
def test_an_optimiser_takes_the_last_rate_only_along_with_its_scheduler(connected, tracked):
    torch = pytest.importorskip("torch")

    def fit(gang):
        optimiser = torch.optim.SGD([torch.zeros(1, requires_grad=True)], lr=1.0)
        scheduler, rates = torch.optim.lr_scheduler.ExponentialLR(optimiser, 0.5), []
        gang.track(optimiser=optimiser, **{"scheduler": scheduler} if tracked == "with it" else {})
        if tracked == "wrapped":
            gang.track(
                wrapper=SimpleNamespace(
                    state_dict=scheduler.state_dict, load_state_dict=scheduler.load_state_dict
                )
            )
        if tracked == "keeper":
            gang.track(best=SimpleNamespace(optimizer=optimiser, state_dict=dict, load_state_dict=len))
        if tracked == "later":
            gang.track(scheduler=scheduler)
        for _ in gang.epochs(2):
            rates.append(optimiser.param_groups[0]["lr"])
            optimiser.step()
            scheduler.step()
        return rates

    dl.train(fit, workers=1, name=tracked)
    assert dl.train(fit, workers=1, init_from=tracked).values[0] == (
        [1, 0.5] if tracked in ("never", "keeper") else [0.25, 0.125]
    )


def test_other_codes_in_materialized_rows_are_noticed(connected):
    def night(cities, **options):
        rows = dl.from_polars(pl.DataFrame({"city": list(cities)}))
        coded = dl.Vocabulary.fit(rows, "city").transform(rows).materialize().limit(9).materialize()
        dl.train(lambda gang: gang.track(table=np.zeros(3)), coded, workers=1, **options)

    night("OOR", name="stored cities")
    night("OOOR", init_from="stored cities")
    with pytest.raises(dl.ResumeError, match="keep the codes that 'city' had"):
        night("RRO", init_from="stored cities")


def shards(gang, how="track_per_rank"):
    getattr(gang, how)(shard=(shard := np.zeros(5000)))
    for epoch in gang.epochs(1):
        for _ in epoch.batches(10):
            crash_once_saved(gang, "next shards", 4) if shard[0] > 10 * (1 + gang.rank) else None
            shard += 1 + gang.rank
    return shard[0]


def test_each_rank_starts_from_its_own_state_or_other_workers_are_refused(connected):
    assert dl.train(shards, dl.range(200), workers=2, name="shards").values == [10, 20]
    options = {"init_from": "shards", "checkpoint_every": 4}
    result = dl.train(shards, dl.range(200), workers=2, name="next shards", **options)
    assert (result.values, result.generations) == ([20, 40], 2)
    for how in "track_per_rank", "track":
        with pytest.raises(dl.ResumeError, match=r"each of the 2 ranks of run \w+ had its own shard"):
            dl.train(lambda gang, how=how: shards(gang, how), dl.range(200), workers=3, **options)


@pytest.mark.parametrize(
    ("cities", "tracks", "is_refused"),
    [("RRO", False, True), ("OOOR", False, False), ("OOORRP", False, True), ("OOORRP", True, False)],
)
def test_other_codes_in_rows_that_were_written_first_are_noticed(
    connected, tmp_path, cities, tracks, is_refused
):
    def night(cities, **options):
        rows = dl.from_polars(pl.DataFrame({"city": list(cities)}))
        (vocabulary := dl.Vocabulary.fit(rows, "city")).transform(rows).write_parquet(tmp_path / cities)
        state = {"vocabulary": vocabulary} if tracks else {}
        coded = dl.read_parquet(tmp_path / cities)
        dl.train(lambda gang: gang.track(table=np.zeros(9), **state), coded, workers=1, **options)

    night("OOR", name="written cities")
    with pytest.raises(dl.ResumeError, match="codes that 'city' had") if is_refused else nullcontext():
        night(cities, init_from="written cities")


def test_a_constant_that_grew_is_refused_if_its_earlier_entries_differ(connected):
    def night(stops, weights, **options):
        def fit(gang):
            gang.track(stops=stops, weights=(held := np.array(weights)))
            for _ in gang.epochs(1):
                pass
            return held.tolist()

        return dl.train(fit, workers=1, **options).values[0]

    night(OLD, [1, 2, 3], name="classes")
    assert night(NEW, [1, 2, 3, 4], init_from="classes") == [1, 2, 3, 4]
    with pytest.raises(dl.ResumeError, match="would replace the tracked weights"):
        night(NEW, [10, 20, 30, 40], init_from="classes")
