import pytest

import drumline as dl
from drumline.gang.checkpoints.packing import pack, unpack

torch = pytest.importorskip("torch")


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


def test_torch_is_seeded_even_if_the_function_imports_it(connected):
    def draw(gang):
        import torch

        return torch.rand(1).item()

    late, early = (dl.train(fit, workers=2).values for fit in (draw, lambda gang: torch.rand(1).item()))
    assert late == early
    assert late[0] != late[1]


@pytest.mark.parametrize(
    "make",
    [
        lambda: torch.arange(600_000.0).reshape(2, -1),
        lambda: torch.arange(6).to(torch.bfloat16)[2:],
        lambda: torch.tensor(True),
        lambda: torch.nn.Parameter(torch.ones(3)),
    ],
)
def test_equal_tensors_are_stored_once_and_come_back(make):
    pieces, original = {}, make()
    packed = pack(original, "a tensor", pieces)
    assert packed == pack(make(), "another", {})
    copy = unpack(packed, pieces)
    assert torch.equal(copy, original)
    assert (type(copy), copy.dtype, copy.requires_grad) == (
        type(original),
        original.dtype,
        original.requires_grad,
    )
