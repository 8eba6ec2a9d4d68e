"""One short run under faults must keep every promise, and its record, once doctored, must not."""

import pytest

from tests.independent import check
from tests.independent.support import first, is_rejected, run_locally, shift

FAULTS = ["kill:driver:empty", "pause:leader", "blackout:holder:old"]


@pytest.fixture(scope="module")
def record(tmp_path_factory):
    return run_locally(tmp_path_factory.mktemp("independent"), "--faults", *FAULTS)


def test_every_promise_holds_under_faults(record):
    assert check.breaches(record) == {}
    assert [fault["what"] for fault in record["fault"] if ":" in fault["what"]] == FAULTS
    assert check.summary(record)["restarts from a checkpoint"] > 0


def batch(record, step):
    return record["result"][0]["values"][1]["trail"][step][2]


def clean_input(record):
    return first(record, "sent", lambda entry: entry["run"].endswith("-clean"))


def restart(record):
    return first(record, "restored", lambda start: start["makers"] and start["generation"] >= check.RESUMED)


def sum_without_one_rank(record):
    key = first(record, "got", lambda entry: entry["step"] == 1)
    for got in record["got"]:
        if all(got[field] == key[field] for field in ("run", "generation", "step")):
            got["secrets"][2] = 0


def hold_half_a_gang(record):
    status = first(record, "status", lambda status: status["gangs"])
    for gang in status["gangs"]:
        gang["slots_held"] = 3
    record["status"] = [status, {**status, "asked": status["time"] + 11}]


def forget_a_commit(record):
    for gang in record["status"][-1]["gangs"]:
        gang["saved_step"] -= 1


def acknowledge_one_copy(record):
    event = {"kind": "checkpoint saved", "subject": "r1", "text": "step 5, on m1"}
    record["event"].append({"event": event})


def run_an_ended_run_again(record):
    start = first(record, "restored", lambda start: "submitted" in start["run"])
    record["restored"].append({**start, "generation": 99})


def repeat_an_actor_call(record):
    record["actor"].insert(0, first(record, "actor", lambda call: "answer" in call))


def end_a_healthy_actor(record):
    record["fault"] = record["event"] = []
    record["actor"].append({"answer": ["new m0", 1, 0], "number": 0, "time": 0})


def lose_a_put_before_any_fault(record):
    record["put"].append({"kind": "put", "error": "DataLostError", "seed": 1, "time": 0})


def repeat_a_top(record, at, times=2):
    record["top began"] += [{"job": "j0", "attempt": n, "node": "m0", "time": at} for n in range(times)]


def first_blackout(record):
    return first(record, "fault", lambda fault: fault["what"].startswith("blackout"))


def repeat_a_top_rightly(record):
    repeat_a_top(record, (blackout := first_blackout(record))["time"])
    assert not list(check.repeated_tops(record))
    return blackout


def repeat_a_top_that_had_ended(record):
    assert {e["job"] for e in record["step began"]} <= {e["job"] for e in record["top ended"]}
    ended_at = repeat_a_top_rightly(record)["time"] - check.SKEW_S - 1
    record["top ended"].append({"job": "j0", "attempt": 0, "time": ended_at})


def repeat_a_top_after_the_faults(record):
    repeat_a_top(record, max(check.end_of(record, each) for each in record["fault"]) + check.SKEW_S + 1)


def repeat_a_top_for(what, target):
    def doctor(record):
        record["fault"][:] = [repeat_a_top_rightly(record) | {"what": what, "target": target}]
        assert any(each.startswith("j0 ") for each in check.repeated_tops(record))

    return doctor


def keep_one_disk(record):
    record["disks"][0]["disks"] = {"m0": record["disks"][0]["disks"]["m0"]}


def give_a_resumed_run_other_bits(record):
    first(record, "result", lambda result: "resumed" in result["run"])["values"][0]["state"] = "other"


def reorder_a_shuffle(record):
    entry = record["shuffle"][0]
    record["shuffle"].append({**entry, "answer": {**entry["answer"], "order": ""}})


