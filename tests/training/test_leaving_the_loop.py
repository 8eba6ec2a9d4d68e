"""`break`, `return` and a held iterator end a loop cleanly."""

import gc

import pytest

import drumline as dl
from tests.training.programs import crash_once_saved

pytestmark = pytest.mark.usefixtures("connected")


def train(fit, name=None, **options):
    return dl.train(fit, dl.range(100), workers=2, name=name, **options)


def test_a_second_for_loop_takes_up_the_epochs():
    def fit(gang):
        epochs, seen = gang.epochs(3), []
        for _ in range(2):
            for epoch in epochs:
                seen.append((epoch.index, len(list(epoch.batches(5)))))
                if not epoch.index:
                    break
        return seen, list(epochs)

    assert train(fit).values[0] == ([(0, 10), (1, 10), (2, 10)], [])


def test_no_batch_is_in_hand_after_break_and_the_batches_can_still_be_counted():
    def fit(gang):
        for epoch in gang.epochs(1):
            for _ in epoch.batches(5):
                break
            found = gang.batch_rows, len(epoch.batches(5))
        return found

    assert train(fit).values[0] == (None, 10)


def test_a_snapshot_does_not_keep_a_wrapped_loop_open_after_break():
    def fit(gang):
        gc.disable()  # Only a collection would free what a cycle holds.
        for epoch in gang.epochs(1):
            for i, _ in enumerate(epoch.batches(5)):
                if i == 3:
                    break
            rows = gang.batch_rows
        return rows

    assert train(fit, checkpoint_every=2).values == [None, None]


def test_a_report_after_break_survives_a_restart():
    def fit(gang):
        for epoch in gang.epochs(2):
            for i, _ in zip(range(9), epoch.batches(5), strict=False):
                crash_once_saved(gang, "reported", 3, at=4)
                if i == 3:
                    break
            gang.report(number=epoch.index)

    result = train(fit, "reported", checkpoint_every=2)
    assert result.generations == 2 and result.metrics["number"].to_list() == [0, 1]


def test_a_half_read_validation_pass_does_not_weigh_later_gradients():
    torch = pytest.importorskip("torch")

    def fit(gang):
        from drumline.torch import average_gradients

        next(held := gang.validation(3))
        model, means = torch.nn.Linear(1, 1), []
        for epoch in gang.epochs(1):
            for batch in epoch.batches(4):
                model.weight.grad = torch.tensor([[float(gang.rank)]])
                means.append(len(batch["id"]))
                average_gradients(gang, model)
        return model.weight.grad.item(), means[-1], held is not None

    (mean, first, _), (_, second, _) = dl.train(fit, dl.range(13), validation=dl.range(20), workers=2).values
    assert first != second and mean == pytest.approx(second / (first + second))


def test_with_no_data_a_loop_that_was_left_is_over():
    def fit(gang, epochs):
        for epoch in gang.epochs(epochs):
            if gang.all_gather(epoch.index)[0] == 1:
                break

    dl.train(lambda gang: fit(gang, 3), workers=2, name="no data")
    with pytest.raises(dl.ResumeError, match="the run is over"):
        dl.train(lambda gang: fit(gang, 4), workers=2, name="no data", resume=True)


@pytest.mark.parametrize("way", ["next", "iter", "break"])
def test_a_single_batch_weighs_every_gradient_that_is_taken_from_it(way):
    torch = pytest.importorskip("torch")

    def fit(gang):
        from drumline.torch import average_gradients

        model, means = torch.nn.Linear(1, 1), []
        for epoch in gang.epochs(1):
            if way == "break":
                for batch in epoch.batches(99):  # noqa: B007
                    break
            else:
                batch = next(iter(epoch.batches(99)) if way == "iter" else epoch.batches(99))
                assert gang.batch_rows == len(batch["id"])
            for _ in range(2):
                model.weight.grad = torch.tensor([[batch["id"].mean()]]).float()
                average_gradients(gang, model)
                means.append(model.weight.grad.item())
        return means

    assert dl.train(fit, dl.range(11), workers=2).values[0] == pytest.approx([5, 5])


def test_closing_the_epochs_ends_a_loop_that_took_them_by_next():
    def fit(gang):
        epochs = gang.epochs(2)
        for _ in next(epochs).batches(5):
            pass
        epochs.close()
        return gang._state.stage

    assert train(fit).values[0] == "left"


def test_a_loop_whose_end_could_go_unnoticed_gets_no_second_copy():
    def held(gang):
        pairs = enumerate(gang.epochs(2))
        for _ in pairs:
            found = gang._parts.replicating._obstacle()
            break
        return found

    def plain(gang):
        epochs = gang.epochs(2)
        for _ in enumerate(epochs):
            found = gang._parts.replicating._obstacle()
            break
        return found

    assert "holds the iterator" in train(held).values[0] and train(plain).values[0] is None
