"""Holds a record of the everyday load against each promise, as `check.py` does."""

import functools
from collections import Counter, defaultdict

import numpy as np
import polars as pl

from tests.independent import check, features
from tests.independent.check import grouped


def is_clean(entry):
    return "-clean" in entry["run"]


def same_bits(record):
    """Tracked or not, through restarts, moves and new attempts of the program."""
    steady_sized = [run for run in record["trained"] if run["trainer"] != "elastic"]
    for (trainer,), runs in grouped(steady_sized, "trainer").items():
        clean = next(filter(is_clean, runs), None)
        for run in runs:
            if not clean or any(run[field] != clean[field] for field in ("values", "steps")):
                yield f"{run['run']} ({trainer}) differs from the clean run"


def resizing_changes_no_step(record):
    """The model is the one that its batches give, and only a resume has changed its size."""
    for run in record["trained"]:
        if run["trainer"] == "elastic":
            values = run["values"]
            if not run["error"] < 1e-9 or any(value != values[0] for value in values):
                yield f"{run['run']}: its ranks differ, or its weights are off by {run['error']}"
            if len(values) != run["workers"] or (run["min_workers"] and len(values[0]["sizes"]) > 1):
                yield f"{run['run']} ended with {len(values)} members, after sizes of {values[0]['sizes']}"


def each_row_once(record):
    for run in record["trained"]:
        for value in run["values"]:
            if any(times != {"1": value["rows"]} for times in value["times_seen"]):
                yield f"{run['run']}: rows by the times that each epoch saw them: {value['times_seen']}"


def history_is_what_was_trained(record):
    """No step that a restart undid, and none missing unless the history is too long to keep whole."""
    newest, by_trainer = {}, grouped(record["trained"], "trainer")
    for run in sorted(record["trained"], key=lambda run: (run["trainer"] == "warm start", run["time"])):
        newest[run["run"]] = run["history"]
        losses, steps = run["values"][0]["losses"], [step for step, _ in run["history"]]
        if losses is None:  # A boosting library reports them itself.
            clean = next((each for each in by_trainer[run["trainer"],] if is_clean(each)), run)
            losses = [loss for _, loss in clean["history"]]
        if any(losses[step - 1 : step] != [loss] for step, loss in run["history"]):
            yield f"{run['run']}: its history has a loss that the result did not"
        is_whole = len(steps) == len(losses) if len(losses) <= 1000 else len(steps) >= 500
        if not is_whole or steps != sorted(set(steps)) or steps[-1] != run["steps"]:
            yield f"{run['run']}: its history has {len(steps)} of {len(losses)} steps, up to {steps[-1:]}"
    for kept in record["history"]:
        rows = [list(row.values()) for row in kept["rows"] or []]
        if rows != newest.get(kept["run"], rows):
            yield f"{kept['run']}: `drumline metrics` ends with another history than the result had"


def nothing_is_done_twice(record):
    for ledger in record["ledger"]:
        if not ledger["ids"] or ledger["nights"] != [2]:
            yield f"two writes that each add one gave {ledger}"
    last = max(record["status"], key=lambda status: status["time"], default={"gangs": []})
    for name, count in Counter(gang["name"] for gang in last["gangs"]).items():
        is_continued = name.endswith("-0.01") or "-resized" in name
        if count > 1 + is_continued:
            yield f"{name} was started {count} times"


def each_day_gets_its_rows(record):
    for days in record["days"]:
        if days["totals"] != [4950, 9900, 14850] * 2:
            yield f"{days['run']}: a day got another day's rows or result: {days['totals']}"
    for table in record["doubled"]:
        if table["total"] != 4950 * 2**9:
            yield f"{table['run']}: nine doublings in place gave {table['total'] / 4950} times the table"
    for regions in record["regions"]:
        if set(regions["outcomes"]) != {"finished"}:
            yield f"{regions['run']}: the models of its finished rounds loaded as {regions['outcomes']}"


def metrics_cover_all_rows(record):
    for run in record["trained"]:
        right = run["values"][0].get("rmse")
        if right and not np.isclose(reported := run["history"][-1][1], right, rtol=1e-5):
            yield f"{run['run']} reported an rmse of {reported}, and its model's is {right}"


