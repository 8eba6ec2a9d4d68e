"""Holds a record of the third load against each promise, as `check.py` does."""

import itertools
import re
from collections import Counter, defaultdict

from tests.independent import check
from tests.independent.check import LONGEST_HARM_S, grouped, was_harmed
from tests.independent.writers import CONFLICT, REGISTERS, RESTLESS, SHAPES

STEPS = ["token", *REGISTERS, "announce", "calls", "report"]
FIRST = "first"
LATEST_END_S = 60  # Faults may hold up the end of a name for so long.


def key_of(tag):
    return tag.partition(".")[0]


def confirmations(record):
    """When a client first heard that a key's write to a register was made."""
    heard = [(e["time"], e["key"], e["register"]) for e in record["written"]]
    heard += [
        (e["time"], e["key"], r) for e in record["step began"] for r in e.get("done", []) if r in REGISTERS
    ]
    return {(key, register): at for at, key, register in sorted(heard, reverse=True)}


def final(record, register):
    reads = [read for read in record["read"] if read["register"] == register]
    return max(reads, key=lambda read: read["asked"], default={}).get("tags") or []


def history(record, register):
    """The lists of tags that the register has had, oldest first."""
    if register != "keep":
        return [entry["tags"] for entry in record["version"] if entry["register"] == register]
    tags = final(record, register)
    return [tags[: n + 1] for n in range(len(tags))]


def each_write_once(record):
    stored, confirmed = {(e["register"], e["tag"]) for e in record["stored"]}, confirmations(record)
    for register in REGISTERS:
        tags = final(record, register)
        counts = Counter(map(key_of, tags))
        yield from (f"{register} has {n} writes of {key}" for key, n in counts.items() if n > 1)
        for key in {FIRST, *(key for key, each in confirmed if each == register)} - set(counts):
            yield f"{register} has lost the confirmed write of {key}"
        for tag in tags:
            if tag != FIRST and (register, tag) not in stored:
                yield f"{register} has {tag}, which nobody wrote"


def writes_are_whole(record):
    """One Delta commit is one write, and a reader sees a state that the register was really in."""
    histories = {register: history(record, register) for register in REGISTERS}
    for register, states in histories.items():
        for number, (before, tags) in enumerate(zip([[], *states], states, strict=False)):
            if tags is None or len(tags) != number + 1 or not set(before or []) < set(tags):
                yield f"version {number} of {register} is not the one before and one whole write: {tags}"
        if states[-1:] != [final(record, register)]:
            yield f"Drumline and another reader differ on {register}"
    for read in record["read"]:
        if read["tags"] not in histories[read["register"]]:
            yield f"a read of {read['register']} gave rows that it never had: {read['tags']}"


def no_stale_reads(record):
    confirmed = confirmations(record)
    for (register,), reads in grouped(record["read"], "register").items():
        for read in reads:
            due = {key for (key, each), at in confirmed.items() if each == register and at < read["asked"]}
            due.update(key_of(tag) for e in reads if e["time"] < read["asked"] for tag in e["tags"] or [])
            if missing := due - set(map(key_of, read["tags"] or [])):
                yield f"a read of {register} lacks {sorted(missing)}, which were known before it was asked"


def refusals_write_nothing(record):
    """A write is refused only for another's, and then leaves no row."""
    confirmed = confirmations(record)
    for refusal in (entry for entry in record["raised"] if re.search(CONFLICT, entry["output"])):
        earlier = [entry for entry in record["stored"] if entry["time"] < refusal["time"]]
        last = max((e for e in earlier if e["key"] == refusal["key"]), key=lambda entry: entry["time"])
        register, tags = last["register"], final(record, last["register"])
        made = [entry for entry in earlier if entry["register"] == register and entry["tag"] in tags]
        if any(entry["key"] == last["key"] for entry in made):
            yield f"{last['key']} was told that nothing was written, and {register} has its rows"
        # A paused process may note its tag late, so any of the key's tags may be the refused one.
        since = min(e["time"] for e in earlier if (e["key"], e["register"]) == (last["key"], register))
        if register.endswith("append") or all(
            confirmed.get((e["key"], register), since) < since for e in made
        ):
            yield f"{last['key']} was refused, though nobody else had changed {register}"


def versions_never_change(record):
    for entry in record["read again"]:
        if entry["tags"] != entry["before"]:
            yield f"an open version of {entry['register']} changed from {entry['before']} to {entry['tags']}"
    yield from ("the first kept rows came back changed" for entry in record["base"] if not entry["is_right"])
    for night in record["night"]:
        if night["own"] not in history(record, "keep") or key_of(night["own"][-1]) != night["key"]:
            yield f"{night['key']} got rows from its keep that are not its own: {night['own']}"


def one_winner_of_a_name(record):
    for (number,), nights in grouped(record["night"], "number").items():
        claims = [night["claim"] for night in nights]
        if claims != claims[:1] * len(claims) or claims[0] not in [[night["key"]] for night in nights]:
            yield f"the nights of number {number} reused {claims}"


