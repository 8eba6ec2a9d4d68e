"""Holds a record against each promise. A check yields one sentence for each breach that it finds."""

import functools
import itertools
import json
import math
import re
from collections import Counter, defaultdict
from pathlib import Path

import numpy as np
import polars as pl

from tests.independent import clients
from tests.independent.program import EPOCHS, KEYS, RESUMED, ROWS, WIDE, WORKERS, digest

PARTIAL_SECONDS = 10
LONGEST_FAULT_S = 60  # With the repair that follows it.
LONGEST_HARM_S = 20  # Without it.
SKEW_S = 5  # A program may see a death before the controller does.
WIDE_FAULTS = "blackout", "overlap", "unlink"  # These reach more machines than their target.
MOST_TOPS = 3
BLANK_STATE = digest(np.zeros(40_000))
BULK_SUMS = [clients.BULK_ROWS] + [
    sum(range(clients.BULK_ROWS)) * n for n in range(1, clients.BULK_COLUMNS + 2)
]


def read(*folders):
    """The entries under the folders, by kind, in the order in which each process wrote them."""
    record = defaultdict(list)
    for path in sorted(path for folder in folders for path in Path(folder).rglob("*.jsonl")):
        for line in path.read_text().split("\n")[:-1]:  # A kill may cut the last line short.
            entry = json.loads(line)
            record[entry["kind"]].append(entry)
    return record


def grouped(entries, *fields):
    groups = defaultdict(list)
    for entry in entries:
        groups[tuple(entry[field] for field in fields)].append(entry)
    return groups


def where(entry):
    return ", ".join(f"{f} {entry[f]}" for f in ("run", "generation", "rank", "step") if f in entry)


def trails(record):
    """For each run, each rank's steps as [generation, epoch, ids, values, state]."""
    return {result["run"]: [value["trail"] for value in result["values"]] for result in record["result"]}


def gang_samples(record):
    """What each status said of each name's newest run. A name has a second run once it is resumed."""
    first_ids, samples = {}, []
    for status in record["status"]:
        for (name,), gangs in grouped(status["gangs"], "name").items():
            first = first_ids.setdefault(name, gangs[0]["run"])
            gang = max(gangs, key=lambda gang: gang["run"] != first)
            generation = gang["generation"] + RESUMED * (gang["run"] != first)
            times = {"asked": status["asked"], "time": status["time"]}
            samples.append({**gang, **times, "run": name, "generation": generation})
    return samples


def exact_members(record):
    for key, starts in grouped(record["restored"], "run", "generation", "rank").items():
        if len(starts) > 1 or starts[0]["size"] != WORKERS:
            yield f"{key} was started {len(starts)} times, in a gang of {starts[0]['size']}"
    sent = grouped(record["sent"], "run", "generation", "step")
    for key, answers in grouped(record["got"], "run", "generation", "step").items():
        inputs, first = sent[key], answers[0]
        if len({json.dumps([a["secrets"], a["floats"]]) for a in answers}) > 1:
            yield f"{key}: ranks got different bits"
        if not all(first["secrets"]) or any(first["secrets"][i["rank"]] != i["secret"] for i in inputs):
            yield f"{key}: the sum is not of this generation's inputs"
        if sorted(i["rank"] for i in inputs) == list(range(WORKERS)):
            exact = [math.fsum(column) for column in zip(*(i["floats"] for i in inputs), strict=True)]
            if not np.allclose(first["floats"], exact, rtol=0, atol=1e-9):
                yield f"{key}: got {first['floats']} for {exact}"
        elif not record["destroyed"]:
            yield f"{key} was summed from ranks {[i['rank'] for i in inputs]}"
        if "wide" in first:
            right = digest(np.arange(WIDE) * sum(first["secrets"])), first["secrets"]
            if any((answer["wide"], answer["gathered"]) != right for answer in answers):
                yield f"{key}: a long sum or a gather is wrong"


def no_aborted_work(record):
    """Each checkpoint that anyone saw must be a beginning of the history that made the result."""
    final = trails(record)
    for seen in record["loaded"] + record["restored"]:
        if seen["run"] in final:
            history = [step[0] for step in final[seen["run"]][seen.get("rank", 0)]]
            if seen["makers"] != history[: len(seen["makers"])]:
                yield f"{where(seen)}: a checkpoint holds steps that were later made again"
    for run, ranks in final.items():
        if len({tuple(step[0] for step in trail) for trail in ranks}) > 1:
            yield f"{run}: the ranks' states come from different generations"


