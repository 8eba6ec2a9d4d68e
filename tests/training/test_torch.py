import contextlib
import importlib.util
import io
import os
import random
from collections import defaultdict, deque
from functools import partial
from pathlib import PurePosixPath

import numpy as np
import psutil
import pytest

import drumline as dl
from drumline.cli.exports import WRITERS
from drumline.training.checkpoints.packing import pack, unpack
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


def test_a_stated_weight_counts_in_the_loop_and_after_it(connected):
    def fit(gang):
        import torch

        from drumline.torch import average_gradients

        modules, rows, results = [torch.nn.Linear(1, 1) for _ in range(2)], 0, []

        def average():
            for module in modules:
                module.bias.grad = torch.tensor([float(gang.rank)])
                average_gradients(gang, module, weight=rows)
            results.append((gang.all_gather(rows), [module.bias.grad.item() for module in modules]))

        for epoch in gang.epochs(3):
            for batch in epoch.batches(2):
                rows += len(batch["id"])
                if gang.step % 4 == 2:
                    average()
                    rows = 0
        average()
        return results

    results = dl.train(fit, dl.range(9), workers=2).values[0]
    assert [rows for rows, _ in results] == [[5, 4], [7, 6], [3, 2]]
    for rows, gradients in results:
        assert gradients == [pytest.approx(rows[1] / sum(rows))] * 2


def test_a_restart_between_averagings_keeps_the_weights(connected):
    def fit(gang):
        import torch

        from drumline.torch import average_gradients

        module, means, total = torch.nn.Linear(1, 1), [], 0
        gang.track(module=module, means=means)
        for epoch in gang.epochs(3):
            for _ in epoch.batches(2):
                if (gang.generation, gang.rank, gang.step) == (0, 1, 6):
                    os._exit(1)
                total += gang.rank * gang.batch_weight
                if gang.step == 7:
                    module.bias.grad = torch.tensor([total])
                    average_gradients(gang, module, weighted=True)
                    means.append(module.bias.grad.item())
        return means

    result = dl.train(fit, dl.range(9), workers=2, checkpoint_every=1)
    assert result.generations == 2
    assert result.values == [[3]] * 2  # Rank 1 has half of six batches, and none of two.


def test_sparse_gradients_stay_sparse_and_equal_the_dense_mean(connected):
    def fit(gang):
        import torch

        from drumline.torch import average_gradients

        def gradients(ids, sparse):
            torch.manual_seed(0)  # Inside the loop, each rank would draw other weights.
            table, tied = (torch.nn.Embedding(9, 2, sparse=sparse) for _ in range(2))
            module = torch.nn.ParameterList([table, tied, torch.ones(9, 2)])
            if len(ids):
                rows = torch.nn.functional.embedding(ids % 3, module[2], sparse=sparse)
                (table(ids) + tied(ids) + rows + tied.weight.sum()).mean().backward()
            average_gradients(gang, module, weight=len(ids))
            return [table.weight.grad, tied.weight.grad, module[2].grad]

        results = []
        for epoch in gang.epochs(1):
            for batch in epoch.batches(2):
                sparse, dense = (gradients(torch.from_numpy(batch["id"]), each) for each in (True, False))
                assert [each.is_sparse for each in sparse] == [True, False, True]
                torch.testing.assert_close([each.to_dense() for each in sparse], dense)
                results.append([each.to_dense().tolist() for each in sparse])
        return results

    values = dl.train(fit, dl.range(8), workers=3).values  # One rank's last batch is empty.
    assert len(values[0]) == 2 and values[0] == values[1] == values[2]


@pytest.mark.parametrize("has_data", [True, False])
def test_models_start_equal_and_noise_differs_by_rank(connected, has_data):
    def fit(gang):
        import torch

        first = torch.nn.Linear(3, 3)
        torch.nn.init.normal_(first.bias)
        first(torch.ones(3))
        second = torch.nn.Sequential(torch.nn.Linear(3, 64), torch.nn.Dropout())
        weights = [each.tolist() for each in (*first.parameters(), *second.parameters())]
        for _ in gang.epochs(1) if has_data else ():
            pass
        return weights, (second(torch.ones(3)) == 0).tolist(), torch.rand(1).item()

    data = dl.range(4) if has_data else None
    ours, theirs = dl.train(fit, data, workers=2).values
    assert [a == b for a, b in zip(ours, theirs, strict=True)] == [True, False, False]
    assert dl.train(fit, data, workers=2, seed=1).values[0][0] != ours[0]


