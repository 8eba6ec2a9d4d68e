"""A run goes on with another number of workers or another batch size, or starts from another run's state."""

import os
import random
import secrets
import signal
from types import SimpleNamespace

import numpy as np
import polars as pl
import pytest

import drumline as dl
from tests.training.programs import crash_once_saved, order_sensitive

pytestmark = pytest.mark.usefixtures("connected")
ROWS = 403


class Stop(Exception):
    pass


def stop_once_saved(gang, name, step):
    while gang.step == step:
        try:
            if dl.load_checkpoint(name, running=True).step == step:
                raise Stop
        except dl.ResumeError:
            pass


def train(fit, name, workers, data=None, own=(), **options):
    """`own` names the variables that may differ by rank."""
    rows = data or dl.range(ROWS, blocks=7)
    if options.get("resume"):
        options.setdefault(
            "changed", ["workers", "batch_size", "schedule", "stop", "at_step", "seen", "w", "weights", *own]
        )
    return dl.train(fit, rows, workers=workers, name=name, checkpoint_every=1, **options)


def stopped(fit, name, workers, **options):
    with pytest.raises(dl.TaskError, match="Stop"):
        train(fit, name, workers, **options)


def counting(size, at_step=lambda gang: None, epochs=2):
    def fit(gang):
        seen, order = np.zeros((epochs, ROWS), np.int64), []
        gang.track(seen=seen)
        for epoch in gang.epochs(epochs):
            for batch in epoch.batches(size):
                at_step(gang)
                assert len(batch["id"]) <= size
                seen[epoch.index] += gang.all_reduce(np.bincount(batch["id"], minlength=ROWS))
                order.append(gang.all_gather(batch["id"].tolist()))
        return seen.min(), seen.max(), order

    return fit


@pytest.mark.parametrize(
    ("parts", "options"),
    [
        ([(4, 10, 3), (3, 10, None)], {}),
        ([(2, 10, 3), (2, 7, None)], {"shuffle": False}),
        ([(3, 10, 2), (1, 25, 5), (4, 6, 9), (2, 6, None)], {}),
        ([(4, 10, 10), (3, 4, None)], {}),  # Between two batches that share the epoch's last rows.
        ([(4, 10, 11), (3, 4, None)], {}),  # After the epoch's last batch.
        ([(2, 50, 7), (3, 9, None)], {"data": dl.range(ROWS).with_columns(t=pl.col("id").cast(pl.String))}),
    ],
)
def test_each_remaining_row_comes_once(parts, options, request):
    name = request.node.name
    for index, (workers, size, stop) in enumerate(parts):
        fit = counting(size, lambda gang, stop=stop: stop_once_saved(gang, name, stop))
        result = (stopped if stop else train)(fit, name, workers, resume=index > 0, own=["order"], **options)
    assert [value[:2] for value in result.values] == [(1, 1)] * workers


@pytest.mark.parametrize("crash_at", [3, 6])
def test_a_fault_after_a_resize_changes_no_batch(crash_at):
    def orders(name, at_step):
        stopped(counting(10, lambda gang: stop_once_saved(gang, name, 3)), name, 4)
        return train(counting(7, at_step), name, 3, resume=True, own=["order"])

    name = f"struck-{crash_at}"
    struck = orders(name, lambda gang: crash_once_saved(gang, name, crash_at))
    assert struck.generations == 2
    assert struck.values == orders(f"calm-{crash_at}", lambda gang: None).values


def with_scratch(name, stop):
    def fit(gang):
        weights, gradient, cache = np.zeros(2), np.zeros(3), SimpleNamespace(rank=gang.rank)
        rng, last, draws = np.random.default_rng(gang.rank), {}, []
        gang.track(weights=weights, last=last)
        for epoch in gang.epochs(1):
            began_in = os.getpid()
            for batch in epoch.batches(10):
                stop_once_saved(gang, name, stop)
                cache.ids, last["first"] = batch["id"], int(batch["id"][0])
                gradient[:2] = len(cache.ids), cache.ids.sum()
                weights += gang.all_reduce(gradient)[:2]
                draws.append(gang.all_gather((rng.random(), random.random(), np.random.random())))
            assert began_in == os.getpid()
        return weights.tolist(), cache.rank, draws

    return fit


def test_named_scratch_values_go_on_and_generators_get_new_seeds():
    stopped(with_scratch("scratch", 4), "scratch", 2)
    values = train(
        with_scratch("scratch", None), "scratch", 4, resume=True, own=["cache", "gradient", "first", "draws"]
    ).values
    assert [value[:2] for value in values] == [([ROWS, sum(range(ROWS))], rank) for rank in range(4)]
    draws = [number for step in values[0][2] for rank in step for number in rank]
    assert len(set(draws)) == len(draws)


