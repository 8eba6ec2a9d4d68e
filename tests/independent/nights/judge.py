"""Judges the record against arithmetic and the clean night, and must reject doctored records."""

import collections
import itertools
import json
import sys
from pathlib import Path

ROWS = {n: n * 7 % 101 * 3 + n * n % 100 for n in range(3000) if n * 7 % 101 != 13}
RANKS = 7


def read(folder):
    import polars as pl

    record = collections.defaultdict(list)
    for line in (folder / "record.jsonl").read_text().splitlines():
        record[(entry := json.loads(line))["kind"]].append(entry)
    for night in sorted({entry["night"] for entry in record["written"]}):
        record["ledger"].append(
            {"night": night, "ids": pl.read_parquet(folder / night / "ledger/*.parquet")["id"].to_list()}
        )
    return record


def gangs(record):
    return [(status, gang) for status in record["status"] for gang in status["gangs"]]


def exact_members(record):
    sent = collections.defaultdict(set)
    for e in record["sent"]:
        sent[e["night"], e["generation"], e["step"], e["rank"]].add(e["nonce"])
    for e in record["got"]:
        known = [n in sent[e["night"], e["generation"], e["step"], r] for r, n in enumerate(e["nonces"])]
        if known != [True] * RANKS or e["dealt"] != [nonce + e["rank"] for nonce in e["nonces"]]:
            yield e


def one_history(record):
    """All ranks hold the same steps, and the checkpoint is made of the sums of their batches."""
    for e in record["census"]:
        model = 0
        for step in zip(*e["histories"], strict=True):
            total = sum(sum(values) for _, _, values, _ in step)
            model = (model * 31 + total) % 1_000_000_007
            if any(got != [*step[0][3][:-1], total] for *_, got in step):
                yield e["night"], "ranks differ"
        if model != e["model"]:
            yield e["night"], "another model"


def each_row_once(record):
    for e, epoch in itertools.product(record["census"], range(3)):
        steps = [step for history in e["histories"] for step in history if step[0] == epoch]
        if sorted(row for step in steps for row in zip(step[1], step[2], strict=True)) != [*ROWS.items()]:
            yield e["night"], epoch
    stops = collections.Counter(n * n % 100 for n in ROWS)
    yield from (e["night"] for e in record["embed"] if e["counts"] != [2 * stops[n] for n in range(100)])


def same_bits(record):
    batches = [[[step[:3] for step in history] for history in e["histories"]] for e in record["census"]]
    yield from (e["night"] for e, own in zip(record["census"], batches, strict=True) if own != batches[0])
    yield from (e["night"] for e in record["embed"] if e["bits"] != record["embed"][0]["bits"])


def saved_for_good(record):
    newest = collections.Counter()
    for status, gang in gangs(record):
        if (step := gang["saved_step"] or 0) < newest[gang["run"]]:
            yield gang["name"], "fell", newest[gang["run"]], step, status["time"]
        newest[gang["run"]] = step
    for e in record["begin"]:
        saved = [
            g["saved_step"] or 0 for s, g in gangs(record) if g["name"] == e["run"] and s["time"] < e["time"]
        ]
        if e["step"] < max(saved, default=0):
            yield e


def two_zones(record):
    """Status names only live holders, so this is judged at the end. The rig also waits for it."""
    for gang in record["status"][-1]["gangs"]:
        if gang["saved_step"] and len({int(name[1]) % 3 for name in gang["saved_on"]}) < 2:
            yield gang["name"], gang["saved_on"]


def all_slots_or_none(record):
    since = {}
    for status, gang in gangs(record):
        if gang["state"] == "running" or not gang["slots_held"]:
            since.pop(gang["run"], None)
        elif status["asked"] - since.setdefault(gang["run"], status["time"]) > 10:
            yield gang["name"], status["time"]


def bounded_memory(record):
    nodes = [node for status in record["status"] for node in status["nodes"]]
    yield from (n for n in nodes if n["store_bytes"] > n["store_capacity"] or n["slots_used"] > n["slots"])
    for a, b in itertools.combinations([e for e in record["held"] if e["declared"]], 2):
        if a["host"] == b["host"] and b["began"] < a["time"]:
            yield "two declared tasks on one node", a, b


def nothing_twice(record):
    yield from (e["night"] for e in record["ledger"] if sorted(e["ids"]) != [-1, *ROWS])
    for a, b in itertools.combinations(record["attempt"], 2):
        if (a["night"] == b["night"]) != (a["once"] == b["once"]):
            yield a, b
    for done in record["census"]:
        if any(e["night"] == done["night"] and e["time"] > done["time"] for e in record["sent"]):
            yield done["night"], "a finished run took more steps"
    for done, e in itertools.product(record["exit"], record["attempt"]):
        if done["code"] == 0 and done["key"] == e["night"] and e["time"] > done["time"]:
            yield done["key"], "a finished key ran again"


def right_answers(record):
    yield from (e for e in record["answer"] if e["got"] != e["expected"])


def only_time_is_lost(record):
    yield from record["stuck"]
    cancelled = {e["key"] for e in record["fault"] if e["what"] == "cancel:program"}
    for e in record["exit"]:
        if e["code"] not in (0, 7) and not (e["code"] == 125 and e["key"] in cancelled):
            yield e
    yield from {e["night"] for e in record["attempt"]} - {e["night"] for e in record["embed"]}


def hold_part(record):
    for _, gang in gangs(record):
        gang.update(state="reserving", slots_held=1)


def plant(*path, value=None):
    """A defect that sets the record's value at that path, or else adds one to it."""

    def doctor(record):
        for key in path[:-1]:
            record = record[key]
        record[path[-1]] = record[path[-1]] + 1 if value is None else value

    return doctor


DEFECTS = {
    exact_members: [
        plant("got", -1, "nonces", 3),
        plant("got", -1, "dealt", 0),
        plant("got", -1, "generation"),
    ],
    one_history: [plant("census", -1, "model"), plant("census", -1, "histories", 2, 5, 3, 0)],
    each_row_once: [plant("census", -1, "histories", 2, 5, 1, 0), plant("embed", -1, "counts", 0)],
    same_bits: [plant("embed", -1, "bits", 0, value="other")],
    saved_for_good: [
        plant("begin", -1, "step", value=0),
        plant("status", -1, "gangs", 1, "saved_step", value=1),
    ],
    two_zones: [plant("status", -1, "gangs", 1, "saved_on", value=["m0", "m3"])],
    all_slots_or_none: [hold_part],
    bounded_memory: [plant("status", -1, "nodes", 0, "store_bytes", value=2**40)],
    nothing_twice: [
        plant("ledger", -1, "ids", value=[-1, *ROWS, *ROWS]),
        plant("attempt", -1, "night", value="clean"),
    ],
    right_answers: [plant("answer", -1, "got", value=[])],
    only_time_is_lost: [plant("exit", -1, "code", value=124)],
}


def judge(folder):
    record, failed = read(folder), False
    print({kind: len(entries) for kind, entries in record.items()})
    for promise, defects in DEFECTS.items():
        breaches, caught = list(promise(record)), 0
        for defect in defects:
            defect(doctored := read(folder))
            caught += len(list(promise(doctored))) > len(breaches)
        print(
            f"{promise.__name__}: {len(breaches)} breaches; caught {caught} of {len(defects)}", *breaches[:3]
        )
        failed |= bool(breaches) or caught < len(defects)
    return failed


if __name__ == "__main__":
    sys.exit(judge(Path(sys.argv[1])))
