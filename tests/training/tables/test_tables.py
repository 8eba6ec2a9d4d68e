"""What tables compute, and what they refuse."""

import sys
from functools import partial

import cloudpickle
import numpy as np
import polars as pl
import pytest

import drumline as dl
from drumline.protocol.sum_tree import additions_in, sum_tree
from drumline.training.collectives.mesh.cells import Cells
from drumline.training.tables.layout import STRIPES, Layout
from tests.training.tables import reference
from tests.training.tables.reference import WholeTable, first_values, over_ranks

for module in reference, sys.modules[__name__]:
    cloudpickle.register_pickle_by_value(module)

SHAPES = {"sgd": (5, 3), "adagrad": (9001, 6), "adam": (300, 8)}
RULES = {"sgd": dl.RowSGD(0.01), "adagrad": dl.RowAdagrad(0.1), "adam": dl.RowAdam(0.05)}
SGD = dl.RowSGD(1.0)


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory):
    from tests.conftest import _cluster_maker

    with _cluster_maker(tmp_path_factory) as make:
        yield make(nodes=3, slots=6)


def trips(count):
    number = pl.col("id")
    ids = {name: pl.concat_arr(number * number % rows, number % 3) for name, (rows, _) in SHAPES.items()}
    return dl.range(count).with_columns(**ids)


def gradient_of(vectors, batch):
    return vectors * vectors - (batch["id"] % 7 / 9).astype("f4")[:, None, None]


def fit_three(gang):
    tables = [
        gang.table(
            name, rows, width, ids=name, optimiser=RULES[name], init=partial(first_values, width=width)
        )
        for name, (rows, width) in SHAPES.items()
    ]
    steps = []
    for epoch in gang.epochs(2):
        for batch in epoch.batches(4):
            calls = gang._group.calls
            for table in tables:
                table.update(gradient_of(table.lookup(batch), batch), mean_over=len(batch["id"]))
            dense = gang.all_reduce(np.arange(200, dtype="f4") / (1 + batch["id"].sum().item()))
            steps.append((batch, dense, calls))
    return steps


@pytest.mark.parametrize("workers", [1, 3, 7, 17])
def test_the_bits_are_those_of_one_process_and_a_step_is_one_call(connected, workers):
    result = dl.train(
        fit_three, trips(workers * 20 + 1), workers=workers, name=f"three{workers}", checkpoint_every=5
    )
    wholes = {name: WholeTable(*shape, RULES[name]) for name, shape in SHAPES.items()}
    for step in zip(*result.values, strict=True):
        batches = [batch for batch, *_ in step]
        for name, whole in wholes.items():
            ids = [batch[name] for batch in batches]
            gradients = [gradient_of(whole.values[batch[name]], batch) for batch in batches]
            whole.update(ids, gradients, sum(map(len, ids)))
        dense = over_ranks([np.arange(200, dtype="f4") / (1 + batch["id"].sum().item()) for batch in batches])
        assert all(got.tobytes() == dense.tobytes() for _, got, _ in step)
    for name, table in dl.load_checkpoint(f"three{workers}").tables.items():
        assert table.to_numpy().tobytes() == wholes[name].values.tobytes(), name
    assert min(np.diff([calls for *_, calls in result.values[0]])) == 1


def test_first_values_go_by_the_seed_the_name_and_the_id_alone(connected):
    def fit(gang, rows):
        tables = [gang.table(name, rows, 4, optimiser=None, init=0.5) for name in "ab"]
        return np.stack([table.lookup(np.arange(5000)) for table in tables])

    one, more, seeded = (
        dl.train(partial(fit, rows=rows), workers=workers, seed=seed).values[0]
        for rows, workers, seed in [(5000, 1, 0), (20_000, 3, 0), (5000, 1, 1)]
    )
    assert (one == more).all() and (one != seeded).mean() > 0.99 and (one[0] != one[1]).mean() > 0.99
    assert len(np.unique(one[0], axis=0)) == 5000 and 0.49 < -one.min() <= 0.5 and 0.49 < one.max() < 0.5


@pytest.mark.parametrize(("pool", "options"), [("sum", {}), ("mean", {"lists": "offsets"})])
def test_lists_of_any_lengths_are_pooled(connected, pool, options):
    def fit(gang):
        table = gang.table("links", 50, 2, ids="links", optimiser=SGD, init=partial(first_values, width=2))
        for epoch in gang.epochs(1):
            for batch in epoch.batches(100, **options):
                table.update(np.ones_like(found := table.lookup(batch, pool)))
        return dict(zip(batch["id"].tolist(), found, strict=True))

    lists = [[1, 2, 2, 7], [], None, [49], [7, 1]]
    frame = pl.DataFrame({"id": range(5), "links": lists})
    first, second = dl.train(fit, dl.from_polars(frame), workers=2, name=pool).values
    before, saved = first_values(np.arange(50), 2), dl.load_checkpoint(pool).tables["links"]
    shares = np.array([np.bincount(np.array(each or [], int), minlength=50) for each in lists])
    shares = shares / np.maximum(shares.sum(1, keepdims=True), 1) if pool == "mean" else shares
    after = before - shares.sum(0)[:, None]
    np.testing.assert_allclose([(first | second)[at] for at in range(5)], shares @ before, atol=1e-6)
    np.testing.assert_allclose(saved.to_numpy(), after, atol=1e-6)
    np.testing.assert_allclose(saved.lookup(frame["links"], pool), shares @ after, atol=1e-5)


