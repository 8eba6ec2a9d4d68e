"""Each shows a bug of the trainers that is still open."""

import importlib.util

import pytest

import drumline as dl
from tests.training.programs import crash_once_saved

pytestmark = pytest.mark.skipif(not importlib.util.find_spec("lightning"), reason="needs Lightning")


def open_bug(reason, raises=AssertionError):
    return pytest.mark.xfail(strict=True, raises=raises, reason=reason)


@open_bug("an autograd graph cannot be saved", dl.TaskError)
def test_a_sum_of_losses_outlasts_a_restart(connected):
    def fit(gang):
        import torch

        weight, total = torch.ones((), requires_grad=True), 0
        for epoch in gang.epochs(1):
            for _ in epoch.batches(1):
                crash_once_saved(gang, "summed", 2)
                total = total + weight
            total.backward()
        return weight.grad.item()

    assert dl.train(fit, dl.range(3), workers=1, name="summed", checkpoint_every=2).values == [3]


@open_bug("only the shapes of its arguments are counted", dl.TaskError)
def test_a_compiled_function_takes_any_count_of_numbers(connected):
    def fit(gang):
        import torch

        compiled = torch.compile(lambda x, n: x + n, backend="eager")
        return [compiled(torch.zeros(1), number).item() for number in range(300)]

    assert dl.train(fit, workers=1).values == [list(range(300))]


@open_bug("its update is sent before the loop can change it", dl.TaskError)
def test_a_tables_gradients_may_be_clipped(connected):
    def fit(gang):
        import torch

        from drumline.torch import Embedding, average_gradients

        table = gang.table("stops", rows=4, width=1, ids="id", optimiser=dl.RowSGD(1))
        optimiser = torch.optim.SGD((model := Embedding(table)).parameters(), 1)
        for epoch in gang.epochs(1):
            for batch in epoch.batches(4):
                model(torch.from_numpy(batch["id"])).sum().backward()
                average_gradients(gang, model)
                torch.nn.utils.clip_grad_value_(model.parameters(), 0.5)
                optimiser.step()
        return table.lookup([0]).item()

    assert dl.train(fit, dl.range(4), workers=1).values[0] == pytest.approx(-0.5, abs=0.02)