DOCTORED = {
    "a sum that lacks a rank": ("exact_members", sum_without_one_rank),
    "a frame of another generation": ("exact_members", lambda r: shift(clean_input(r), "secret")),
    "a wrong float sum": ("exact_members", lambda r: shift(clean_input(r)["floats"], 0, 1e-6)),
    "a wrong long sum": ("exact_members", lambda r: first(r, "got", lambda e: "wide" in e).update(wide="")),
    "two processes for one rank": ("exact_members", lambda r: r["restored"].append(r["restored"][0])),
    "aborted work in a checkpoint": ("no_aborted_work", lambda r: shift(restart(r)["makers"], -1)),
    "a dropped row": ("each_row_once", lambda r: batch(r, 3).pop()),
    "a repeated row": ("each_row_once", lambda r: batch(r, 3).append(batch(r, 4)[0])),
    "one acknowledged copy": ("saved_on_two_machines", acknowledge_one_copy),
    "one copy on disk": ("saved_on_two_machines", keep_one_disk),
    "an older checkpoint": ("resumes_from_newest", lambda r: restart(r).update(makers=[])),
    "a damaged state": ("resumes_from_newest", lambda r: restart(r).update(state="")),
    "a forgotten commit": ("no_stale_answers", forget_a_commit),
    "an ended run that runs again": ("results_last", run_an_ended_run_again),
    "a lost final checkpoint": ("results_last", lambda r: r["loaded"].clear()),
    "half a gang for 11 s": ("all_slots_or_none", hold_half_a_gang),
    "an overfull store": (
        "bounded_stores",
        lambda r: shift(r["status"][-1]["nodes"][0], "store_bytes", 2**30),
    ),
    "rows lost in a spill": ("bounded_stores", lambda r: shift(r["bulk"][0]["answer"], 0, -1)),
    "a leaked slot": ("bounded_stores", lambda r: r["end"][0].update(held={"m0": [1, 0, 0]})),
    "other bits": ("same_bits", lambda r: r["got"][-1].update(state="")),
    "an old run with new bits": ("same_bits", give_a_resumed_run_other_bits),
    "a row lost in a second pass": (
        "second_passes_move_no_row",
        lambda r: shift(r["shuffle"][0]["answer"]["sums"], 0, -1),
    ),
    "rows reordered by a second pass": ("second_passes_move_no_row", reorder_a_shuffle),
    "a load without second passes": ("second_passes_move_no_row", lambda r: r["split"].clear()),
    "a wrong task result": ("right_answers", lambda r: shift(r["task"][0], "seed")),
    "a wrong query result": ("right_answers", lambda r: r["query"][0].update(answer="")),
    "an actor's call made twice": ("actors_in_order", repeat_an_actor_call),
    "an actor that dies for no reason": ("actors_in_order", end_a_healthy_actor),
    "a put that is lost for no reason": ("right_answers", lose_a_put_before_any_fault),
    "stored steps that are lost": (
        "only_time_is_lost",
        lambda r: r["top began"].append(r["step began"][0] | {"attempt": 999}),
    ),
    "a top that is lost for no reason": ("only_time_is_lost", lambda r: repeat_a_top(r, 0)),
    "a top that is lost after its end": ("only_time_is_lost", repeat_a_top_that_had_ended),
    "a top that is lost on a whole cluster": ("only_time_is_lost", repeat_a_top_after_the_faults),
    "a top that is lost to load": ("only_time_is_lost", repeat_a_top_for("slow:driver", "m0")),
    "a top that is lost to another machine": ("only_time_is_lost", repeat_a_top_for("kill:member", "m1")),
    "a top that is lost again and again": (
        "only_time_is_lost",
        lambda r: repeat_a_top(r, first_blackout(r)["time"], times=4),
    ),
    "a job that gives up": ("only_time_is_lost", lambda r: r["exit"][0].update(code=75)),
    "a hung program": ("only_time_is_lost", lambda r: r["exit"][0].update(code="hung")),
    "an empty record": ("only_time_is_lost", lambda r: r.clear()),
}


@pytest.mark.parametrize("name", DOCTORED)
def test_a_doctored_record_is_rejected(record, name):
    promise, doctor = DOCTORED[name]
    assert is_rejected(record, getattr(check, promise), doctor)
