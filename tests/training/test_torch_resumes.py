"""What a resume of a PyTorch loop takes, and what it refuses."""

import importlib.util

import pytest

import drumline as dl

pytestmark = [
    pytest.mark.skipif(not importlib.util.find_spec("torch"), reason="needs PyTorch"),
    pytest.mark.usefixtures("connected"),
]


def fit(gang, epochs, is_sharded=False, casts=False):
    import torch

    from drumline.torch import init_process_group

    init_process_group(gang)
    model, optimiser = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(1, 1)), None
    if is_sharded:
        from torch.distributed.optim import ZeroRedundancyOptimizer

        optimiser = ZeroRedundancyOptimizer(model.parameters(), torch.optim.Adam)
    with torch.autocast("cpu", enabled=casts):
        for epoch in gang.epochs(epochs):
            for batch in epoch.batches(4):
                model.zero_grad()
                model(torch.from_numpy(batch["id"].astype("float32"))[:, None]).mean().backward()
                optimiser.step() if optimiser else [each.data.sub_(each.grad) for each in model.parameters()]


def train(name, epochs, workers=2, changed=(), **options):
    more = {"name": name, "workers": workers, "resume": epochs > 1, "changed": [*changed, "casts"]}
    return dl.train(lambda gang: fit(gang, epochs, **options), dl.range(13), **more).steps


def test_what_an_uneven_batch_left_on_a_parameter_is_no_ranks_own_value():
    train("by-hand", 1)
    assert train("by-hand", 2, 1, ["workers"]) == 6


def test_a_sharded_optimiser_refuses_other_workers_by_name():
    train("sharded", 1, is_sharded=True)
    with pytest.raises(dl.ResumeError, match="ZeroRedundancyOptimizer"):
        train("sharded", 2, 1, ["workers"], is_sharded=True)
    assert train("sharded", 2, is_sharded=True) == 4


def test_an_edit_of_autocast_around_the_loop_must_be_named():
    train("cast", 1)
    with pytest.raises(dl.ResumeError, match=r"changed=\['casts', 'torch.autocast'\]"):
        train("cast", 2, casts=True)
    assert train("cast", 2, changed=["autocast"], casts=True) == 4
    assert train("cast", 3, casts=True) == 6


def test_the_first_form_of_fsdp_is_refused_by_name():
    def fit(gang):
        import torch
        from torch.distributed.fsdp import FullyShardedDataParallel

        from drumline.torch import init_process_group

        init_process_group(gang)
        FullyShardedDataParallel(torch.nn.Linear(4, 4), device_id=torch.device("cpu"))

    with pytest.raises(dl.TaskError, match="FSDP does not work on a gang"):
        dl.train(fit, workers=1)