@pytest.mark.parametrize(
    ("workers", "size", "message"),
    [
        (3, 10, r"workers was 2 and is now 3.*changed=\['workers'\]"),
        (2, 7, r"batch size is 7, but .* had 10.*changed=\['batch_size'\]"),
    ],
)
def test_a_change_that_is_not_named_is_refused_and_the_checkpoint_stays(workers, size, message, tmp_path):
    name, setting = f"unnamed {size}", tmp_path / "size"

    def fit(gang):
        for epoch in gang.epochs(1):
            for _ in epoch.batches(int(os.readlink(setting))):
                stop_once_saved(gang, name, None if os.path.exists(tmp_path / "go") else 3)

    setting.symlink_to("10")
    stopped(fit, name, 2)
    (tmp_path / "go").touch(), setting.unlink(), setting.symlink_to(str(size))
    with pytest.raises(dl.ResumeError, match=message):
        train(fit, name, workers, resume=True, changed=[])
    assert train(fit, name, workers, resume=True).steps == 3 + -(-(ROWS - 60) // (workers * size))


def test_a_finished_run_takes_more_epochs_at_another_size():
    train(order_sensitive(1), "finished", 2)
    assert train(order_sensitive(3, size=11), "finished", 3, resume=True).values[0][0] == 3 * ROWS


@pytest.mark.parametrize("name", ["averaged", "ddp"])
def test_a_pytorch_model_goes_on_with_more_workers(name):
    torch = pytest.importorskip("torch")
    from drumline.torch import average_gradients, init_process_group

    def make(stop):
        def fit(gang):
            layers = torch.nn.Linear(1, 4), torch.nn.BatchNorm1d(4), torch.nn.Dropout(), torch.nn.Linear(4, 1)
            model = forward = torch.nn.Sequential(*layers)
            if name == "ddp":
                init_process_group(gang)
                forward = torch.nn.parallel.DistributedDataParallel(model)
            optimiser = torch.optim.AdamW(model.parameters())
            scheduler = torch.optim.lr_scheduler.StepLR(optimiser, 1)
            gang.track(model=model, optimiser=optimiser, scheduler=scheduler)
            for epoch in gang.epochs(2):
                for batch in epoch.batches(20):
                    stop_once_saved(gang, name, stop)
                    optimiser.zero_grad()
                    loss = forward(torch.from_numpy(batch["id"]).float()[:, None]).square().mean()
                    loss.backward()
                    if forward is model:
                        average_gradients(gang, model)
                    optimiser.step()
                scheduler.step()
                gang.report(loss=loss)
            return model[0].weight.tolist(), int(optimiser.state[model[0].weight]["step"])

        return fit

    stopped(make(4), name, 2)
    result = train(make(None), name, 3, resume=True, own=["loss"])
    assert result.values == [(result.values[0][0], result.steps)] * 3


def test_len_counts_the_whole_epoch_through_a_restart_and_a_resize():
    def make(name, stop, size):
        def fit(gang):
            counts, steps = [], 0
            for epoch in gang.epochs(2):
                before = len(epoch.batches(size))
                batches = epoch.batches(size)
                for steps, _ in enumerate(batches, 1):
                    crash_once_saved(gang, name, 6)
                    stop_once_saved(gang, name, stop)
                    assert len(batches) >= steps
                counts.append((steps, len(batches), before))
            return counts

        return fit

    result = train(make("len", None, 10), "len", 2)
    assert (result.values[0], result.generations) == ([(21, 21, 21)] * 2, 2)
    stopped(make("len-resized", 3, 10), "len-resized", 2)
    counts = train(make("len-resized", None, 20), "len-resized", 3, resume=True, own=["steps"]).values[0]
    assert [count[:2] for count in counts] == [(3 + 6, 3 + 6), (7, 7)]


@pytest.mark.parametrize(("workers", "size", "count"), [(3, 10, 7 + 9), (2, 20, 7 + 7)])
def test_values_that_the_epoch_computed_from_the_size_take_the_new_one(workers, size, count, request):
    def make(options):
        def run_epoch(gang, batches, seen, share):
            length = len(batches)
            began_at = gang.step
            seen_before = int(seen.sum())
            for batch in batches:
                crash_once_saved(gang, name, 4)
                stop_once_saved(gang, name, options.stop)
                seen += gang.all_reduce(np.array([len(batch["id"])]))
            return share, length, began_at, seen_before

        def fit(gang):
            ranks = gang.size
            seen = np.zeros(1, np.int64) * ranks
            for epoch in gang.epochs(1):
                share = 1 / ranks
                found = run_epoch(gang, epoch.batches(options.size), seen, share)
            return found

        return fit

    stopped(make(SimpleNamespace(stop=7, size=10)), name := request.node.name, 2)
    resumed = make(SimpleNamespace(stop=None, size=size))
    assert train(resumed, name, workers, resume=True).values[0] == (1 / workers, count, 0, 0)


def test_an_edited_constant_reaches_the_function_that_runs_the_saved_epoch():
    def make(stop, rate):
        def fit(gang):
            def run_epoch(epoch, rate):
                for _ in epoch.batches(10):
                    stop_once_saved(gang, "edited", stop)
                return rate

            for epoch in gang.epochs(1):
                used = run_epoch(epoch, rate)
            return used

        return fit

    stopped(make(3, 0.1), "edited", 2)
    assert train(make(None, 0.2), "edited", 2, resume=True, changed=["rate", "stop"]).values == [0.2, 0.2]


def test_a_modules_constant_is_not_blamed_for_an_item_that_set_up_code_assigns():
    def make(stop):
        def fit(gang):
            token = secrets.randbelow(ROWS)
            sent = np.zeros(gang.size)
            sent[gang.rank] = token
            for epoch in gang.epochs(1):
                for _ in epoch.batches(10):
                    stop_once_saved(gang, "token", stop)
                    width = gang.all_reduce(sent).size
            return width

        return fit

    stopped(make(3), "token", 2)
    assert train(make(None), "token", 3, resume=True, own=["width"]).values == [3] * 3


def test_a_value_of_both_the_size_and_the_epochs_start_is_right():
    def make(stop):
        def fit(gang):
            for epoch in gang.epochs(2):
                ends_at = gang.step + len(epoch.batches(10))
                for _ in epoch.batches(10):
                    stop_once_saved(gang, "both", stop)
            return ends_at

        return fit

    stopped(make(24), "both", 2)
    result = train(make(None), "both", 3, resume=True, own=["ends_at"])
    assert result.values == [21 + 3 + 12] * 3 and result.steps == 36


def test_init_from_starts_at_step_0_from_the_tracked_state():
    def warm(gang):
        assert gang.step == 0 or gang.generation
        return order_sensitive(1, at_step=lambda gang: crash_once_saved(gang, "warm", 2))(gang)

    train(order_sensitive(2), "cold", 2)
    result = train(warm, "warm", 3, data=dl.range(100), init_from="cold")
    assert (result.steps, result.generations, result.values[0][0]) == (4, 2, 2 * ROWS + 100)
    # Each night may start from the last one of the same name, also if it is lost before its first checkpoint.
    crash = order_sensitive(1, at_step=lambda gang: gang.generation or os.kill(os.getpid(), signal.SIGKILL))
    assert train(crash, "warm", 1, data=dl.range(10), init_from="warm").values[0][0] == 2 * ROWS + 110


@pytest.mark.parametrize(
    ("source", "tracked", "message"),
    [
        ("never run", {}, "no saved checkpoint named 'never run'"),
        ("source", {"bias": np.zeros(3)}, "'bias' is tracked now.*only: weights"),
        ("source", {"weights": np.zeros(4)}, "'weights' does not fit"),
    ],
)
def test_init_from_refuses_what_does_not_fit(source, tracked, message):
    dl.train(lambda gang: gang.track(weights=np.ones(3)), workers=1, name="source")
    with pytest.raises(dl.ResumeError, match=message):
        dl.train(lambda gang: gang.track(**tracked), workers=1, init_from=source)


def test_init_from_refuses_what_an_object_cannot_load():
    class Model:
        def state_dict(self):
            return {}

        def load_state_dict(self, state):
            raise RuntimeError("size mismatch")

    first = dl.train(lambda gang: gang.track(model=Model()), workers=1)
    with pytest.raises(dl.ResumeError, match=r"Leave out init_from.*size mismatch"):
        dl.train(lambda gang: gang.track(model=Model()), workers=1, init_from=first.run)


def test_min_workers_keeps_all_ranks_on_fewer_slots():
    assert dl.train(lambda gang: gang.size, workers=8, min_workers=2).values == [8] * 8
    with pytest.raises(dl.GangRefusedError):
        dl.train(lambda gang: None, workers=999, min_workers=2)
    with pytest.raises(ValueError, match="min_workers"):
        dl.train(lambda gang: None, workers=2, min_workers=3)


def test_a_rank_without_a_slot_of_its_own_can_wait_for_a_task():
    def fit(gang):
        for rank in range(gang.size):
            if rank == gang.rank:
                doubled = dl.get(dl.remote(lambda number: 2 * number).remote(rank), timeout=20)
            gang.barrier()
        return doubled

    assert dl.train(fit, workers=8, min_workers=2).values == list(range(0, 16, 2))
