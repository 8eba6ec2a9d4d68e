"""Holds a record against the promises. Each function yields the breaches of one."""

import json
from collections import Counter, defaultdict
from itertools import pairwise

from tests.faults.audit.programs import BATCH, EPOCHS, SAVE_EVERY, token, weight

PARTIAL_S = 10
REJOIN_S = 5


class Record:
    """`record[kind]` lists the entries in the order of their times, which may be wrong by `skew_s`.

    A record that `is_partial` lacks the files of a machine that was destroyed.
    """

    def __init__(self, folder, pattern="*.jsonl", skew_s=0, is_partial=False):
        self.folder, self._pattern, self.skew_s, self.is_partial = folder, pattern, skew_s, is_partial
        self._entries, self._offsets = defaultdict(list), Counter()
        folder.mkdir(exist_ok=True)

    def refresh(self):
        for path in self.folder.glob(self._pattern):
            with path.open("rb") as file:
                file.seek(self._offsets[path])
                lines = file.read().split(b"\n")[:-1]
            self._offsets[path] += sum(map(len, lines)) + len(lines)
            for entry in map(json.loads, lines):
                self._entries[entry["kind"]].append(entry)
        for entries in self._entries.values():
            entries.sort(key=lambda entry: entry["at"])
        return self

    def __getitem__(self, kind):
        return self._entries[kind]


def taken(record, clean):
    """The clean run's batches stand in for lost entries. The survivors' tokens show if that is wrong."""
    return clean["took"] * record.is_partial + record["took"]


def batches(entries):
    return {(each["step"], each["rank"]): each["ids"] for each in entries}


def exact_members(record, clean):
    ids, ranks = batches(taken(record, clean)), range(len(clean["trained"][0]["values"]))
    for got in record["got"]:
        step, rows = got["step"], [ids.get((got["step"], rank), []) for rank in ranks]
        if got["tokens"] != [[token(got["generation"], step, rank, rows[rank]) for rank in ranks]] * 2:
            yield f"an all_reduce does not have one token of each rank: {got}"
        if got["sums"][:2] != [sum(map(len, rows)), sum(weight(each, got["key"]) for each in rows)]:
            yield f"a map_reduce does not have each row once: {got}"
    for trained in record["trained"]:
        final = trained["values"][0][2]
        for loaded in record["loaded"]:
            made = [each for each in final.split() if int(each.split("@")[1]) < loaded["step"]]
            if loaded["generations"].split() != made:
                yield f"a checkpoint has work that the result, of{final}, has not: {loaded}"


def each_row_once(record, clean):
    entries, right = taken(record, clean), batches(clean["took"])
    ids, epochs = batches(entries), {each["step"]: each["epoch"] for each in entries}
    for took in record["took"]:
        if took["ids"] != right.get((took["step"], took["rank"])) or not took["is_whole"]:
            yield f"a batch is damaged, or is not the clean run's for its step and rank: {took}"
    for trained in record["trained"][:1]:
        count = len(trained["values"]) * BATCH * trained["steps"] // EPOCHS - 5
        for epoch in range(EPOCHS):
            seen = sorted(id for (step, _), each in ids.items() if epochs[step] == epoch for id in each)
            if seen != list(range(count)):
                yield f"epoch {epoch} has {len(set(seen))} of {count} rows, in {len(seen)} places"


def saved_for_good(record, clean):
    confirmed = [(each["at"], each["step"]) for each in record["loaded"]]
    confirmed += [(each["at"], each["saved_step"]) for each in record["status"] if each["saved_step"]]
    firsts = {began["life"]: began for began in reversed(record["began"])}
    for began in firsts.values():
        saved = max((step for at, step in confirmed if at + record.skew_s < began["at"]), default=0)
        if began["step"] < saved:
            yield f"step {saved} was saved, and then a gang began lower: {began}"
    steps = [each["step"] for each in record["loaded"]]
    if steps != sorted(steps):
        yield f"the loaded step fell: {steps}"
    for restored in record["restored"]:
        steps = [each["step"] for each in record["loaded"] if each["at"] > restored["since"]]
        if steps != [clean["trained"][0]["steps"]]:
            yield f"the backup lacks the finished run: it has steps {steps}"


def all_slots_or_none(record, clean):
    since = None
    for status in record["status"]:
        since = (since or status["at"]) if 0 < status["slots_held"] < status["workers"] else None
        if since and status["at"] - since > PARTIAL_S:
            yield f"a gang has held part of its slots for too long: {status}"