def each_row_once(record):
    sent = {(e["run"], e["generation"], e["rank"], e["step"]): e for e in record["sent"]}
    totals = [sum(range(key, ROWS, KEYS)) for key in range(KEYS)]
    for result in record["result"]:
        run, consumed = result["run"], defaultdict(list)
        for rank, value in enumerate(result["values"]):
            if len(value["trail"]) != result["steps"] or value["ended_epochs"] != list(range(EPOCHS)):
                yield f"{run}, rank {rank}: {len(value['trail'])} steps, epochs {value['ended_epochs']}"
            for step, (generation, epoch, ids, values, _) in enumerate(value["trail"]):
                consumed[epoch] += ids
                if values != [row + totals[row % KEYS] for row in ids]:
                    yield f"{run}, rank {rank}, step {step}: rows have wrong values"
                written = sent.get((run, generation, rank, step))
                if written["ids"] != ids if written else not record["destroyed"]:
                    yield f"{run}, rank {rank}, step {step}: the state holds a batch that was not delivered"
        for epoch in range(EPOCHS):
            if sorted(consumed[epoch]) != list(range(ROWS)):
                yield f"{run}, epoch {epoch}: {len(consumed[epoch])} rows, not each of {ROWS} once"


def saved_on_two_machines(record):
    for entry in record["event"]:
        event = entry["event"]
        if event["kind"] == "checkpoint saved" and len(set(event["text"].split(" on ")[1].split(", "))) < 2:
            yield f"{event['subject']} was acknowledged with one copy: {event['text']}"
    names = {gang["run"]: gang["name"] for status in record["status"] for gang in status["gangs"]}
    for entry in record["disks"]:
        for run, saved in entry["saved"].items():
            holders = [
                machine
                for machine, artifacts in entry["disks"].items()
                if any(names.get(owner, owner) == run and step >= saved for owner, step in artifacts)
            ]
            if len(holders) < 2:
                yield f"{run} was saved at step {saved}, but only {holders} had it when all were killed"
    for end in record["end"]:
        if end["scarce"]:
            yield f"lost copies of {end['scarce']} were not replaced"


def resumes_from_newest(record):
    samples, final = grouped(gang_samples(record), "run"), trails(record)
    firsts = grouped(record["sent"], "run", "generation", "rank")
    for start in record["restored"]:
        run, rank, step = start["run"], start["rank"], len(start["makers"])
        earlier = [s["saved_step"] or 0 for s in samples[run,] if s["generation"] < start["generation"]]
        if step < max(earlier, default=0):
            yield f"{where(start)} began at step {step}, after {max(earlier)} was saved"
        if (batches := firsts[run, start["generation"], rank]) and batches[0]["step"] != step:
            yield f"{where(start)} had the state of step {step}, but went on from {batches[0]['step']}"
    for seen in record["restored"] + record["loaded"]:
        if seen["run"] in final:
            states = [BLANK_STATE] + [step[4] for step in final[seen["run"]][seen.get("rank", 0)]]
            step = seen.get("step", len(seen["makers"]))
            if states[step : step + 1] != [seen["state"]]:
                yield f"{where(seen)}: the restored state is not that of step {step}"


def no_stale_answers(record):
    """No answer knows less than one that was given before it was asked for. One clock times them all."""
    answers = [{**s, "step": s["saved_step"] or 0} for s in gang_samples(record)] + record["loaded"]
    answers += [{**e, "step": 0} for e in record["unloaded"] if e["error"] == "ResumeError"]
    for same_run in grouped(answers, "run").values():
        for field in "step", "generation":
            known = [answer for answer in same_run if field in answer]
            for answer in known:
                best = max((a[field] for a in known if a["time"] < answer["asked"]), default=answer[field])
                if answer[field] < best:
                    yield f"{answer['run']}: {field} {answer[field]} was answered after {best}"
    for before, after in itertools.pairwise(record["status"]):
        saved = {gang["name"] for gang in before["gangs"] if gang["saved_step"]}
        forgotten = saved - {gang["name"] for gang in after["gangs"]} - ended_in(before)
        if forgotten and before["time"] < after["asked"]:
            yield f"status forgot {sorted(forgotten)}"


def ended_in(status):
    return {gang["name"] for gang in status["gangs"] if gang["state"] in ("finished", "failed")}


def results_last(record):
    kept = {entry["run"]: entry["step"] for entry in record["loaded"] if entry["last"]}
    starts = grouped(record["restored"], "run")
    for (run,), results in grouped(record["result"], "run").items():
        first = min(results, key=lambda result: result["time"])
        if kept.get(run) != first["steps"]:
            yield f"{run} ended at step {first['steps']}, but its last checkpoint is of {kept.get(run)}"
        if any(result["values"] != first["values"] for result in results):
            yield f"{run} returned different values to two attempts of its program"
        if "submitted" in run and any(s["generation"] >= first["generations"] for s in starts[run,]):
            yield f"{run} called its function after it had ended"