def test_weights_that_the_shared_seed_misses_are_made_equal_and_a_restart_changes_nothing(connected):
    def fit(gang, crash):
        import torch

        from drumline.torch import average_gradients

        model = torch.nn.Sequential(torch.nn.Linear(1, 8), torch.nn.Dropout(), torch.nn.Linear(8, 1))
        model[0].bias.data = torch.from_numpy(np.random.rand(8)).float()
        model[2].bias.requires_grad_(False).fill_(np.random.rand())
        optimiser = torch.optim.SGD(model.parameters(), 0.001)
        gang.track(model=model, optimiser=optimiser)
        for epoch in gang.epochs(2):
            for batch in epoch.batches(4):
                if crash and (gang.generation, gang.rank, gang.step) == (0, 1, 7):
                    os._exit(1)
                optimiser.zero_grad()
                model(torch.from_numpy(batch["id"]).float()[:, None]).mean().backward()
                average_gradients(gang, model)
                optimiser.step()
        return [each.tolist() for each in model.parameters()]

    clean, rough = (
        dl.train(partial(fit, crash=crash), dl.range(41), workers=2, checkpoint_every=1) for crash in (0, 1)
    )
    assert rough.generations == 2
    assert clean.values == rough.values == [clean.values[0]] * 2


def test_an_exported_state_opens_with_plain_torch_load():
    import torch

    model = torch.nn.BatchNorm1d(2)
    state = {
        "model": model.state_dict(),
        "totals": defaultdict(int, best=np.float64(0.5), recent=deque([np.int64(3)]), model=model),
        "arrays": [np.arange(4)[::-1], np.array(["a"]), np.array(["2020-01-02"], "M8[D]"), {np.int8(1)}],
        "generators": [
            np.random.default_rng(0),
            np.random.RandomState(0),
            random.Random(0),
            torch.Generator(),
        ],
    }
    WRITERS[".pt"](state, file := io.BytesIO())
    loaded = torch.load(io.BytesIO(file.getvalue()))
    assert loaded["model"]._metadata == state["model"]._metadata
    model.load_state_dict(loaded["totals"].pop("model"))
    assert loaded["totals"] == {"best": 0.5, "recent": [3]}
    assert [loaded["arrays"][0].tolist(), *loaded["arrays"][1:]] == [[3, 2, 1, 0], ["a"], ["2020-01-02"], {1}]
    assert loaded["generators"][0] == np.random.default_rng(0).bit_generator.state
    with pytest.raises(dl.Error, match="'totals/path' is a PurePosixPath"):
        WRITERS[".pt"]({"totals": {"path": PurePosixPath("a")}}, io.BytesIO())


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


def test_a_node_that_joins_during_a_run_gets_torch_ready_too(make_cluster):
    cluster = make_cluster(nodes=3, slots=1, memory="128MB")
    cluster.kill("n2")
    cluster.wait_for_node("n2", "dead")
    program = cluster.start("""
        import time, torch, drumline as dl
        dl.train(lambda gang: (print("began"), time.sleep(600)), workers=1)
    """)
    program.wait_for_output("began")
    cluster.up()

    def is_ready():
        with contextlib.suppress(psutil.Error):
            return any("torch" in child.cmdline() for child in psutil.Process(cluster.pid("n2")).children())

    wait_for(is_ready, "the new node to prepare")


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

    blobs, original = {}, make(torch)
    packed = pack(original, "a tensor", blobs)
    assert packed == pack(make(torch), "another", {})
    copy = unpack(packed, blobs)
    assert torch.equal(copy, original)
    assert (type(copy), copy.dtype, copy.requires_grad) == (
        type(original),
        original.dtype,
        original.requires_grad,
    )
