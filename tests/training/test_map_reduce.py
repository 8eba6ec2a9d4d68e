"""`gang.map_reduce`, on one host and through relays."""

import random
import re
import time
from functools import lru_cache, partial
from types import SimpleNamespace

import numpy as np
import polars as pl
import pytest

import drumline as dl
from drumline.training.collectives.pieces import cut
from drumline.training.driver import generation
from tests.training.collectives.gangs import added_in_order
from tests.training.programs import crash_once_saved

ROWS, BATCH, PIECE = 3_001, 100, 30


@pytest.fixture(params=["direct", "relays"])
def route(request, connected, monkeypatch):
    monkeypatch.setattr(generation, "spans_machines", lambda _: request.param == "relays")


def rows(count=ROWS):
    x = (pl.col("id") % 97 / 97).cast(pl.Float32)
    return dl.range(count).with_columns(x=x, y=3 * x, text=pl.col("id").cast(pl.String))


def sums_of(weight, piece):
    assert piece["text"].tolist() == list(map(str, piece["id"].tolist()))
    error = weight * piece["x"] - piece["y"]
    return np.array([error @ piece["x"], len(error), np.sin(piece["id"]).sum()], np.float32)


def by_hand(gang, fn, batch):
    count, length = cut(len(batch["id"]), PIECE)
    pieces = [
        {name: each[n * length :][:length].copy() for name, each in batch.items()} for n in range(count)
    ]
    total, *others = map(fn, pieces)
    return added_in_order(gang.all_gather(sum(others, total)))


def test_it_adds_fixed_pieces_in_a_fixed_order(route):
    def fit(gang):
        weight, seen = np.zeros(1, np.float32), 0
        fn = partial(sums_of, weight)
        for epoch in gang.epochs(2):
            for batch in epoch.batches(BATCH):
                time.sleep(random.random() ** 4 * 0.02)
                sums = gang.map_reduce(fn, batch, PIECE)
                if gang.step % 3 == 0:
                    assert sums.tobytes() == by_hand(gang, fn, batch).tobytes()
                    assert sums.tobytes() == gang.map_reduce(fn, batch, PIECE).tobytes()
                weight -= sums[0] / sums[1]
                seen += sums[1]
            held = sum(gang.map_reduce(fn, batch)[1] for batch in gang.validation(1))
        return round(float(weight[0])), seen, held

    assert dl.train(fit, rows(), validation=rows(7), workers=5).values == [(3, 2 * ROWS, 7)] * 5


def noisy(name=None, late=None):
    """Draws from the global generators inside the pieces and outside them."""

    def fit(gang):
        weight, draws = np.zeros(2), []
        gang.track(weight=weight)

        def fn(piece):
            return (
                np.array([np.random.normal(size=len(piece["x"])) @ piece["x"], random.random()])
                + weight / 100
            )

        for epoch in gang.epochs(2):
            weight += gang.map_reduce(fn, {"x": np.ones(70 + gang.rank)}, PIECE)
            for batch in epoch.batches(BATCH):
                if name:
                    crash_once_saved(gang, name, 10, at=12)
                time.sleep(0.02 * (gang.rank == late))
                weight += (sums := gang.map_reduce(fn, batch, PIECE))
                draws.append((sums[1], random.random(), np.random.random()))
        return weight.tobytes(), draws

    return fit


@pytest.fixture(scope="module")
def clean(connected):
    return dl.train(noisy(), rows(), workers=4).values


def test_pieces_have_seeds_of_their_own_and_leave_the_members_streams_alone(clean):
    def without(gang):
        return [(random.random(), np.random.random()) for _ in range(16)]

    assert [[each[1:] for each in draws] for _, draws in clean] == dl.train(without, workers=4).values
    assert len({each[0] for each in clean[0][1]}) == 16


def test_the_bits_depend_neither_on_who_computes_nor_on_a_restart(route, clean, request):
    result = dl.train(
        noisy(name := request.node.name, late=1), rows(), workers=4, name=name, checkpoint_every=5
    )
    assert (result.generations, result.values) == (2, clean)


def test_a_node_computes_a_late_members_pieces_and_the_gang_gets_the_sum(connected, monkeypatch, tmp_path):
    monkeypatch.setattr(generation, "spans_machines", lambda _: True)

    def fit(gang):
        is_late = False
        for epoch in gang.epochs(1):
            for batch in epoch.batches(10):
                done, pieces = tmp_path / str(gang.step), gang._parts.pieces
                # Its rows are shelved as it takes the batch, and its neighbour waits for that.
                shelved = gang.step == 20 and gang.all_gather(pieces.expects_batch)
                while shelved and gang.rank == gang._group.team[1] and not done.exists():
                    is_late = True
                    time.sleep(0.01)
                assert gang.map_reduce(lambda piece: np.array([len(piece["id"])]), batch, 5) == 60
                done.touch()
        return is_late

    assert sum(dl.train(fit, dl.range(1800), workers=6, step_timeout=20, max_restarts=0).values) >= 1