def kept_on_two_machines(record):
    for entry in record["disks"]:
        holders = defaultdict(set)
        for machine, artifacts in entry["disks"].items():
            for owner, volume in artifacts:
                holders[owner, volume].add(machine)
        listed = [
            each for kept in record["kept"] if kept["time"] < entry["time"] for each in kept["versions"]
        ]
        for version in {each["version"] for each in listed if re.search("/(base|claim)", each["name"])}:
            if min((len(on) for (owner, _), on in holders.items() if owner == version), default=0) < 2:
                yield f"{version} was not on two disks when all machines were killed"
    for end in record["kept at the end"]:
        names = [each["name"].rpartition("/")[2] for each in end["versions"]]
        if sorted(names) != sorted({"keep", "base", *(f"claim{e['number']}" for e in record["night"])}):
            yield f"once all jobs had ended, the cluster kept {names}"
        yield from (
            f"lost copies were not replaced: {each}" for each in end["versions"] if each["copies"] < 2
        )


def names_last_their_days(record):
    """The days begin after the step has asked, and before the next step does anything."""
    for (key,), looks in grouped(record["name sought"], "key").items():
        asks = [entry for entry in record["keep asked"] if entry["key"] == key]
        due = {
            tag: min(e["time"] + e["for_s"] for e in asks if e["tag"] == tag) for tag in ("old", "renewed")
        }
        first = min(look["asked"] for look in looks)
        latest = first + max(entry["for_s"] for entry in asks) + LATEST_END_S
        for look in looks:
            if not look["found"] and look["time"] < due["renewed"]:
                yield f"{key} lost its name {due['renewed'] - look['time']:.1f} s early"
        if any(look["found"] and look["asked"] > latest for look in looks):
            yield f"{key} had its name long after its days"
        if first < due["old"] and any(
            e["key"] == key and e["renewed"] != ["old"] for e in record["outlasted"]
        ):
            yield f"{key} was made again, where it should have been reused"


def readers_outlast_a_name(record):
    for key in {e["key"] for e in record["name sought"]} - {e["key"] for e in record["outlasted"]}:
        yield f"{key} could not read its rows once their days were over"
    for entry in record["outlasted"]:
        if [entry["old"], entry["new"]] != [["old"], ["new"]] or entry["renewed"] not in (
            ["old"],
            ["renewed"],
        ):
            yield f"{entry['key']} read other rows once their days were over: {entry}"


def finished_steps_are_final(record):
    """A job's attempts order its processes, however late a paused one writes."""
    for (key,), starts in grouped([e for e in record["step began"] if "key" in e], "key").items():
        if len({start["token"] for start in starts} - {None}) > 1:
            yield f"the steps of {key} got different results of one step"
        redone = Counter(
            e["step"] for e in record["raised"] + record["cut off"] if e["key"] == key and "step" in e
        )
        for start in starts:
            step, attempt = start["step"], start["attempt"]
            if start["done"] != STEPS[: STEPS.index(step)]:
                yield f"{key} began {step} after {start['done']}"
            if any(step in other["done"] and other["attempt"] < attempt for other in starts):
                yield f"{key} ran the finished step {step} again"
            calls = [e for e in record["calling"] if (e["key"], e["step"]) == (key, step)]
            if sum(call["attempt"] < attempt for call in calls) > redone[step]:
                yield f"{key} ran {step} again, unasked, after its call had begun"
        if sum(start["step"] == "announce" for start in starts) > 1 + redone["announce"]:
            yield f"{key} repeated a step that is not repeatable"


def stored_runs_once(record):
    gangs = [gang for status in record["status"] for gang in status["gangs"]]
    for (name,), samples in grouped(gangs, "name").items():
        if len(runs := {gang["run"] for gang in samples}) > 1:
            yield f"{name} was begun as {sorted(runs)}"
    for night in record["night"]:
        if night["values"] != [{"times": [1], "tags": [" ".join(night["own"] or [])]}] * 2:
            yield f"{night['key']} did not train on each of its own rows once an epoch: {night['values']}"


def shapes_change_no_bit(record):
    clean = {e["epochs"]: e["values"] for e in record["model"] if e["key"].endswith("-clean")}
    for entry in record["model"]:
        if entry["values"] != clean.get(entry["epochs"]):
            yield f"{entry['key']}, as {entry['shape']}, ended with other bits than the clean run"
        if any(value["times"] != [1] or value["wrong_sums"] for value in entry["values"]):
            yield f"{entry['key']} missed or repeated a row or a rank: {entry['values']}"


def options_by_key(record):
    return {entry["key"]: (SHAPES | RESTLESS)[entry["shape"]] for entry in record["model"]}


