"""Sparse gradients get a dense sum's bits, for no more bytes, however their rows are sent."""

import importlib.util
from functools import partial

import numpy as np
import pytest

import drumline as dl
from drumline.training import api
from drumline.training.collectives.group import Peer
from tests.training.programs import crash_once_saved

# Not imported here: every test process collects this file, and its gangs would all wait for PyTorch.
pytestmark = pytest.mark.skipif(not importlib.util.find_spec("torch"), reason="needs PyTorch")

ROWS, WIDTH = 40_000, 16
# How many stops a rank touches in each step: they are listed, outgrow the list, are counted, and go whole.
TOUCHED = [5, 5, 5, 60, 3000, 3000, 30_000, 30_000, 5, 5, 0, 5]


def make_step(gang, way, is_sparse):
    import torch

    from drumline.torch import average_gradients, weigh_by_rows

    class Model(torch.nn.Module):
        def __init__(self):
            super().__init__()
            self.stops = torch.nn.Embedding(ROWS, WIDTH, sparse=is_sparse)
            self.routes = torch.nn.Embedding(50, WIDTH, sparse=is_sparse)
            self.bias = torch.nn.Parameter(torch.zeros(1))

        def forward(self, stops, routes, slopes):
            return (self.stops(stops) * slopes).sum() + self.routes(routes).sin().sum() + self.bias.sum()

    torch.manual_seed(0)
    model = Model()
    wrapped = model if way == "average_gradients" else torch.nn.parallel.DistributedDataParallel(model)
    if way == "weigh_by_rows":
        wrapped.register_comm_hook(gang, weigh_by_rows)

    def step():
        """Returns the stops that this rank touched. The first two have gradients of zero, of either sign."""
        rng = np.random.default_rng([gang.rank, gang.step])
        stops, routes = rng.permutation(ROWS)[: TOUCHED[gang.step]], rng.permutation(50)[:9]
        slopes = rng.standard_normal((len(stops), WIDTH), np.float32)
        slopes[:1], slopes[1:2] = 0.0, -0.0
        model.zero_grad()
        wrapped(*map(torch.from_numpy, (stops, routes, slopes))).backward()
        if way == "average_gradients":
            average_gradients(gang, model)
        return stops

    return model, step


def count_bytes(gang):
    """Returns a list that gains the bytes of each exchange."""
    sizes, exchange = [], gang._group.exchange

    class Counted:
        def reduce(self, stamp, flags, combiner, source, *others):
            sizes.append(source.nbytes)
            return exchange.reduce(stamp, flags, combiner, source, *others)

        def __getattr__(self, name):
            return getattr(exchange, name)

    gang._group.exchange = Counted()
    return sizes


def compare_with_dense(gang, way):
    import torch

    from drumline.torch import init_process_group

    init_process_group(gang)
    (sparse, sparse_step), (dense, dense_step) = (make_step(gang, way, each) for each in (True, False))
    sizes, by_step = count_bytes(gang), []
    for epoch in gang.epochs(len(TOUCHED)):
        for _ in epoch.batches(8):
            sizes.clear()
            stops = sparse_step()
            by_step.append(list(sizes))
            dense_step()
            union = np.unique(np.concatenate(gang.all_gather(stops)))
            assert sparse.stops.weight.grad.coalesce().indices()[0].tolist() == union.tolist()
            for ours, expected in zip(sparse.parameters(), dense.parameters(), strict=True):
                if way == "DDP":  # Without sparse gradients, it divides before it adds.
                    torch.testing.assert_close(ours.grad.to_dense(), expected.grad)
                else:
                    assert torch.equal(ours.grad.to_dense(), expected.grad)
    return by_step


class FarMember(api.Member):
    def introduce(self):
        peer, pid = super().introduce()
        return Peer(peer.address, peer.node, host=peer.node), pid


@pytest.mark.parametrize(
    ("way", "has_relays"),
    [("average_gradients", False), ("average_gradients", True), ("DDP", False), ("weigh_by_rows", True)],
)
def test_only_touched_rows_are_sent_until_the_whole_table_is_cheaper(connected, monkeypatch, way, has_relays):
    if has_relays:
        monkeypatch.setattr(api, "Member", FarMember)
    by_step = dl.train(partial(compare_with_dense, way=way), dl.range(10), workers=3).values[0]
    dense = (ROWS + 50) * WIDTH * 4
    assert [len(sizes) for sizes in by_step[2:]] == [2, 3, 3, 2, 2, 1, 1, 3, 2, 2]
    assert sum(by_step[2]) < dense / 100 and sum(by_step[5]) < dense / 4
    digest = 32 * 4  # Of the losses' divisors.
    assert dense < sum(by_step[7]) - digest < dense + 100


def train_sparsely(gang, way, name=None):
    import torch

    from drumline.torch import init_process_group

    init_process_group(gang)
    (model, step), calls = make_step(gang, way, True), []
    optimiser = torch.optim.SGD(model.parameters(), lr=0.1)
    for epoch in gang.epochs(1):
        for _ in epoch.batches(2):
            if name:
                crash_once_saved(gang, name, 7, at=9)
            before = gang._group.calls
            step()
            optimiser.step()
            calls.append(gang._group.calls - before)
    return calls, [each.detach().numpy().tobytes() for each in model.parameters()]


def test_a_restart_makes_the_same_calls_and_gives_the_same_bits(connected):
    fit, rows = partial(train_sparsely, way="average_gradients"), dl.range(70)
    clean = dl.train(fit, rows, workers=3)
    crashed = dl.train(partial(fit, name="sparse"), rows, workers=3, name="sparse", checkpoint_every=7)
    assert crashed.generations == 2 and crashed.values == clean.values


@pytest.mark.skipif(not importlib.util.find_spec("lightning"), reason="needs Lightning")
def test_lightning_sends_only_touched_rows(connected):
    def fit(gang):
        import lightning
        import torch

        from drumline.lightning import Trainer

        class Model(lightning.LightningModule):
            def __init__(self):
                super().__init__()
                self.stops = torch.nn.Embedding.from_pretrained(torch.zeros(ROWS, WIDTH), False, sparse=True)

            def training_step(self, batch):
                return -self.stops(batch["id"]).mean()

            def configure_optimizers(self):
                return torch.optim.SGD(self.parameters(), lr=8 * WIDTH)

        sizes, model = count_bytes(gang), Model()
        trainer = Trainer(gang, 4, max_epochs=1)
        model.on_train_start = sizes.clear  # The weights have been broadcast.
        trainer.fit(model)
        return max(sizes), model.stops.weight.detach().mean(1)[:25].tolist()

    for most, means in dl.train(fit, dl.range(24), workers=2).values:
        assert most < ROWS * WIDTH * 4 / 100 and means == [1] * 24 + [0]
