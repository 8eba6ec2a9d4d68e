"""`mean_by` takes effect or raises."""

import importlib
from functools import partial

import pytest

import drumline as dl
from tests.training.test_torch_losses import CLASSES, cross_entropy, each_row, torch

pytestmark = pytest.mark.usefixtures("connected")
importlib.import_module("torch._dynamo")  # Members then start with it imported.


def scores(ids, w):
    ids = torch.as_tensor(ids).long()
    return (ids[:, None] * w).sin(), ids**2 // 3 % 3


def by_classes(ids, w):
    x, y = scores(ids, w)
    return cross_entropy(x, y, CLASSES), CLASSES[y].sum()


def masked(ids, w, divide=lambda each, count: 0.5 * (each.sum() / count)):
    """Only rank 0's first rows count."""
    mask = torch.as_tensor(ids) < 2
    return divide(each_row(*scores(ids, w)) * mask, mask.sum()), mask.sum()


def compiled(ids, w):
    return torch.compile(by_classes, backend="aot_eager")(torch.as_tensor(ids), w)


def one_process(gang, loss, ids, module):
    w = module.w.detach().requires_grad_()
    joined = torch.cat(gang.all_gather(torch.as_tensor(ids)))
    return torch.autograd.grad((by_classes if loss is compiled else loss)(joined, w)[0], w)[0]


def module_of():
    module = torch.nn.Module()
    module.w = torch.nn.Parameter(torch.tensor([0.1, 0.2, 0.4]))
    return module


def gap(gang, loss, ids, step=None):
    module = module_of()
    if step:
        step(module)
    else:
        dl.torch.mean_by(gang, *loss(ids, module.w)).backward()
        dl.torch.average_gradients(gang, module)
    return (module.w.grad - one_process(gang, loss, ids, module)).abs().max().item()


def train(fit, **options):
    return dl.train(fit, dl.range(11), workers=2, shuffle=False, **options).values[0]


def test_it_weighs_a_loop_that_cuts_its_own_batches():
    assert train(lambda gang: gap(gang, by_classes, gang.share()["id"])) < 1e-5


def test_such_a_loop_must_state_class_weights():
    def fit(gang):
        by_classes(gang.share()["id"], (module := module_of()).w)[0].backward()
        dl.torch.average_gradients(gang, module)

    with pytest.raises(dl.TaskError, match=r"class weights.*mean_by"):
        train(fit)


def test_a_weight_is_not_applied_twice():
    def fit(gang):
        mean, weight = by_classes(gang.share()["id"], (module := module_of()).w)
        dl.torch.mean_by(gang, mean, weight).backward()
        dl.torch.average_gradients(gang, module, weight=weight)

    with pytest.raises(dl.TaskError, match="twice"):
        train(fit)


def test_it_weighs_the_gradients_of_a_validation_batch_and_keeps_its_value():
    def fit(gang):
        [batch] = gang.validation(8)
        if not gang.rank:  # No backward pass, so no collective call.
            mean, weight = by_classes(batch["id"], module_of().w)
            assert dl.torch.mean_by(gang, mean, weight) == mean
        return [gap(gang, by_classes, each["id"]) for each in gang.validation(8)]

    assert train(fit, validation=dl.range(7))[0] < 1e-5


LOSSES = {
    "scaled after the division": masked,
    "divided first": partial(masked, divide=lambda each, count: (each / count).sum()),
    "compiled": compiled,
}


@pytest.mark.parametrize("loss", LOSSES)
def test_it_gives_one_processs_gradient_though_a_rank_has_no_weight(loss):
    def fit(gang):
        for epoch in gang.epochs(1):
            for batch in epoch.batches(8):
                return gap(gang, LOSSES[loss], batch["id"])

    assert train(fit) < 1e-5


@pytest.mark.parametrize("is_stated", [False, True])
def test_a_step_with_two_batches_in_hand_is_refused(is_stated):
    def fit(gang):
        module = module_of()
        for epoch in gang.epochs(1):
            held_out = gang.validation(2)
            for batch in epoch.batches(8):
                next(held_out)
                mean, weight = by_classes(batch["id"], module.w)
                (dl.torch.mean_by(gang, mean, weight) if is_stated else mean).backward()
                dl.torch.average_gradients(gang, module, weight=weight if is_stated else None)

    with pytest.raises(dl.TaskError, match="both in hand"):
        train(fit, validation=dl.range(7))


def in_pieces(gang, loss, state):
    for epoch in gang.epochs(1):
        for batch in epoch.batches(8):

            def step(module, batch=batch):
                dl.torch.shared_backward(
                    gang, module, lambda rows: state(gang, *loss(rows["id"], module.w)), batch, 2
                )

            return gap(gang, loss, batch["id"], step)


@pytest.mark.parametrize("loss", [by_classes, masked])
def test_pieces_count_by_what_is_stated(loss):
    assert train(partial(in_pieces, loss=loss, state=dl.torch.mean_by)) < 1e-5


@pytest.mark.parametrize("loss", [by_classes, masked])
def test_pieces_refuse_a_mean_that_is_not(loss):
    with pytest.raises(dl.Error, match=r"divides by.*mean_by"):
        train(partial(in_pieces, loss=loss, state=lambda _, mean, weight: mean))


def test_pieces_refuse_a_weight_for_a_part_of_the_loss():
    with pytest.raises(dl.Error, match="one weight"):
        train(partial(in_pieces, loss=by_classes, state=lambda *stated: 2 * dl.torch.mean_by(*stated)))


def test_it_is_refused_where_ddp_counts_the_ranks_equally():
    def fit(gang):
        dl.torch.init_process_group(gang)
        model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(1, 1))
        for epoch in gang.epochs(1):
            for batch in epoch.batches(8):
                dl.torch.mean_by(gang, model(torch.ones(len(batch["id"]), 1)).mean(), 3).backward()

    with pytest.raises(dl.TaskError, match="weigh_by_rows"):
        train(fit)


def test_the_check_of_plain_ddp_needs_no_exchange_of_its_own():
    def fit(gang):
        dl.torch.init_process_group(gang)
        model, sums = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(1, 1)), []
        gang.all_reduce = lambda *given, add=gang.all_reduce, **out: sums.append(1) or add(*given, **out)
        for epoch in gang.epochs(1):
            for _ in epoch.batches(4):
                model(torch.ones(4, 1)).mean().backward()
        return len(sums), model.module.weight.grad.item()

    assert dl.train(fit, dl.range(24), workers=2).values == [(3, 3)] * 2
