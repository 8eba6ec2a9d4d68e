"""Which kernel a compiled model runs does not depend on what its process has seen before."""

import importlib.util

import pytest

import drumline as dl
from tests.training.programs import crash_once_saved

pytestmark = [
    pytest.mark.skipif(not importlib.util.find_spec("torch"), reason="needs PyTorch"),
    pytest.mark.usefixtures("connected"),
]


def is_dynamic(x):
    from torch.fx.experimental.symbolic_shapes import has_static_value

    return x + 1, not has_static_value(x.shape[0])


@pytest.mark.parametrize("dynamic", [None, False, True])
@pytest.mark.parametrize("form", ["module", "in place", "function"])
def test_a_restart_keeps_the_kind_of_kernel(form, dynamic):
    name = f"{form[:2]}-{dynamic}"

    def fit(gang):
        import torch

        class Model(torch.nn.Module):
            def forward(self, x):
                return is_dynamic(x)

        model, seen = is_dynamic if form == "function" else Model(), []
        if form == "in place":
            model.compile(dynamic=dynamic, backend="eager")
        else:
            model = torch.compile(model, dynamic=dynamic, backend="eager")
        for epoch in gang.epochs(2):
            for batch in epoch.batches(8):
                crash_once_saved(gang, name, 4)
                seen.append(model(torch.ones(len(batch["id"])))[1])
        return seen

    result = dl.train(fit, dl.range(21), workers=1, checkpoint_every=4, name=name)
    assert (result.generations, result.values) == (2, [[bool(dynamic)] * 6])


def test_shapes_past_the_first_64_run_uncompiled_also_after_a_restart():
    def fit(gang):
        import torch

        compiled, seen = torch.compile(lambda x: x + torch.compiler.is_compiling(), backend="eager"), []
        for epoch in gang.epochs(1):
            for _ in epoch.batches(1):
                crash_once_saved(gang, "shapes", 60)
                seen.append(compiled(torch.zeros(1 + gang.step % 80))[0].item())
        return seen

    result = dl.train(fit, dl.range(90), workers=1, checkpoint_every=60, name="shapes")
    assert (result.generations, result.values) == (2, [[1] * 64 + [0] * 16 + [1] * 10])


def test_too_many_kernels_for_one_shape_are_refused_and_the_advice_works():
    def fit(gang, dynamic):
        import torch

        compiled = torch.compile(lambda x, n: x + n, dynamic=dynamic, backend="eager")
        torch.compiler.config.recompile_limit = 16
        return sum(compiled(torch.zeros(1), number).item() for number in range(100))

    with pytest.raises(Exception, match=r"torch.compile\(model, dynamic=True\)"):
        dl.train(lambda gang: fit(gang, None), workers=1)
    assert dl.train(lambda gang: fit(gang, True), workers=1).values == [4950]


def test_a_dynamic_kernel_does_not_tie_lengths_that_were_equal_at_first():
    def fit(gang):
        import torch

        graphs = []
        compiled = torch.compile(lambda x: x.sum(), dynamic=True, backend=lambda g, _: graphs.append(g) or g)
        compiled(torch.ones(8, 8)), compiled(torch.ones(5, 8))
        return len(graphs)

    assert dl.train(fit, workers=1).values == [1]


def test_compiled_code_takes_gradients():
    def fit(gang):
        import torch

        torch.compile(lambda x: x + 1, backend="eager")(
            torch.ones(1)
        )  # The compiler now knows its functions.
        import drumline.torch  # noqa: F401

        whole = torch.compile(torch.func.grad(torch.square), backend="aot_eager", fullgraph=True)
        broken = torch.compile(lambda x: torch.autograd.grad(x.square(), x)[0] + 1, backend="aot_eager")
        return whole(torch.tensor(3.0)).item(), broken(torch.nn.Parameter(torch.tensor(3.0))).item()

    assert dl.train(fit, workers=1).values == [(6, 7)]


@pytest.mark.parametrize("way", ["average", "ddp"])
def test_compiled_code_averages_gradients(way):
    def fit(gang):
        import torch

        import drumline.torch as dt

        model = net = torch.nn.Sequential(torch.nn.Linear(1, 2), torch.nn.BatchNorm1d(2))
        if way == "ddp":
            dt.init_process_group(gang)
            (model := torch.nn.parallel.DistributedDataParallel(net)).register_comm_hook(
                gang, dt.weigh_by_rows
            )
            model = torch.compile(model, backend="aot_eager")

        def step(x):
            dt.mean_by(gang, (model(x) * x).mean(), len(x)).backward()
            if way == "average":
                dt.average_gradients(gang, net)
                gang.report(total=gang.all_reduce(x.sum(0).numpy())[0])

        run = step if way == "ddp" else torch.compile(step, backend="aot_eager")
        for epoch in gang.epochs(2):
            for batch in epoch.batches(4):
                crash_once_saved(gang, f"whole-{way}", 2)
                net.zero_grad()
                run(ids := torch.from_numpy(batch["id"].astype("float32"))[:, None])
        return (net[1].bias.grad.sum() / torch.cat(gang.all_gather(ids)).mean()).item()

    result = dl.train(fit, dl.range(13), workers=2, checkpoint_every=2, name=f"whole-{way}")
    assert (result.generations, result.values) == (2, pytest.approx([1, 1]))


def test_a_whole_graph_gets_kernels_past_64_shapes():
    def fit(gang):
        import torch

        compiled = torch.compile(lambda x: x.sum(), fullgraph=True, backend="eager")
        return sum(compiled(torch.ones(length)).item() for length in range(70))

    assert dl.train(fit, workers=1).values == [sum(range(70))]


def test_a_whole_graph_reads_the_gangs_numbers():
    def fit(gang):
        import torch

        def numbers(epoch, x):
            told = gang.rank, gang.size, gang.step, gang.generation, gang.batch_rows, epoch.index
            return torch.cat([x + each for each in told])

        compiled, seen = torch.compile(numbers, fullgraph=True, backend="eager"), []
        for epoch in gang.epochs(2):
            for _ in epoch.batches(3):
                seen.append(compiled(epoch, torch.zeros(1)).tolist())
        return seen

    assert dl.train(fit, dl.range(6), workers=2).values[1] == [[1, 2, 0, 0, 3, 0], [1, 2, 1, 0, 3, 1]]
