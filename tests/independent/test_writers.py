"""One night of the third load must keep every promise, and its record, once doctored, must not.

The load's faults are left to `python -m tests.independent local --writers`.
"""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.independent import check, check_writers
from tests.independent.support import first, is_rejected, shift
from tests.independent.writers import Writers
from tests.support.cluster import Cluster

NIGHT = "record-a0"


@pytest.fixture(scope="module")
def record(tmp_path_factory):
    pytest.importorskip("deltalake")
    root = tmp_path_factory.mktemp("writers")
    (root / "record").mkdir()
    with contextlib.closing(Cluster(root)) as cluster, pytest.MonkeyPatch.context() as patch:
        patch.setenv("DRUMLINE_DIR", str(cluster.up(nodes=2, slots=2, memory="128MB").dir))
        load = Writers(root / "record", root)
        load.epochs, load.late_s = 1, 0
        load.run_clean()
        with ThreadPoolExecutor() as threads:
            threads.submit(load.job, "record-expiry0", "expiry", 1)
            load.job(NIGHT, "night", 0, series="a")
        load.visit("visit", "keep")
        load.is_repaired()
        load.read_last_checkpoints()
        load.wait_until_idle()
        load.store.shutdown()
        load.store.server_close()
    return check.read(root / "record")


def test_every_promise_holds_without_faults(record):
    assert check.breaches(record, check_writers.CHECKS) == {}


def test_the_summary_tells_what_the_load_lacked(record):
    assert list(check_writers.exercised(record).values()) == [0, 0, 2, 1]


def reads(record, register):
    return sorted((read for read in record["read"] if read["register"] == register), key=lambda e: e["asked"])


def last(record, register):
    return reads(record, register)[-1]["tags"]


def step(record, name):
    return first(record, "step began", lambda start: start.get("step") == name)


def run_again(record, name, later):
    record["step began"].append(step(record, name) | {"attempt": step(record, name)["attempt"] + later})


def refuse(record, key, register, after_s):
    stored = first(record, "stored", lambda entry: entry["register"] == register)
    record["stored"].append(stored := stored | {"key": key, "time": stored["time"] + after_s})
    if key != NIGHT:
        stored["tag"] = f"{key}.0"
    record["raised"].append(
        {"key": key, "time": stored["time"] + 1e-3, "output": "which would undo that change"}
    )


def keep_one_disk(record):
    versions = [[each["version"], 0] for each in record["kept"][0]["versions"]]
    record["disks"].append({"time": 1e12, "disks": {"m0": versions, "m1": versions}})
    assert not list(check_writers.kept_on_two_machines(record))
    record["disks"][0]["disks"].pop("m1")


def seek(record, after_s, found):
    at = min(each["time"] for each in record["keep asked"]) + after_s
    record["name sought"].append(record["name sought"][0] | {"asked": at, "time": at, "found": found})


def make_again(record):
    seek(record, 0, found=True)
    key = record["name sought"][0]["key"]  # Another night may really have looked too late to reuse them.
    next(each for each in record["outlasted"] if each["key"] == key)["renewed"] = ["renewed"]


def begin_a_run_twice(record):
    gangs = record["status"][-1]["gangs"]
    gangs.append(gangs[0] | {"run": "r99"})


def hold_part(shape="shared", **changes):
    """Four ranks on two slots are whole with `min_workers=2`. Any one change makes them a part."""

    def doctor(record):
        status = record["status"][-1]
        whole = {"name": "record-clean", "state": "running", "members": [{}] * 4, "slots_held": 2}

        def hold(shape, changes):
            gang = status["gangs"][0] | whole | {"slots_needed": 4} | changes
            record["model"][0] |= {"key": "record-clean", "shape": shape}
            record["status"] = [status | {"asked": at, "time": at, "gangs": [gang]} for at in (0, 11)]

        hold("shared", {})
        assert not list(check_writers.all_slots_or_none(record))
        hold(shape, changes)

    return doctor


def model(record, **changes):
    clean = record["model"][0]
    record["model"].append(clean | {"key": "other", "values": [each | changes for each in clean["values"]]})


def fail(record, kind, **facts):
    record[kind].append({"key": NIGHT, "since": 0, "time": 1, "output": "", **facts})


