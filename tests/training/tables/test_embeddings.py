"""Tables in PyTorch, against its own modules and optimisers in one process."""

import os
import sys
from functools import partial

import cloudpickle
import numpy as np
import polars as pl
import pytest

import drumline as dl
from tests.training.tables import reference
from tests.training.tables.reference import first_values

torch = pytest.importorskip("torch")
import drumline.torch as dt  # noqa: E402

for module in reference, sys.modules[__name__]:
    cloudpickle.register_pickle_by_value(module)
pytestmark = pytest.mark.usefixtures("connected")


class Model(torch.nn.Module):
    def __init__(self, stops, links, frozen):
        super().__init__()
        self.stops, self.links, self.frozen = stops, links, frozen.requires_grad_(False)
        self.weights = torch.nn.Parameter(torch.linspace(-1, 1, 4))

    def forward(self, batch):
        origin, end = (torch.from_numpy(batch[name]) for name in ("origin", "end"))
        links = torch.from_numpy(np.concatenate([[], *batch["links"]]).astype(int))
        offsets = torch.from_numpy(np.cumsum([0, *map(len, batch["links"])])[:-1])
        vectors = self.stops(origin) * self.stops(end) + self.links(links, offsets) + self.frozen(end)
        return (vectors @ self.weights - torch.from_numpy(batch["id"]) % 3).square().mean()


def fit(gang, way):
    table = partial(gang.table, rows=30, width=4, init=partial(first_values, width=4))
    model = wrapped = Model(
        dt.Embedding(table("stops", ids=["origin", "end"], optimiser=dl.RowAdam(0.05))),
        dt.EmbeddingBag(table("links", ids="links", optimiser=dl.RowSGD(0.3))),
        dt.Embedding(table("frozen", optimiser=dl.RowSGD(0.3))),
    )
    optimiser, batches = torch.optim.SGD(model.parameters(), 0.3), []
    gang.track(model=model)
    if way == "DDP":
        dt.init_process_group(gang)
        (wrapped := torch.nn.parallel.DistributedDataParallel(model)).register_comm_hook(
            gang, dt.weigh_by_rows
        )
    for epoch in gang.epochs(2):
        for batch in epoch.batches(8):
            batches.append(batch)
            wrapped(batch).backward()
            if way != "DDP":
                dt.average_gradients(gang, model)
            optimiser.step()
            optimiser.zero_grad()
            if (gang.generation, gang.step, gang.rank) == (0, 9, 0):
                os._exit(1)
    with torch.no_grad():
        return batches, model(batches[0]).item()


@pytest.mark.parametrize("way", ["average_gradients", "DDP"])
def test_a_restarted_model_learns_as_in_one_process_and_scores_from_its_checkpoint(way):
    number = pl.col("id")
    rows = dl.range(100).with_columns(origin=number % 30, end=number % 7, links=pl.int_ranges(number % 5))
    result = dl.train(partial(fit, way=way), rows, workers=3, name=way, checkpoint_every=2)
    kinds = torch.nn.Embedding, torch.nn.EmbeddingBag, torch.nn.Embedding
    first = torch.from_numpy(first_values(np.arange(30), 4))
    whole = Model(*(kind.from_pretrained(first.clone(), freeze=False, sparse=True) for kind in kinds))
    adam = torch.optim.SparseAdam([whole.stops.weight], 0.05)
    sgd = torch.optim.SGD([whole.weights, whole.links.weight], 0.3)
    for step in zip(*(batches for batches, _ in result.values), strict=True):
        whole.zero_grad()
        whole({name: np.concatenate([batch[name] for batch in step]) for name in step[0]}).backward()
        adam.step(), sgd.step()

    saved = dl.load_checkpoint(way)
    for name, table in saved.tables.items():
        np.testing.assert_allclose(table.to_numpy(), getattr(whole, name).weight.detach(), atol=1e-5)
    stops, links, frozen = saved.tables.values()
    scorer = Model(dt.Embedding(stops), dt.EmbeddingBag(links), dt.Embedding(frozen))
    scorer.load_state_dict(state := saved.state["model"])
    batches, loss = result.values[0]
    assert (result.generations, scorer(batches[0]).item()) == (2, loss)
    with pytest.raises(RuntimeError, match="cannot bring back an earlier model"):
        scorer.load_state_dict(state | {"stops._extra_state": torch.tensor(3)})


def test_a_batch_that_the_loop_leaves_untouched_is_no_update():
    def fit(gang):
        module = dt.Embedding(table := gang.table("ids", 100, 2, ids="id", optimiser=dl.RowAdam(0.1)))
        optimiser = torch.optim.SGD(module.parameters())
        for epoch in gang.epochs(2):
            for count, batch in enumerate(epoch.batches(8)):
                if count == 3:
                    break
                module(torch.from_numpy(batch["id"])).sum().backward()
                optimiser.step()
        return table.updates

    assert dl.train(fit, dl.range(100), workers=2).values == [6, 6]


def test_torch_distributed_has_all_to_all():
    def fit(gang):
        dt.init_process_group(gang)
        even, uneven, listed = torch.empty(3), torch.empty(3 * gang.rank), list(torch.empty(3, 1))
        torch.distributed.all_to_all_single(even, sent := torch.arange(3.0) + 10 * gang.rank)
        torch.distributed.all_to_all_single(uneven, sent, [gang.rank] * 3, [0, 1, 2])
        torch.distributed.all_to_all(listed, list(sent.split(1)))
        return even.tolist(), torch.cat(listed).tolist(), uneven.tolist()

    assert dl.train(fit, workers=3).values[2] == ([2, 12, 22], [2, 12, 22], [1, 2, 11, 12, 21, 22])