def test_a_new_dict_on_one_rank_is_refused_while_others_compute_its_shelved_batch(route):
    def fit(gang):
        for epoch in gang.epochs(1):
            for batch in epoch.batches(10):
                gang.barrier()  # Every batch has been shelved.
                given = dict(batch) if (gang.step, gang.rank) == (5, 1) else batch
                gang.map_reduce(lambda piece: np.array([len(piece["id"])]), given, 2)

    with pytest.raises(dl.GangFailedError, match="all a dict of their own"):
        dl.train(fit, dl.range(600), workers=6, max_restarts=0)


class Model:
    def __init__(self):
        self.sums, self.seen, self.worst, self.loss = np.zeros(2), 0, 0.0, 0.0
        self.rng = np.random.default_rng(0)

    def backward(self, piece):
        self.sums[:] = piece["x"].sum(), len(piece["x"])
        self.loss = float(self.sums[0])
        return self.sums


def counts(gang, model, batch):
    def fn(piece):
        model.seen += 1
        return model.backward(piece)

    return fn


def keeps_worst(gang, model, batch):
    def fn(piece):
        model.worst = max(model.worst, float(piece["x"].sum()))
        return model.backward(piece)

    return fn


def uses_rank(gang, model, batch):
    scale = gang.rank
    return lambda piece: model.backward(piece) * scale


def uses_own_length(gang, model, batch):
    length = len(batch["x"])
    return lambda piece: model.backward(piece) / length


def changes_batch(gang, model, batch):
    batch["x"] *= 2
    return model.backward


@pytest.mark.parametrize(
    ("make", "words"),
    [
        (counts, r"changes fn\.model\S*\.seen"),
        (keeps_worst, r"(changes|among:) .*model\S*\.worst"),
        (lambda gang, model, batch: lambda piece: model.rng.random(2), r"changes fn\.model\S*\.rng"),
        (uses_rank, r"differs between ranks 0 and 1, among: fn\.scale"),
        (
            lambda gang, model, batch: lambda piece: model.backward(batch),
            r"differs between ranks .*fn\.batch",
        ),
        (uses_own_length, "such as the length of a rank's own batch"),
        (lambda gang, model, batch: lambda piece: np.array([time.time()]), "two results for the same rows"),
        (lambda gang, model, batch: lambda piece: np.array([gang.rank]), "may not read gang.rank"),
        (
            lambda gang, model, batch: lambda piece: np.array([gang.batch_rows]),
            "may not read gang.batch_rows",
        ),
        (
            lambda gang, model, batch: lambda piece: gang.all_reduce(np.ones(1)),
            "may not make a collective call",
        ),
        (lambda gang, model, batch: lambda piece: (np.ones(1), "x"), "one array of float32"),
        (lambda gang, model, batch: lambda piece: np.ones(2**21), "limit is 8 MiB"),
        (lambda gang, model, batch: lambda piece: np.ones(len(piece["x"])), "same shape|unmatched"),
        (changes_batch, "changed in place"),
    ],
)
def test_a_function_that_would_depend_on_timing_is_stopped_by_name(route, make, words):
    def fit(gang):
        model = Model()
        for epoch in gang.epochs(1):
            for batch in epoch.batches(BATCH):
                gang.map_reduce(make(gang, model, batch), batch, PIECE)

    with pytest.raises(dl.Error, match=words):
        dl.train(fit, rows(), workers=4)


@pytest.mark.parametrize(
    ("use", "words"),
    [
        (lambda gang, model, totals: totals.append(model.loss / 2), r"fit\.totals\S* came from .*\.loss"),
        (lambda gang, model, totals: totals.append(model.sums + 1), r"fit\.totals\S* came from .*\.sums"),
        (lambda gang, model, totals: gang.report(loss=model.loss), "the reported loss came from"),
        (lambda gang, model, totals: gang.track(sums=model.sums), "changes sums, which is tracked"),
    ],
)
def test_scratch_space_may_not_be_read_after_the_call(connected, use, words):
    def fit(gang):
        model, totals = Model(), []
        for epoch in gang.epochs(1):
            for batch in epoch.batches(BATCH):
                gang.map_reduce(model.backward, batch, PIECE)
                use(gang, model, totals)
        return totals

    with pytest.raises(dl.GangFailedError, match=words):
        dl.train(fit, rows(), workers=2)