def all_slots_or_none(record):
    for (run,), samples in grouped(gang_samples(record), "run").items():
        for (partial, _), spell in itertools.groupby(
            samples, lambda s: (0 < s["slots_held"] < s["slots_needed"], s["generation"])
        ):
            spell = list(spell)
            if partial and spell[-1]["asked"] - spell[0]["time"] > PARTIAL_SECONDS:
                yield f"{run} held part of its slots for {spell[-1]['asked'] - spell[0]['time']:.0f} s"
        if any(s["slots_held"] and s["state"] == "queued" for s in samples):
            yield f"{run} held slots while it was queued"
    for status in record["status"]:
        for node in status["nodes"]:
            if node["slots_used"] > node["slots"]:
                yield f"{node['id']} used {node['slots_used']} of {node['slots']} slots"
    for gang in record["gang"]:
        if (
            gang.get("error") != "GangRefusedError"
            and gang.get("answer") != [gang["workers"]] * gang["workers"]
        ):
            yield f"a gang was neither whole nor refused: {gang}"


def bounded_stores(record):
    for status in record["status"]:
        for node in status["nodes"]:
            if node["store_bytes"] > node["store_capacity"]:
                yield f"{node['id']} stored {node['store_bytes']} bytes in {node['store_capacity']}"
    for bulk in record["bulk"]:
        if bulk.get("answer") != BULK_SUMS:
            yield f"rows that overflowed the stores did not all come back: {bulk}"
    nodes = [node for status in record["status"] for node in status["nodes"]]
    stores = {node["id"]: node["store_capacity"] for node in nodes}
    must_spill = record["bulk"] and sum(stores.values()) < 200e6
    if must_spill and not any(node["spilled_bytes"] for node in nodes):
        yield "nothing was seen to spill, so the load did not press on the stores"
    for end in record["end"]:
        if end["held"]:
            yield f"slots, store and spill bytes outlived their jobs: {end['held']}"


def same_bits(record):
    [clean] = (ranks for run, ranks in trails(record).items() if run.endswith("-clean"))
    for entry in record["sent"] + record["got"]:  # Those of aborted generations too.
        _, epoch, ids, _, state = clean[entry["rank"]][entry["step"]]
        right = {"epoch": epoch, "ids": ids, "state": state}
        if any(entry.get(field, value) != value for field, value in right.items()):
            yield f"{where(entry)} differs from the clean run"
    for result in record["result"]:
        if [value["state"] for value in result["values"]] != [trail[-1][4] for trail in clean]:
            yield f"{result['run']} ended with other bits than the clean run"


@functools.cache
def query_answers():
    table = pl.DataFrame({"id": range(clients.TABLE_ROWS)})
    uneven = pl.DataFrame({"id": range(clients.UNEVEN_ROWS)})
    answers = clients.table_answers(table) | clients.uneven_answers(uneven)
    return {name: clients.frame_digest(frame) for name, frame in answers.items()}


def was_harmed(record, machine, since, until):
    """Whether a fault or a death may have reached that machine, or any, in that time."""
    faults = [each for each in record["fault"] if ":" in each["what"]]
    harms = [(e["time"], None if e["what"].startswith(WIDE_FAULTS) else e["target"]) for e in faults]
    events = (each["event"] for each in record["event"])
    harms += [(each["time"], each["subject"]) for each in events if each["kind"] == "node died"]
    return any(
        since <= at <= until + SKEW_S and (not machine or where in (None, machine)) for at, where in harms
    )


def right_answers(record):
    for entry in record["task"] + record["put"]:
        is_lost = entry["kind"] == "put" and entry.get("error") == "DataLostError"
        may_be_lost = is_lost and was_harmed(record, None, entry["time"] - LONGEST_FAULT_S, entry["time"])
        if not may_be_lost and entry.get("answer") != digest(np.arange(clients.VALUES) * entry["seed"]):
            yield f"a value is wrong or missing: {entry}"
    for entry in record["query"]:
        if entry.get("answer") != query_answers()[entry["name"]]:
            yield f"a query's rows are wrong or missing: {entry}"


def second_passes_move_no_row(record):
    """Where each pass runs depends on placement and faults. The rows and their order must not."""
    right = {"spilling": BULK_SUMS, "sparse": [clients.SPARSE_ROWS, sum(range(clients.SPARSE_ROWS))]}
    for name, sums in right.items():
        entries = [entry for entry in record["shuffle"] if entry["name"] == name]
        for entry in entries:
            if entry.get("answer", {}).get("sums") != sums:
                yield f"a shuffle's rows are wrong or missing: {entry}"
        if len(orders := {entry["answer"]["order"] for entry in entries if "answer" in entry}) != 1:
            yield f"the {name} shuffle gave its rows in {len(orders)} orders"
    for load in {"training", *right} - {entry["load"] for entry in record["split"]}:
        yield f"no {load} shuffle had a second pass"