def test_every_lookup_sees_every_earlier_update(connected):
    def fit(gang):
        table = gang.table("counts", 40, 1, ids=["id", "other"], optimiser=SGD, init=0)
        counts = np.zeros((40, 1), "f4")
        for epoch in gang.epochs(2):
            for batch in epoch.batches(3):
                for column in "id", "other", "id":
                    ids = batch[column][::-1]
                    assert (table.lookup(ids) == counts[ids]).all()
                    for _ in range(2):
                        table.update(-np.ones((len(ids), 1)), ids)
                    np.add.at(counts, np.concatenate(gang.all_gather(ids)), 2)
                for held_out in gang.validation(7) if gang.step % 3 == 0 else ():
                    assert (table.lookup(held_out["id"]) == counts[held_out["id"]]).all()
                if gang.step == 2:
                    break
        return (table.fetch(np.arange(40)) == counts).all() and counts.sum()

    rows = dl.range(31).with_columns(other=pl.col("id") % 4)
    assert min(dl.train(fit, rows, validation=dl.range(40), workers=2).values) > 100


def test_long_messages_cross_in_both_directions(connected):
    def fit(gang):
        table = gang.table("wide", 100_000, 32, optimiser=SGD, init=0)
        table.update(table.lookup(ids := np.arange(100_000)) - (ids % 5)[:, None])
        return (table.lookup(ids) == (gang.size * (ids % 5))[:, None]).all()

    assert all(dl.train(fit, workers=4).values)


def misuse(gang, in_step):
    table = gang.table("stops", 10, 2, ids="stop", optimiser=SGD)
    for epoch in gang.epochs(1):
        for batch in epoch.batches(2):
            in_step(gang, table, batch)
            gang.barrier()


@pytest.mark.parametrize(
    ("stop", "in_step", "message"),
    [
        (pl.col("id"), lambda _, table, batch: table.lookup(batch), "'stops'.* column 'stop'.* the id 10"),
        (-(pl.col("id") % 2), lambda _, table, batch: table.lookup(batch), "got the id -1"),
        (pl.col("id") / 2, lambda _, table, batch: table.lookup(batch), "whole numbers with no nulls"),
        (1, lambda _, table, batch: table.lookup(batch["stop"] + 1), "only those are sent ahead"),
        (1, lambda _, table, batch: table.update(table.lookup(batch) + table.lookup(batch)), "which ids"),
        (1, lambda _, table, batch: table.update(table.lookup(batch)[:, 0]), "needs gradients of shape"),
        (1, lambda gang, *_: gang.table("late", 1, 1, optimiser=SGD), "above the loop"),
        (1, lambda gang, table, _: gang.all_gather(table), "lives in the gang"),
        (1, lambda gang, table, _: gang.rank and table.fetch([1]), "rank 1 used a table .* rank 0 did not"),
        (
            1,
            lambda gang, table, b: (setattr(table, "rate", gang.rank), table.update(table.lookup(b))),
            "rates",
        ),
    ],
)
def test_a_mistake_is_named(connected, stop, in_step, message):
    with pytest.raises(dl.Error, match=message):
        dl.train(partial(misuse, in_step=in_step), dl.range(11).with_columns(stop=stop), workers=2)


@pytest.mark.parametrize("workers", [1, 9])
def test_all_to_all_gives_each_rank_what_was_meant_for_it(connected, workers):
    def fit(gang):
        got = gang.all_to_all([(gang.rank, np.full(to * gang.rank * 5000, to)) for to in range(gang.size)])
        return [(sender, len(array), set(array.tolist())) for sender, array in got]

    for rank, got in enumerate(dl.train(fit, workers=workers).values):
        assert got == [
            (each, rank * each * 5000, {rank} if rank * each else set()) for each in range(workers)
        ]


@pytest.mark.parametrize("seed", range(30))
def test_cells_add_in_the_gangs_order_on_any_placement(seed):
    rng = np.random.default_rng(seed)
    nodes = [str(node) for node in rng.integers(0, 5, 12).repeat(rng.integers(1, 12, 12))]
    cells = Cells(nodes)
    pairs = [(cells.ranks[a][0], cells.ranks[b][0]) for a, b in cells.additions_between()]
    for cell, ranks in enumerate(cells.ranks):
        pairs += [(ranks[a], ranks[b]) for a, b in cells.additions_inside(cell)]
        assert len({nodes[rank] for rank in ranks}) == 1
        assert {cells.carrier(cell, other) for other in range(len(cells.ranks))} == set(ranks)
    assert sorted(pairs) == sorted(additions_in(sum_tree(len(nodes))))


@pytest.mark.parametrize("stride", [1, 2, 1000, STRIPES])
def test_ids_in_a_pattern_are_spread_over_the_ranks(stride):
    layout = Layout(3000 * stride)
    bounds = [layout.owned_by(rank, 7).start for rank in range(8)]
    assert np.histogram(layout.keys_of(np.arange(3000) * stride), bounds)[0].max() < 1.1 * 3000 / 7