def bounded_memory(record, clean):
    yield from (f"a store is past its capacity: {each}" for each in record["status"] if each["overfull"])


def same_bits(record, clean):
    models = {each["step"] + 1: each["model"] for each in clean["got"]} | {0: [0, 0, 0]}
    spoilt = min((each["step"] for each in record["spoilt"]), default=len(models))
    for got in record["got"]:
        if got["model"] != models[got["step"] + 1] and got["step"] < spoilt:
            yield f"a member's model is not the clean run's: {got}"
    for loaded in record["loaded"]:
        if loaded["model"] != models[loaded["step"]]:
            yield f"a checkpoint is not the clean run's: {loaded}"
    [right] = clean["trained"]
    for trained in record["trained"]:
        if [each[:2] for each in trained["values"]] != [each[:2] for each in right["values"]]:
            yield f"the result is {trained['values']}, not {right['values']}"
        if trained["metrics"] != right["metrics"]:
            odd = set(map(tuple, trained["metrics"])) ^ set(map(tuple, right["metrics"]))
            yield f"the reports differ from the clean run's in {sorted(odd)}"


def done_once(record, clean):
    firsts = {once["key"]: once for once in reversed(record["once"])}
    for once in record["once"]:
        if once["value"] != firsts[once["key"]]["value"]:
            yield f"a step's result was {firsts[once['key']]}, and then {once}"
    for drew in record["drew"]:
        # A process can be paused inside a step. So the step's beginning counts.
        asked_at = drew.get("asked_at", drew["at"])
        if drew["key"] in firsts and asked_at > firsts[drew["key"]]["at"] + record.skew_s:
            yield f"a finished step was called again: {drew}"
    calls = Counter(each["key"] for each in record["called"])
    yield from (f"once({key!r}) called its function {n} times" for key, n in calls.items() if n > 1)
    for each in record["called twice"]:
        if len(set(each["values"])) > 1:
            yield f"once gave one process two values: {each}"
    for refused in record["refused"]:
        earlier = [
            each
            for each in record["calling"]
            if each["key"] == refused["key"] and each["at"] < refused["at"] + record.skew_s
        ]
        if len(earlier) < 2 and not record.is_partial:
            yield f"once was refused, though no other process had called it: {refused}"
    for trained in record["trained"][:1]:
        ranks = {each["rank"] for each in record["ended"]}
        if ranks != set(range(len(trained["values"]))) and not record.is_partial:
            yield f"some rank never ran the code below the loop: {record['ended']}"
        due = set(range(SAVE_EVERY - 1, trained["steps"], SAVE_EVERY))
        if (record.folder / "save").exists() and (missed := due - {each["step"] for each in record["wrote"]}):
            yield f"no copy saved its file in steps {missed}"
    for urgent in record["urgent"]:
        if set(urgent["values"]) != {len(urgent["values"])}:
            yield f"the urgent job got {urgent}"


def one_writer(record, clean):
    """A replaced member may write late only while its node runs on and is cut off, which is a known issue.

    A record of real machines does not say when they were cut off.
    """
    for before, after in pairwise(record["wrote"]):
        cuts = (each for each in record["cut"] if after["group"] in each["groups"])
        is_excused = record.skew_s or any(
            each["since"] < after["at"] < each["at"] + REJOIN_S for each in cuts
        )
        if after["generation"] == before["generation"] and after["step"] < before["step"]:
            yield f"{after} wrote over {before}"
        if after["generation"] < before["generation"] and not is_excused:
            yield f"a member of an aborted generation, {after}, wrote over {before}"


def drained_means_idle(record, clean):
    for drained in record["drained"]:
        for took in record["took"]:
            is_there = took["machine"] == drained["machine"] and took["group"] in drained["groups"]
            if is_there and drained["since"] + 0.5 < took["at"] < drained["at"] - record.skew_s:
                yield f"a member steps after {drained}: {took}"


PROMISES = (
    exact_members,
    each_row_once,
    saved_for_good,
    all_slots_or_none,
    bounded_memory,
    same_bits,
    done_once,
    one_writer,
    drained_means_idle,
)


def breaches(record, clean, promises=PROMISES):
    """The first breach of each promise that was broken."""
    found = {promise.__name__: next(promise(record.refresh(), clean), None) for promise in promises}
    return {name: breach for name, breach in found.items() if breach}