def actors_in_order(record):
    counts, current, born_at = Counter(), None, 0
    for call in record["actor"]:
        if "error" in call:
            if call["error"] != "ActorDiedError":
                yield f"an actor's call failed: {call}"
            continue
        life, count, number = call["answer"]
        if number != call["number"] or count != counts[life] + 1 or (life != current and counts[life]):
            yield f"an actor's call was repeated, skipped, reordered or answered by a replaced actor: {call}"
        if current not in (None, life):
            if not was_harmed(record, current.split()[1], born_at - LONGEST_FAULT_S, call["time"]):
                yield f"the actor {current} died, and nothing had harmed its machine"
            born_at = call["time"]
        counts[life], current = count, life


def end_of(record, fault):
    ends = (each["time"] for each in record["healed"] if each["time"] >= fault["time"])
    return min(ends, default=fault["time"] + LONGEST_HARM_S)


def repeated_tops(record):
    """A top runs again, twice at most, only if a fault struck its machine while its process lived.

    It never does once a step has begun. A death is no excuse by itself, and neither is load.
    """
    faults = (e for e in record["fault"] if ":" in e["what"] and not e["what"].startswith(("slow", "cancel")))
    harms = [(fault["time"], end_of(record, fault), fault) for fault in faults]
    ends = {(e["job"], e["attempt"]): e["time"] + SKEW_S for e in record["top ended"]}
    for (job,), noted in grouped(record["top began"], "job").items():
        tops = [top for _, top in sorted({each["attempt"]: each for each in noted}.items())]
        steps = [e["attempt"] for e in record["step began"] if e.get("job") == job and "attempt" in e]
        if steps and tops[-1]["attempt"] > min(steps):
            yield f"{job} ran its top again, after a step had begun"
        if len(tops) > MOST_TOPS:
            yield f"{job} ran its top {len(tops)} times"
        for lost, later in itertools.pairwise(tops):
            if not any(
                began <= min(later["time"], ends.get((job, lost["attempt"]), math.inf))
                and lost["time"] - SKEW_S <= ended
                and (fault["what"].startswith(WIDE_FAULTS) or fault["target"] == lost.get("node"))
                for began, ended, fault in harms
            ):
                yield f"{job} ran its top again, and nothing had harmed it on {lost.get('node')}"


def programs_finish(record, kinds):
    """All programs finish, and the record has something for each check to judge."""
    yield from repeated_tops(record)
    for entry in record["exit"]:
        if entry["code"] != 0:
            yield f"{entry['name']} ended with {entry['code']}: {entry['output']}"
    for kind in (*kinds, "status", "exit", "end"):
        if not record[kind]:
            yield f"the record has no entry of kind {kind}"


def only_time_is_lost(record):
    yield from programs_finish(record, ["got", "loaded", "task", "actor", "query", "bulk", "gang"])
    for entry in record["stored"]:
        if "error" in entry:
            yield f"a put failed: {entry}"
    final = trails(record)
    for run in {entry["run"] for entry in record["train"]} - set(final):
        yield f"{run} gave no result"
    if not any(run.endswith("-clean") for run in final):
        yield "there is no clean run"


CHECKS = [
    exact_members,
    no_aborted_work,
    each_row_once,
    saved_on_two_machines,
    resumes_from_newest,
    no_stale_answers,
    results_last,
    all_slots_or_none,
    bounded_stores,
    same_bits,
    right_answers,
    second_passes_move_no_row,
    actors_in_order,
    only_time_is_lost,
]


def breaches(record, checks=CHECKS):
    return {check.__name__: found for check in checks if (found := list(check(record)))}


def fault_counts(record):
    return dict(Counter(re.sub(":[a-z]+", "", fault["what"], count=1) for fault in record["fault"]))


def summary(record):
    """How much there was to judge."""
    generations = grouped(record["restored"], "run", "generation")
    nodes = [node for status in record["status"] for node in status["nodes"]]
    return {
        "faults": fault_counts(record),
        "runs": len(trails(record)),
        "restarts": sum(generation > 0 for _, generation in generations),
        "restarts from a checkpoint": sum(bool(starts[0]["makers"]) for starts in generations.values()),
        "programs started again": len(record["train"]) - len({entry["run"] for entry in record["train"]}),
        "programs lost before their steps": len(record["lost at its top"]),
        "actor lives": len({call["answer"][0] for call in record["actor"] if "answer" in call}),
        "split shuffles": dict(Counter(load for load, _ in grouped(record["split"], "load", "shuffle"))),
        "most MB spilled": max((node["spilled_bytes"] for node in nodes), default=0) >> 20,
        **{
            kind: len(record[kind])
            for kind in ("got", "loaded", "status", "task", "actor", "query", "bulk", "shuffle")
        },
    }
