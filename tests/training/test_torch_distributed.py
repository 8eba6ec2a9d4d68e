import contextlib
import importlib.util
from functools import partial

import numpy as np
import pytest

import drumline as dl
from tests.support.waiting import wait_for
from tests.training.programs import crash_once_saved

# Not imported here: every test process collects this file, and its gangs would all wait for PyTorch.
pytestmark = pytest.mark.skipif(not importlib.util.find_spec("torch"), reason="needs PyTorch")


def test_pytorch_has_a_thread_for_each_slot(connected):
    def fit(gang):
        import torch

        return torch.get_num_threads()

    assert dl.train(fit, workers=1, slots_per_worker=2).values == [2]


def test_collectives_give_what_pytorch_documents(connected):
    def fit(gang):
        import torch
        import torch.distributed as dist

        from drumline.torch import init_process_group

        init_process_group(gang)
        init_process_group(gang)
        rank, ops = dist.get_rank(), dist.ReduceOp
        assert (rank, dist.get_world_size(), dist.get_backend()) == (gang.rank, 3, "drumline")
        same = partial(torch.testing.assert_close, rtol=0, atol=0)

        for dtype in (torch.float32, torch.float64, torch.bfloat16, torch.int32, torch.uint8):
            for op, expected in [(ops.SUM, 9), (ops.MIN, 2), (ops.MAX, 4), (ops.PRODUCT, 24)]:
                for shape in [(), (0,), (3, 2), (600, 500)]:
                    tensor = torch.full(shape, rank + 2, dtype=dtype).t()
                    work = dist.all_reduce(tensor, op, async_op=True)
                    assert work.wait() and work.is_completed()
                    same(work.get_future().wait()[0], torch.full_like(tensor, expected))
            strided = torch.full((4,), rank, dtype=dtype)
            dist.broadcast(strided[::2], src=2)
            assert strided.tolist() == [2, rank, 2, rank]
        for given, op, expected in [
            (float(rank), ops.AVG, 1),
            (rank**2, ops.AVG, 1),
            (rank == 1, ops.SUM, True),
            (1 << rank, ops.BOR, 7),
            (rank * 1j, ops.SUM, 3j),
        ]:
            dist.all_reduce(tensor := torch.tensor([given]), op)
            assert tensor.item() == expected

        mine, each = torch.tensor([rank, 10]), [torch.tensor([other, 10]) for other in range(3)]
        dist.all_gather(outputs := [torch.empty_like(mine) for _ in each], mine)
        same(outputs, each)
        dist.all_gather_single(output := torch.empty(6, dtype=torch.int64), mine)
        same(output, torch.cat(each))
        dist.gather(mine, outputs := [torch.empty_like(mine) for _ in each] if rank == 1 else None, dst=1)
        same(outputs, each if rank == 1 else None)
        dist.scatter(output := torch.empty_like(mine), each if rank == 1 else None, src=1)
        same(output, mine)
        dist.reduce_scatter_single(output, torch.cat(each))
        same(output, 3 * mine)
        dist.reduce(mine, dst=1)
        assert mine.tolist() == ([3, 30] if rank == 1 else [rank, 10])
        dist.all_gather_object(objects := [None] * 3, "x" * rank, group=dist.new_group())
        assert objects == ["", "x", "xx"]
        dist.barrier()

        with pytest.raises(NotImplementedError, match="no send"):
            dist.send(mine, (rank + 1) % 3)
        with pytest.raises(NotImplementedError, match="no subgroups"):
            dist.new_group([rank])
        dist.destroy_process_group()
        return rank

    assert dl.train(fit, workers=3).values == [0, 1, 2]


def make_network():
    import torch
    from torch import nn

    class Network(nn.Module):
        """Its wide layer fills a bucket that is exchanged during the backward pass."""

        def __init__(self, has_buffers):
            super().__init__()
            self.table, self.rare = nn.Embedding(7, 4, sparse=not has_buffers), nn.Linear(4, 4)
            middle = [nn.BatchNorm1d(600), nn.Dropout(0.2)] if has_buffers else []
            self.layers = nn.Sequential(nn.Linear(4, 600), *middle, nn.Linear(600, 500), nn.Linear(500, 1))

        def forward(self, ids, uses_rare=True):
            x = self.table(ids % 7)
            return (self.layers(self.rare(x) if uses_rare else x)[:, 0] - torch.sin(ids)).square().mean()

    return Network


@pytest.mark.parametrize("is_weighted", [False, True])
def test_ddp_averages_uneven_and_empty_batches(connected, is_weighted):
    def fit(gang):
        import copy

        import torch

        from drumline.torch import init_process_group, weigh_by_rows

        init_process_group(gang)
        torch.manual_seed(gang.rank)
        model = torch.nn.parallel.DistributedDataParallel(make_network()(has_buffers=False))
        alone, sizes = copy.deepcopy(model.module), set()
        if is_weighted:
            model.register_comm_hook(gang, weigh_by_rows)
        for epoch in gang.epochs(2):
            for batch in epoch.batches(2):
                model.zero_grad(), alone.zero_grad()
                model(ids := torch.from_numpy(batch["id"])).backward()
                batches = gang.all_gather(ids)
                if is_weighted:
                    alone(torch.cat(batches)).backward()
                else:
                    (sum(alone(each) for each in batches if len(each)) / gang.size).backward()
                for ours, expected in zip(model.parameters(), alone.parameters(), strict=True):
                    torch.testing.assert_close(ours.grad.to_dense(), expected.grad.to_dense())
                sizes |= set(map(len, batches))
        return sizes

    sizes = [dl.train(fit, dl.range(rows), workers=3).values[0] for rows in (2, 10)]
    assert sizes == [{0, 1}, {1, 2}]


