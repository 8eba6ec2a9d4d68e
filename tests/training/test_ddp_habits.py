"""Hooks, frozen layers and static graphs, with and without a restart."""

import contextlib

import pytest

import drumline as dl
from tests.training.programs import crash_once_saved

torch = pytest.importorskip("torch")
pytestmark = pytest.mark.usefixtures("connected")


def wrapped(gang, *layers, **options):
    from drumline.torch import init_process_group

    init_process_group(gang)
    return torch.nn.parallel.DistributedDataParallel(torch.nn.Sequential(*layers), **options)


def steps(make, name=None, **options):
    """`make(gang)` returns a step. With a name, the run restarts from step 5 of 10."""

    def fit(gang):
        step = make(gang)
        for epoch in gang.epochs(1):
            for _ in epoch.batches(5):
                if name:
                    crash_once_saved(gang, name, 5)
                result = step(gang.step)
        return result

    result = dl.train(fit, dl.range(100), workers=2, name=name, checkpoint_every=5, **options)
    assert result.generations == 1 + bool(name)
    return result.values[0]


def test_the_state_of_a_communication_hook_comes_back_in_place():
    def make(gang):
        from torch.distributed.algorithms.ddp_comm_hooks.powerSGD_hook import PowerSGDState, powerSGD_hook

        model = wrapped(gang, torch.nn.Linear(16, 16))
        model.register_comm_hook(state := PowerSGDState(None, start_powerSGD_iter=2), powerSGD_hook)

        def step(_):
            model(torch.randn(4, 16)).square().mean().backward()
            return state.iter, model.module[0].weight.grad.tolist()

        return step

    assert steps(make, "PowerSGD") == steps(make)


def test_state_behind_a_hook_that_was_registered_below_track_comes_back():
    class Counter:
        calls = 0

        def __call__(self, gradient):
            self.calls += 1
            return gradient * self.calls

    def make(gang):
        gang.track(weight=(weight := torch.ones(1, requires_grad=True)))
        weight.register_hook(Counter())
        return lambda _: (weight.sum().backward(), weight.grad.item())[1]

    assert steps(make, "hooked") == sum(range(11))


def test_a_constant_that_is_set_below_track_follows_an_edit():
    def fit(gang, epochs, rate):
        gang.track(layer=(layer := torch.nn.Dropout()))
        layer.p = rate
        for _ in gang.epochs(epochs):
            pass
        return layer.p

    dl.train(lambda gang: fit(gang, 1, 0.1), workers=1, name="dropout")
    assert dl.train(
        lambda gang: fit(gang, 2, 0.4), workers=1, name="dropout", resume=True, changed=["p", "rate"]
    ).values == [0.4]


def test_complex_tensors_are_reduced():
    def fit(gang):
        wrapped(gang, torch.nn.Linear(1, 1))
        total, share = torch.tensor([1.75 + 2j]), torch.tensor([0j])
        torch.distributed.reduce_scatter(share, [total.clone(), total.clone()])
        torch.distributed.reduce(total, 0)
        return total.item(), share.item()

    assert dl.train(fit, workers=2).values[0] == (3.5 + 4j, 3.5 + 4j)


def test_a_static_graph_may_have_a_sparse_table():
    def make(gang):
        model = wrapped(
            gang, torch.nn.Embedding(10, 4, sparse=True), torch.nn.Linear(4, 1), static_graph=True
        )

        def step(number):
            model.zero_grad()
            model(torch.tensor([number, gang.rank])).mean().backward()
            return model.module[0].weight.grad.to_dense().tolist()

        return step

    assert steps(make, step_timeout=60, max_restarts=0) == steps(make, "static")


def test_parameters_may_be_frozen_after_wrapping():
    def make(gang):
        generator, critic = (wrapped(gang, torch.nn.Linear(1, 1)) for _ in range(2))

        def step(number):
            critic.requires_grad_(False)
            critic(generator(torch.ones(1))).backward()
            critic.requires_grad_(True)
            critic(torch.ones(1)).backward()
            return number

        return step

    assert steps(make) == 9


@pytest.mark.parametrize("way", ["plain", "views", "hook"])
def test_a_static_graph_restarts_under_no_sync(way):
    def make(gang):
        from torch.distributed.algorithms.ddp_comm_hooks.default_hooks import fp16_compress_hook

        layers = torch.nn.Linear(3, 2), torch.nn.Linear(2, 1)
        model = wrapped(gang, *layers, static_graph=True, gradient_as_bucket_view=way == "views")
        if way == "hook":
            model.register_comm_hook(None, fp16_compress_hook)

        def step(number):
            with model.no_sync() if number not in (0, 3, 7, 9) else contextlib.nullcontext():
                model(torch.randn(3)).backward()
            return [each.grad.tolist() for each in model.parameters()]

        return step

    assert steps(make, f"unsynchronised {way}") == steps(make)