def test_a_hung_piece_counts_as_a_stall(route):
    def fit(gang):
        for epoch in gang.epochs(1):
            for batch in epoch.batches(BATCH):
                gang.map_reduce(
                    lambda piece: np.array([time.sleep(999 * (2_000 in piece["id"])) or 0]), batch
                )

    with pytest.raises(dl.GangFailedError, match="step_timeout"):
        dl.train(fit, dl.range(ROWS), workers=2, step_timeout=1, max_restarts=0, shuffle=False)


def test_pytorch_gets_the_gradients_of_all_rows_and_repeats_its_dropout(route):
    torch = pytest.importorskip("torch")
    from drumline.torch import average_gradients, shared_backward

    def fit(gang, dropout, is_shared=True):
        layers = torch.nn.Linear(1, 8), torch.nn.Dropout(dropout), torch.nn.Linear(8, 1)
        model = torch.nn.ModuleDict({"used": torch.nn.Sequential(*layers), "unused": torch.nn.Linear(1, 1)})
        optimiser = torch.optim.SGD(model.parameters(), lr=0.05, weight_decay=0.01)
        gang.track(model=model)

        def loss(piece):
            predicted = model.used(torch.from_numpy(piece["x"])[:, None])[:, 0]
            return torch.nn.functional.mse_loss(predicted, torch.from_numpy(piece["y"]))

        for epoch in gang.epochs(2):
            for batch in epoch.batches(BATCH):
                time.sleep(random.SystemRandom().random() ** 4 * 0.02)
                if is_shared:
                    gang.report(loss=shared_backward(gang, model, loss, batch, PIECE))
                else:
                    optimiser.zero_grad()
                    loss(batch).backward()
                    average_gradients(gang, model)
                optimiser.step()
        return torch.nn.utils.parameters_to_vector(model.parameters()).detach().numpy()

    def weights(*arguments):
        return dl.train(lambda gang: fit(gang, *arguments), rows(), workers=4).values[0]

    np.testing.assert_allclose(plain := weights(0), weights(0, False), atol=1e-5)
    assert weights(0.5).tobytes() == weights(0.5).tobytes() != plain.tobytes()


@pytest.mark.parametrize(("mistake", "text"), [("unfrozen", "running_mean"), ("outside", "never be trained")])
def test_pytorch_refuses_late_batch_norm_and_a_head_outside_the_module(connected, mistake, text):
    torch = pytest.importorskip("torch")
    from drumline.torch import shared_backward

    def fit(gang):
        body = torch.nn.Sequential(torch.nn.Linear(1, 4), torch.nn.BatchNorm1d(4)).eval()
        whole = torch.nn.Sequential(body, torch.nn.Linear(4, 1))
        optimiser = torch.optim.SGD(whole.parameters(), lr=0.01)

        def loss(piece):
            return whole(torch.from_numpy(piece["x"])[:, None]).square().mean()

        for epoch in gang.epochs(1):
            for batch in epoch.batches(BATCH):
                shared_backward(gang, body if mistake == "outside" else whole, loss, batch)
                optimiser.step()
                body.train(mistake == "unfrozen" and gang.step >= 5)

    with pytest.raises(dl.GangFailedError, match=text):
        dl.train(fit, rows(), workers=2, max_restarts=0)


def test_tracked_weights_that_drift_apart_stop_the_run_and_timings_beside_them_do_not(connected):
    def fit(gang, slip_at):
        state = {"weight": np.zeros(1, np.float32), "seconds": np.zeros(1)}
        gang.track(state=state)
        for epoch in gang.epochs(2):
            for batch in epoch.batches(BATCH):
                sums = gang.map_reduce(lambda piece: sums_of(state["weight"], piece), batch)
                state["weight"] -= sums[0] / sums[1] / (2 if not gang.rank and gang.step >= slip_at else 1)
                state["seconds"] += gang.rank
            break  # So that no check of a last step finds it first.

    dl.train(partial(fit, slip_at=99), rows(), workers=2)
    with pytest.raises(dl.GangFailedError, match=r"reads .*state\.weight.*ranks 0 and 1"):
        dl.train(partial(fit, slip_at=6), rows(), workers=2)


LATER_DIFFERENCES = {
    "in place": "state.small[0] += rank",
    "bound anew": "state.small = state.small + rank",
    "for one step": "state.small[0] = 1 + rank * (step == 6)",
    "integers": "state.codes[0] += rank",
    "a mask": "state.mask[0] = not rank",
    "an entry": "state.rates['first'] += rank",
    "a tensor": "state.tensor += rank",
    "large": "state.large[-1] += rank",
    "never read": "state.timings += rank; state.rates['other'] += rank; state.counts += rank",
}