def no_stale_answers(record):
    """A warm start has the name of an earlier run, but counts its own steps from 0."""

    def named(gang):
        return gang if "-resized" in gang["name"] else {**gang, "name": f"{gang['name']} {gang['run']}"}

    statuses = [{**status, "gangs": list(map(named, status["gangs"]))} for status in record["status"]]
    return check.no_stale_answers(defaultdict(list, status=statuses))


def one_cutoff_for_a_run(record):
    """A run on the rows since `now()` keeps the rows of one attempt, in all its epochs."""
    cutoffs = grouped(record["cutoff"], "run")
    for run in record["recent"]:
        first = run["epochs"][0][0]
        is_known = record["destroyed"] or first in [cutoff["first_row"] for cutoff in cutoffs[run["run"],]]
        if not is_known or any(epoch != [first, run["rows"] - first, 1] for epoch in run["epochs"]):
            yield f"{run['run']}: each epoch's first row, rows and most repeats are {run['epochs']}"


@functools.cache
def polars_answer(name, seed):
    query = (features.QUERIES | features.IN_FILES)[name]
    return features.answer(query, pl.DataFrame({"id": range(features.ROWS)}), seed)


def features_equal_polars(record):
    for entry in record["feature"]:
        right, got = polars_answer(entry["name"], entry["seed"]), entry.get("answer", {})
        if list(got) != list(right):
            yield f"{entry['name']} gave {entry.get('message', list(got))}"
            continue
        for name, column in right.items():
            is_exact = got[name]["exact"] == column["exact"]
            if not is_exact or not np.allclose(got[name]["sums"], column["sums"], rtol=1e-9, atol=1e-6):
                yield f"{entry['name']}, seed {entry['seed']}: {name} is {got[name]}, and in Polars {column}"
    for (name, seed), entries in grouped(record["feature"], "name", "seed").items():
        if len({str(entry["answer"]) for entry in entries if "answer" in entry}) > 1:
            yield f"{name}, seed {seed}: two runs gave different bits"


def secrets_stay_secret(record):
    for wire in record["wire"]:
        yield from (f"a secret was found: {place}" for place, found in wire["found"].items() if found)
        if wire["bytes"] < 500_000:
            yield f"the capture has only {wire['bytes']} bytes, fewer than the rows alone"


def only_time_is_lost(record):
    yield from check.programs_finish(record, ["trained", "recent", "feature", "history"])
    finished = [entry["run"] for entry in record["trained"] + record["recent"]]
    for run in {attempt["run"] for attempt in record["attempt"]} - set(finished):
        if not record["destroyed"]:
            yield f"{run} gave no result"


CHECKS = [
    same_bits,
    resizing_changes_no_step,
    each_row_once,
    history_is_what_was_trained,
    nothing_is_done_twice,
    each_day_gets_its_rows,
    metrics_cover_all_rows,
    one_cutoff_for_a_run,
    features_equal_polars,
    secrets_stay_secret,
    check.saved_on_two_machines,
    no_stale_answers,
    check.all_slots_or_none,
    check.bounded_stores,
    only_time_is_lost,
]


def summary(record):
    """How much there was to judge."""
    runs = {(run["trainer"], run["run"]): run["generations"] for run in record["trained"]}
    events = Counter(entry["event"]["kind"] for entry in record["event"])
    return {
        "faults": check.fault_counts(record),
        "runs": dict(Counter(trainer for trainer, _ in runs)),
        "runs of several generations": dict(Counter(trainer for (trainer, _), n in runs.items() if n > 1)),
        "programs started again": len(record["attempt"]) - len(grouped(record["attempt"], "run")),
        "runs of several sizes": sum(len(run["values"][0].get("sizes", [])) > 1 for run in record["trained"]),
        "trials": events["copy started"],
        "moves": events["gang moved"],
        "queries": len(record["feature"]),
        "bytes captured": sum(wire["bytes"] for wire in record["wire"]),
    }