def fit_with_ddp(gang, options, name=None):
    import torch

    from drumline.torch import init_process_group, weigh_by_rows

    init_process_group(gang)
    model = torch.nn.parallel.DistributedDataParallel(make_network()(has_buffers=True), **options)
    optimiser = torch.optim.Adam(model.parameters())
    finds_unused, accumulates = "find_unused_parameters" in options, "static_graph" not in options
    if not accumulates:
        model.register_comm_hook(gang, weigh_by_rows)
    if options:
        gang.track(model=model.module)
    for epoch in gang.epochs(2):
        for batch in epoch.batches(4):
            if name:
                crash_once_saved(gang, name, 5, at=9)
            syncs = gang.step % 3 == 2 or not accumulates
            with contextlib.nullcontext() if syncs else model.no_sync():
                # Only the reducer knows, at the checkpoint, that one rank has used this layer.
                uses_rare = not finds_unused or (gang.step, gang.rank) == (4, 1)
                loss = model(torch.from_numpy(batch["id"]), uses_rare)
                (loss * gang.batch_weight if accumulates else loss).backward()
            if syncs:
                optimiser.step()
                optimiser.zero_grad(set_to_none=finds_unused)
    return {name: tensor.numpy() for name, tensor in model.state_dict().items()}


@pytest.mark.parametrize(
    "options",
    [{}, {"find_unused_parameters": True}, {"gradient_as_bucket_view": True}, {"static_graph": True}],
    ids=lambda options: "".join(options) or "defaults",
)
def test_ddp_ends_with_the_same_bits_after_a_restart_in_mid_epoch(connected, options, request):
    name, rows = f"ddp-{request.node.callspec.id}", dl.range(83)
    clean = dl.train(partial(fit_with_ddp, options=options), rows, workers=3)
    crashing = partial(fit_with_ddp, options=options, name=name)
    crashed = dl.train(crashing, rows, workers=3, name=name, checkpoint_every=5)
    assert (crashed.generations, crashed.steps) == (2, 14)
    np.testing.assert_equal(crashed.values, clean.values)
    np.testing.assert_equal(*(values["module.rare.weight"] for values in crashed.values[:2]))


def test_ddp_with_buffers_resumes_on_other_workers(connected):
    def fit(gang, epochs):
        import torch

        from drumline.torch import init_process_group

        init_process_group(gang)
        model = torch.nn.parallel.DistributedDataParallel(torch.nn.BatchNorm1d(1))
        gang.track(model=model.module)
        for epoch in gang.epochs(epochs):
            for batch in epoch.batches(4):
                model(torch.from_numpy(batch["id"]).float()[:, None]).sum().backward()
        return int(model.module.num_batches_tracked)

    dl.train(partial(fit, epochs=1), dl.range(24), workers=2, name="resized")
    resumed = dl.train(
        partial(fit, epochs=2), dl.range(24), workers=3, name="resized", resume=True, changed=["workers"]
    )
    assert resumed.values == [3 + 2] * 3


def test_the_backward_pass_goes_on_while_a_bucket_is_exchanged(connected, tmp_path):
    reached = tmp_path / "rank 0 reached the first layer"

    def fit(gang):
        import torch

        from drumline.torch import init_process_group

        init_process_group(gang)
        layers = torch.nn.Sequential(torch.nn.Linear(4, 600), torch.nn.Linear(600, 600, bias=False))
        model = torch.nn.parallel.DistributedDataParallel(layers)
        model(torch.ones(1, 4)).sum().backward()  # The first step has only one bucket.
        model.zero_grad()
        loss = model(torch.full((1, 4), float(gang.rank))).sum()
        if gang.rank == 0:
            layers[0].bias.register_hook(lambda _: reached.touch())
        else:
            wait_for(reached.exists, "rank 0 to pass the last layer's bucket")
        loss.backward()
        return layers[1].weight.grad.numpy()

    np.testing.assert_array_equal(*dl.train(fit, workers=2).values)


def test_coalesced_calls(connected):
    def fit(gang):
        import torch
        import torch.distributed as dist

        from drumline.torch import init_process_group

        init_process_group(gang)
        own = [torch.full([length], gang.rank + 1.0) for length in (1, 2)]
        dist.all_gather_coalesced(gathered := [[each * 0 for each in own] for _ in range(2)], own)
        dist.all_reduce_coalesced(own)
        return [[each.tolist() for each in part] for part in (*gathered, own)]

    assert dl.train(fit, workers=2).values == [[[[1], [1, 1]], [[2], [2, 2]], [[3], [3, 3]]]] * 2