@pytest.mark.parametrize("change", LATER_DIFFERENCES.values(), ids=LATER_DIFFERENCES)
def test_what_the_function_reads_may_not_come_to_differ_between_two_checks(connected, change):
    torch = pytest.importorskip("torch") if "tensor" in change else None

    def fit(gang):
        state = SimpleNamespace(small=np.ones(2), large=np.ones(10**5), timings=np.zeros(2))
        state.codes, state.counts, state.mask = np.arange(1, 3), np.zeros(2, int), np.ones(2, bool)
        state.rates, state.tensor = {"first": 1.0, "other": 1.0}, torch.ones(2) if torch else np.ones(2)

        def sums(rows):
            factor = state.rates["first"] * state.large[-1] * len(rows["id"])
            return factor * state.small * state.codes * state.mask * np.asarray(state.tensor)

        for epoch in gang.epochs(2):
            for batch in epoch.batches(5):
                gang.map_reduce(sums, batch)
                if gang.step > 5:
                    exec(change, {"state": state, "rank": gang.rank, "step": gang.step})
            break  # So that no check of a last step finds it first.

    if "timings" in change:
        assert dl.train(fit, dl.range(120), workers=2).steps == 12
    else:
        name = re.match(r"state\.\w+", change)[0]
        with pytest.raises(dl.GangFailedError, match=rf"reads .*{name}.*differ between ranks 0 and 1"):
            dl.train(fit, dl.range(120), workers=2)


def test_a_torchscript_module_gives_the_bits_of_the_plain_one_on_a_batch_of_tensors(connected):
    torch = pytest.importorskip("torch")
    from drumline.torch import shared_backward

    def fit(gang, is_scripted):
        layers = torch.nn.Linear(1, 32), torch.nn.LayerNorm(32), torch.nn.Tanh(), torch.nn.Linear(32, 1)
        model = (
            torch.jit.script(torch.nn.Sequential(*layers)) if is_scripted else torch.nn.Sequential(*layers)
        )
        optimiser = torch.optim.SGD(model.parameters(), lr=0.01)

        def loss(piece):
            x, y = (piece[name] if is_scripted else torch.from_numpy(piece[name]) for name in "xy")
            return (model(x[:, None])[:, 0] - y).square().mean()

        for epoch in gang.epochs(1):
            for batch in epoch.batches(BATCH):
                tensors = {name: torch.from_numpy(batch[name]) for name in "xy"}
                shared_backward(gang, model, loss, batch | tensors if is_scripted else batch, PIECE)
                optimiser.step()
        return [each.tolist() for each in model.parameters()]

    scripted, plain = (dl.train(partial(fit, is_scripted=each), rows(), workers=4) for each in (True, False))
    assert scripted.values == plain.values


def test_a_column_that_needs_a_gradient_is_refused(connected):
    torch = pytest.importorskip("torch")
    with pytest.raises(dl.TaskError, match="need no gradient"):
        dl.train(lambda gang: gang.map_reduce(len, {"x": torch.ones(2, requires_grad=True)}), workers=1)


def test_a_vectorizer_may_note_the_address_of_its_stop_words(connected):
    pytest.importorskip("sklearn")

    def fit(gang):
        from sklearn.feature_extraction.text import HashingVectorizer
        from sklearn.pipeline import make_pipeline

        stop_words = [["10"] for _ in range(gang.size)][gang.rank]  # So that the addresses differ.
        words = make_pipeline(HashingVectorizer(n_features=8, stop_words=stop_words, alternate_sign=False))
        total = 0
        for epoch in gang.epochs(1):
            for batch in epoch.batches(BATCH):
                total += gang.map_reduce(lambda piece: words.transform(piece["text"]).sum(), batch, PIECE)
        return total

    assert dl.train(fit, rows(), workers=4).values == [ROWS - 11] * 4  # One digit is no word.


def with_helper(maxsize, kind):
    def fit(gang):
        weight, total = np.ones(1), 0

        @lru_cache(maxsize)
        def helper(text, base=10):
            extra = weight[0] if kind == "stale" else random.random() if kind == "drawn" else 0
            return np.array([int(text, base) + extra, 0])

        def fn(piece):
            if kind == "changed":
                kept = helper("0")
                kept[1] = max(kept[1], piece["id"].max())
            return sum(helper(text, base=10)[:1] for text in piece["text"])

        for epoch in gang.epochs(2):
            for batch in epoch.batches(BATCH):
                total += gang.map_reduce(fn, batch, PIECE)[0]
                weight += 1
        return total

    return fit


@pytest.mark.parametrize("maxsize", [None, 1000])
def test_a_cached_helper_must_be_pure(connected, maxsize):
    assert dl.train(with_helper(maxsize, "pure"), rows(), workers=4).values == [2 * sum(range(ROWS))] * 4
    for kind in "stale", "drawn", "changed":
        with pytest.raises(dl.GangFailedError, match=r"(cache of|changes) fn\.helper"):
            dl.train(with_helper(maxsize, kind), rows(), workers=4)