def all_slots_or_none(record):
    """With `min_workers`, a gang is whole once all its ranks run, on that many slots or more."""
    shapes = options_by_key(record)

    def judged(gang):
        least = shapes.get(gang["name"], {}).get("min_workers")
        shares = least and gang["state"] == "running" and len(gang["members"]) == gang["slots_needed"]
        return gang | {"slots_needed": least} if shares else gang

    samples = [status | {"gangs": [*map(judged, status["gangs"])]} for status in record["status"]]
    return check.all_slots_or_none(record | {"status": samples})


def widths_stay_in_range(record):
    shapes = options_by_key(record)
    for seat in record["seat"]:
        if seat["key"] in shapes and seat["width"] > shapes[seat["key"]].get("slots_per_worker", [1])[-1]:
            yield f"a member used more slots than it may: {seat}"


def only_time_is_lost(record):
    yield from check.programs_finish(
        record, ["night", "model", "read", "read again", "version", "kept at the end"]
    )
    reported = {entry["key"] for entry in record["night"] + record["model"] + record["outlasted"]}
    yield from (f"{e['key']} gave no result" for e in record["submitted"] if e["key"] not in reported)
    cancels = [fault["time"] for fault in record["fault"] if fault["what"].startswith("cancel")]
    for entry in record["cancelled"]:
        if not any(at < entry["time"] for at in cancels):
            yield f"{entry['key']} was cancelled, and nobody had asked"
    for entry in record["cut off"]:
        if not was_harmed(record, None, entry["since"] - LONGEST_HARM_S, entry["time"]):
            yield f"a step of {entry['key']} was cut off without a fault"
    for entry in record["raised"]:  # A program that was not submitted may lose its job, but no rows.
        is_cut_off = entry.get("error") == "ClusterUnavailableError"
        is_cut_off &= was_harmed(record, None, entry["time"] - check.LONGEST_FAULT_S, entry["time"])
        if not (is_cut_off or re.search(CONFLICT, entry["output"])):
            yield f"{entry['key']} failed: {entry}"


CHECKS = [
    each_write_once,
    writes_are_whole,
    no_stale_reads,
    refusals_write_nothing,
    versions_never_change,
    one_winner_of_a_name,
    kept_on_two_machines,
    names_last_their_days,
    readers_outlast_a_name,
    finished_steps_are_final,
    stored_runs_once,
    shapes_change_no_bit,
    widths_stay_in_range,
    check.saved_on_two_machines,
    check.no_stale_answers,
    all_slots_or_none,
    check.bounded_stores,
    only_time_is_lost,
]


def changes_of_width(record):
    """Those of one process, between two of its steps."""
    for seats in grouped(record["seat"], "key", "generation", "rank", "node").values():
        widths = dict(sorted((seat["step"], seat["width"]) for seat in seats)).values()
        yield from (pair for pair in itertools.pairwise(widths) if pair[0] != pair[1])


def restarts_into_layouts(record):
    """The gang ended a generation by choice, and its ranks then took steps on other nodes."""
    names = {gang["run"]: gang["name"] for status in record["status"] for gang in status["gangs"]}
    seats = grouped(sorted(record["seat"], key=lambda seat: seat["step"]), "key", "generation")
    for event in (entry["event"] for entry in record["event"]):
        if chosen := re.match(r"generation (\d+): .*it moves to other nodes", event["text"]):
            key, old = names.get(event["subject"]), int(chosen[1])
            before = {seat["rank"]: seat["node"] for seat in seats[key, old]}
            after = {seat["rank"]: seat["node"] for seat in reversed(seats[key, old + 1])}
            if before and after and Counter(before.values()) != Counter(after.values()):
                yield event


def exercised(record):
    """What a run must have had, or some checks have judged nothing."""
    s3_writes = [key for key, register in confirmations(record) if register.startswith("s3_")]
    ended = {look["key"] for look in record["name sought"] if not look["found"]}
    return {
        "changes of width": len([*changes_of_width(record)]),
        "restarts into another layout": len([*restarts_into_layouts(record)]),
        "Delta writes on S3": len(s3_writes),
        "expiries of kept rows": len(ended & {entry["key"] for entry in record["outlasted"]}),
    }


def summary(record):
    """How much there was to judge."""
    events = Counter(entry["event"]["kind"] for entry in record["event"])
    kinds = "step began", "read", "read again", "raised", "cut off", "cancelled", "status"
    return {
        "faults": check.fault_counts(record),
        "writes": dict(Counter(register for _, register in confirmations(record))),
        "nights": len(grouped(record["night"], "key")),
        "models": dict(Counter(shape for _, shape in grouped(record["model"], "key", "shape"))),
        "events": {kind: n for kind, n in events.items() if re.match("gang|replica", kind)},
        "aimed at": dict(Counter(entry["at"] for entry in record["aimed"])),
        "mishaps of S3 commits": dict(Counter(entry["mishap"] for entry in record["s3 commit"])),
        "renewals": len({e["key"] for e in record["outlasted"] if e["renewed"] == ["old"]}),
        **{kind: len(record[kind]) for kind in kinds},
    }
