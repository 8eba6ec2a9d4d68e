"""Tables beside warm starts, the compiler, DDP's buckets and a failing disk."""

import numpy as np
import polars as pl
import pytest

import drumline as dl
from drumline.runtime.context import current_worker
from tests.training.programs import crash_once_saved
from tests.training.tables.test_table_gradients import (
    check_against_pytorch,
    dt,
    embedding,
    loss_of,
    rows,
    torch,
)

pytestmark = pytest.mark.usefixtures("connected")


def counting(gang, lost_at=None):
    table = gang.table("stops", 5, 1, ids="stop", optimiser=dl.RowSGD(0.01), init=lambda ids: ids[:, None])
    for epoch in gang.epochs(1):
        for batch in epoch.batches(8):
            if lost_at:
                crash_once_saved(gang, "tuesday", lost_at)
            table.update(table.lookup(batch) - 9)
    return table.fetch(np.arange(5)).tolist()


def test_a_warm_table_with_a_function_as_init_restarts():
    dl.train(counting, rows(), workers=2, name="monday")
    options = {"workers": 2, "init_from": "monday", "checkpoint_every": 4}
    result = dl.train(lambda gang: counting(gang, 4), rows(), name="tuesday", **options)
    assert (result.generations, result.values) == (2, dl.train(counting, rows(), **options).values)


def test_a_renamed_table_starts_afresh_in_a_tracked_model():
    def fit(gang, name):
        model = dt.Embedding(gang.table(name, 5, 2, ids="stop", optimiser=dl.RowAdam(0.1), init=0))
        optimiser, used = torch.optim.SGD(model.parameters()), []
        gang.track(model=model)
        for epoch in gang.epochs(1):
            for batch in epoch.batches(8):
                loss_of(model, torch.from_numpy(batch["stop"])).backward()
                optimiser.step()
                used.append(batch["stop"].tolist())
        return used

    dl.train(lambda gang: fit(gang, "old"), rows(), workers=2, name="before")
    result = dl.train(lambda gang: fit(gang, "stops"), rows(), workers=2, name="after", init_from="before")
    check_against_pytorch("after", result.values)


@pytest.mark.parametrize("way", ["compiled", "views"])
def test_two_tables_in_a_wrapped_model(way):
    class Both(torch.nn.Module):
        def __init__(self, gang):
            super().__init__()
            self.stops = embedding(gang)
            self.others = dt.Embedding(gang.table("others", 5, 2, ids="stop", optimiser=dl.RowSGD(0.1)))

        def forward(self, ids):
            return loss_of(self.stops, ids) + loss_of(self.others, ids)

    def fit(gang):
        dt.init_process_group(gang)
        model, used = Both(gang), []
        if way == "views":
            model = torch.nn.parallel.DistributedDataParallel(model, gradient_as_bucket_view=True)
        else:
            model = torch.compile(model, backend="eager")
        optimiser = torch.optim.SGD(model.parameters())
        for epoch in gang.epochs(1):
            for batch in epoch.batches(8):
                model(torch.from_numpy(batch["stop"])).backward()
                optimiser.step()
                used.append(batch["stop"].tolist())
        return used

    check_against_pytorch(way, dl.train(fit, rows(), workers=2, name=way).values)


def test_a_nodes_copy_is_made_again_if_its_bytes_change():
    @dl.remote
    def look_up_twice(table):
        table.lookup(np.arange(5))
        [copy] = (path for path in current_worker().scratch.glob("table-*") if not path.suffix)
        with copy.open("r+b") as file:
            file.write(bytes(copy.stat().st_size))
        return table.lookup(np.arange(5)).tolist()

    [values] = dl.train(counting, rows(), workers=1, name="copied").values
    assert dl.get(look_up_twice.remote(dl.load_checkpoint("copied").tables["stops"])) == values


def test_a_copy_that_fails_leaves_nothing():
    def cut_short(blobs):
        yield bytes(4)
        raise dl.DataLostError("gone")

    @dl.remote
    def drafts_after_a_failure(table):
        vars(table).update(_read=cut_short, _content="never copied")
        with pytest.raises(dl.DataLostError):
            table.lookup(pl.Series([1]))
        return list(current_worker().scratch.glob("table-*.draft"))

    dl.train(counting, rows(), workers=1, name="failing")
    assert dl.get(drafts_after_a_failure.remote(dl.load_checkpoint("failing").tables["stops"])) == []


def test_compiled_code_may_call_from_numpy_beside_a_table():
    def fit(gang):
        embedding(gang)
        return torch.compile(lambda x: torch.from_numpy(x) * 2, backend="eager")(np.ones(1)).item()

    assert dl.train(fit, workers=1).values == [2]