DOCTORED = {
    "an append made twice": ("each_write_once", lambda r: last(r, "append").append(f"{NIGHT}.0")),
    "a lost merge": ("each_write_once", lambda r: last(r, "merge").pop()),
    "an append to S3 made twice": ("each_write_once", lambda r: last(r, "s3_append").append(f"{NIGHT}.0")),
    "a lost merge on S3": ("each_write_once", lambda r: last(r, "s3_merge").pop()),
    "kept rows replaced unread": ("each_write_once", lambda r: last(r, "keep").pop(1)),
    "half a commit": ("writes_are_whole", lambda r: r["version"][0].update(tags=None)),
    "a commit too many": ("writes_are_whole", lambda r: r["version"].append(r["version"][-1])),
    "half a version read": ("writes_are_whole", lambda r: reads(r, "keep")[0].update(tags=None)),
    "a replaced version read": ("no_stale_reads", lambda r: last(r, "keep").pop()),
    "a refusal that wrote": ("refusals_write_nothing", lambda r: refuse(r, NIGHT, "merge", 0)),
    "a refusal without a rival": ("refusals_write_nothing", lambda r: refuse(r, "other", "merge", 1e6)),
    "an open version that changes": ("versions_never_change", lambda r: r["read again"][0].update(tags=[])),
    "damaged kept rows": ("versions_never_change", lambda r: r["base"][0].update(is_right=False)),
    "another's kept rows": ("versions_never_change", lambda r: r["night"][0].update(own=last(r, "keep"))),
    "two winners": ("one_winner_of_a_name", lambda r: r["night"].append(r["night"][0] | {"claim": ["b"]})),
    "kept on one disk": ("kept_on_two_machines", keep_one_disk),
    "a lost name": ("kept_on_two_machines", lambda r: r["kept at the end"][0]["versions"].pop()),
    "a name that ends early": ("names_last_their_days", lambda r: seek(r, 0, found=False)),
    "a name that never ends": ("names_last_their_days", lambda r: seek(r, 1e6, found=True)),
    "living rows made again": ("names_last_their_days", make_again),
    "new rows for an old reader": ("readers_outlast_a_name", lambda r: r["outlasted"][0].update(old=["new"])),
    "a member that is too wide": ("widths_stay_in_range", lambda r: shift(r["seat"][0], "width")),
    "fewer slots than the minimum": ("all_slots_or_none", hold_part(slots_held=1)),
    "shared slots without a rank": ("all_slots_or_none", hold_part(members=[{}] * 3)),
    "half of the slots reserved": ("all_slots_or_none", hold_part(state="reserving")),
    "shared slots without a minimum": ("all_slots_or_none", hold_part("plain")),
    "a second result": ("finished_steps_are_final", lambda r: step(r, "keep").update(token="")),
    "a skipped step": ("finished_steps_are_final", lambda r: step(r, "keep")["done"].pop()),
    "a finished step run again": ("finished_steps_are_final", lambda r: run_again(r, "token", 2)),
    "a step run again after its call": ("finished_steps_are_final", lambda r: run_again(r, "merge", 1.5)),
    "an unrepeatable step repeated": ("finished_steps_are_final", lambda r: run_again(r, "announce", 0)),
    "a run begun twice": ("stored_runs_once", begin_a_run_twice),
    "a run on other rows": ("stored_runs_once", lambda r: r["night"][0]["values"][0].update(tags=["first"])),
    "other bits": ("shapes_change_no_bit", lambda r: model(r, bits="")),
    "a sum that lacks a rank": (
        "shapes_change_no_bit",
        lambda r: shift(r["model"][0]["values"][0], "wrong_sums"),
    ),
    "lost rows": ("only_time_is_lost", lambda r: fail(r, "raised", error="DataLostError")),
    "a step cut off for no reason": ("only_time_is_lost", lambda r: fail(r, "cut off")),
    "an empty record": ("only_time_is_lost", lambda r: r.clear()),
}


@pytest.mark.parametrize("name", DOCTORED)
def test_a_doctored_record_is_rejected(record, name):
    promise, doctor = DOCTORED[name]
    assert is_rejected(record, getattr(check_writers, promise), doctor)
