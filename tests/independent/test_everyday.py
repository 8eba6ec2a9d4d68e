"""One short run of the everyday load must keep every promise, and its record, once doctored, must not."""

import pytest

from tests.independent import check, check_everyday
from tests.independent.support import first, is_rejected, run_locally, shift


@pytest.fixture(scope="module")
def record(tmp_path_factory):
    options = ["--everyday", "--trainers", "untracked", "--faults", "kill:member:empty"]
    return run_locally(tmp_path_factory.mktemp("everyday"), *options)


def test_every_promise_holds_under_a_fault(record):
    assert check.breaches(record, check_everyday.CHECKS) == {}


def run_of(record, trainer):
    is_clean = check_everyday.is_clean
    return first(record, "trained", lambda run: run["trainer"] == trainer and not is_clean(run))


def value(record):
    return run_of(record, "untracked")["values"][0]


def lags(record):
    return first(record, "feature", lambda entry: entry["name"] == "lags")["answer"]


def start_a_run_twice(record):
    for status in record["status"]:
        status["gangs"] *= 2


DOCTORED = {
    "other bits": ("same_bits", lambda r: value(r).update(model="")),
    "a wrong step after a resize": (
        "resizing_changes_no_step",
        lambda r: run_of(r, "elastic").update(error=1e-6),
    ),
    "too few members": ("resizing_changes_no_step", lambda r: run_of(r, "elastic")["values"].pop()),
    "a row seen twice": ("each_row_once", lambda r: value(r)["times_seen"][1].update({"2": 1})),
    "a gap in the history": ("history_is_what_was_trained", lambda r: r["trained"][0]["history"].pop(5)),
    "an undone step": ("history_is_what_was_trained", lambda r: shift(r["trained"][0]["history"][5], 1)),
    "a lost history": ("history_is_what_was_trained", lambda r: [h.update(rows=None) for h in r["history"]]),
    "a write made twice": ("nothing_is_done_twice", lambda r: r["ledger"][0].update(nights=[3])),
    "a run made twice": ("nothing_is_done_twice", start_a_run_twice),
    "another day's rows": ("each_day_gets_its_rows", lambda r: r["days"].append({"run": "", "totals": []})),
    "a lost round": ("each_day_gets_its_rows", lambda r: r["doubled"].append({"run": "", "total": 4950})),
    "one rank's metric": ("metrics_cover_all_rows", lambda r: value(r).update(rmse=1e9)),
    "a cutoff that moved": ("one_cutoff_for_a_run", lambda r: shift(r["recent"][0]["epochs"][2], 0)),
    "a wrong window": ("features_equal_polars", lambda r: lags(r)["before"].update(exact=[])),
    "a wrong mean": ("features_equal_polars", lambda r: shift(lags(r)["recent"]["sums"], 0, 0.01)),
    "plain text": ("secrets_stay_secret", lambda r: r["wire"][0]["found"].update({"on the wire": True})),
    "an empty capture": ("secrets_stay_secret", lambda r: r["wire"][0].update(bytes=0)),
    "an empty record": ("only_time_is_lost", lambda r: r.clear()),
}


@pytest.mark.parametrize("name", DOCTORED)
def test_a_doctored_record_is_rejected(record, name):
    promise, doctor = DOCTORED[name]
    assert is_rejected(record, getattr(check_everyday, promise), doctor)
