import contextlib
import importlib.util

import psutil
import pytest

import drumline as dl
from drumline.gang.checkpoints.packing import pack, unpack
from tests.support.waiting import wait_for

# Not imported here: every test process collects this file, and its gangs would all wait for PyTorch.
pytestmark = pytest.mark.skipif(not importlib.util.find_spec("torch"), reason="needs PyTorch")


def test_gradients_are_weighted_by_rows_and_empty_batches_count_for_nothing(connected):
    def fit(gang):
        import torch

        from drumline.torch import average_gradients

        module = torch.nn.ParameterList([torch.ones(2, dtype=torch.float64), torch.ones(1), torch.ones(1)])
        steps = []
        for epoch in gang.epochs(1):
            for batch in epoch.batches(3):
                ids = torch.from_numpy(batch["id"]).double()
                module.zero_grad()
                (module[0].sum() * ids.mean()).backward()  # NaN for an empty batch.
                if len(ids):
                    module[1].sum().backward()
                average_gradients(gang, module)
                gradients = [None if each.grad is None else each.grad.tolist() for each in module]
                steps.append((gang.all_gather(ids.tolist()), gradients))
        return steps

    sizes = set()
    for rows in (2, 13):
        values = dl.train(fit, dl.range(rows), workers=3).values
        assert values[0] == values[1] == values[2]
        for batches, gradients in values[0]:
            ids = [row for batch in batches for row in batch]
            assert gradients == [[pytest.approx(sum(ids) / len(ids))] * 2, [1], None]
            sizes |= set(map(len, batches))
    assert 0 in sizes and len(sizes) > 2


def test_torch_is_seeded_alike_whether_members_import_it_or_find_it_imported(connected):
    connected.run("""
        import sys
        import drumline as dl

        def draw(gang):
            found = "torch" in sys.modules
            import torch

            return found, torch.rand(1).item()

        found_late, late = zip(*dl.train(draw, workers=2).values)
        import torch

        found_early, early = zip(*dl.train(draw, workers=2).values)
        assert (found_late, found_early) == ((False, False), (True, True))
        assert late == early and late[0] != late[1]
        assert not dl.get(dl.remote(lambda: "torch" in sys.modules).remote())
    """)


def test_the_process_that_holds_torch_ready_ends_after_its_job(cluster):
    def parents():
        nodes = [psutil.Process(node["pid"]) for node in cluster.status()["nodes"]]
        with contextlib.suppress(psutil.Error):
            return sum("torch" in child.cmdline() for node in nodes for child in node.children())

    program = cluster.start("""
        import time, torch, drumline as dl
        dl.train(lambda gang: None, workers=1)
        time.sleep(600)
    """)
    wait_for(lambda: parents() == 3, "every node to prepare, with a member or without")
    program.kill()
    wait_for(lambda: parents() == 0, "their end")


@pytest.mark.parametrize(
    "make",
    [
        lambda torch: torch.arange(600_000.0).reshape(2, -1),
        lambda torch: torch.arange(6).to(torch.bfloat16)[2:],
        lambda torch: torch.tensor(True),
        lambda torch: torch.nn.Parameter(torch.ones(3)),
    ],
)
def test_equal_tensors_are_stored_once_and_come_back(make):
    import torch

    pieces, original = {}, make(torch)
    packed = pack(original, "a tensor", pieces)
    assert packed == pack(make(torch), "another", {})
    copy = unpack(packed, pieces)
    assert torch.equal(copy, original)
    assert (type(copy), copy.dtype, copy.requires_grad) == (
        type(original),
        original.dtype,
        original.requires_grad,
    )
