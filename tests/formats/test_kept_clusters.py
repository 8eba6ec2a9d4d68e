"""Disks that an earlier build wrote still open, and their run resumes."""

import hashlib
import json
import shutil
from pathlib import Path

import msgspec
import pytest

from tests.formats.kept import CONTROLLERS, HERE, NODES, PROGRAM, TOKEN, put_back, up_with_kept_token

KINDS = "call-notes", "job-notes", "kept-note", "left-out-note", "stored-calls", "warm-runs", "write-notes"
OLD_NOTES = [path for kind in (*KINDS, "workers-write") for path in sorted(HERE.glob(f"{kind}-*"))]


def kept_cluster(make_cluster, store, release):
    cluster = up_with_kept_token(make_cluster(up=False), controllers=CONTROLLERS[store])
    put_back(store, release, cluster)
    if release != "0.1.0":  # From 0.3.0 on, a lone controller knows a copy of its files.
        cluster.cli("confirm-records")
    [listed] = cluster.json("checkpoints", "list")
    assert (listed["name"], listed["saved_step"]) == ("kept", 20)
    return cluster


@pytest.mark.parametrize(("store", "release"), [("sqlite", "0.1.0"), ("etcd", "0.1.0"), ("sqlite", "0.3.0")])
def test_an_earlier_run_loads_whole_and_is_not_resumed(make_cluster, store, release):
    cluster = kept_cluster(make_cluster, store, release)
    assert "init_from='r1'" in cluster.run(PROGRAM, "resume", check=False).stderr
    load = "import drumline as dl; state = dl.load_checkpoint('r1').state; "
    load += "print(len(state['table']), len(state['seen']['ids']))"
    assert cluster.run(load).stdout.split() == [str(2**17), "195"]
    start = "import drumline as dl; fit = lambda gang: gang.track(seen=(seen := {})) or len(seen['ids']); "
    start += "print(dl.train(fit, workers=1, init_from='r1').values)"
    assert cluster.run(start).stdout == "[195]\n"


def test_a_run_of_the_last_release_resumes_with_the_bits_of_a_straight_run(make_cluster):
    cluster = kept_cluster(make_cluster, "sqlite", "0.7.0")
    resumed = json.loads(cluster.run(PROGRAM, "resume").stdout)
    assert [rank[0] for rank in resumed] == [20, 20]
    # What `program.py straight` gives under 0.7.0. A new run's rows are scattered, so its bits are others.
    assert (
        hashlib.sha256(json.dumps([rank[1:] for rank in resumed]).encode()).hexdigest()[:16]
        == "c504a17a10b2ca7c"
    )


LOAD = """
    import drumline as dl
    kept = dl.load_checkpoint("kept", running=True)
    print(dl.load_checkpoint("teacher").state["weight"], kept.run, kept.step)
"""
START_FROM = """
    import drumline as dl

    def fit(gang):
        gang.track(weight=(weight := [7]))
        return weight

    try:
        dl.train(fit, workers=1, init_from="teacher")
    except dl.ResumeError as refusal:
        print("refused" if "changed=['weight.0']" in str(refusal) else refusal)
    print(dl.train(fit, workers=1, init_from="teacher", changed=["weight.0"]).values)
"""


@pytest.mark.parametrize("release", ["0.4.0", "0.5.0", "0.6.0"])
def test_a_half_finished_job_stops_and_keeps_its_runs(make_cluster, release):
    put_back("job", release, cluster := up_with_kept_token(make_cluster(up=False)))
    cluster.cli("confirm-records")
    ended = cluster.cli("logs", "--follow", "j1", check=False)
    assert ended.returncode == 75 and "--redo program" in ended.stdout.splitlines()[-1]
    assert cluster.run(LOAD).stdout == "[3] r2 20\n"
    assert cluster.run(START_FROM).stdout == "refused\n[[3]]\n"


@pytest.mark.parametrize("kept", ["disks", "backup"])
def test_a_night_of_0_7_0_opens_whole_and_ends_by_the_upgrade_steps(make_cluster, kept):
    cluster = make_cluster(up=False)
    shutil.unpack_archive(HERE / "night-0.7.0.tar.gz", old := cluster.work / "old", filter="data")
    for name in "backup", "tables":
        (old / "work" / name).rename(cluster.work / name)
    cluster.with_token(TOKEN).begin_backup(cluster.work / "backup", "upgrade", "--from-0.7")
    if kept == "backup":
        up_with_kept_token(cluster, backup=cluster.work / "backup")
    else:
        up_with_kept_token(cluster).wipe("c0", *NODES)
        shutil.copytree(old / "cluster", cluster.dir, dirs_exist_ok=True)
        cluster.down(), cluster.up(backup=cluster.work / "backup"), cluster.cli("confirm-records")
    source = (HERE / "night_program.py").read_text()
    submit = "submit", "--key=night", cluster.write(source, "night_program.py")
    stopped = cluster.cli(*submit, check=False)
    assert stopped.returncode == 75 and "--redo program" in stopped.output, stopped.output
    assert cluster.run(LOAD).stdout == "[3] r2 20\n"

    rest = """
append(4)
print("tables", *(sorted(dl.read_parquet(f"tables/{each}").collect()["id"]) for each in ("trips", "scores")))
print("total", train(resume=True).values[0])
"""
    cluster.write(source.partition("if __name__")[0] + rest, "night_program.py")
    output = cluster.cli(*submit, "--redo=program").output
    assert "tables [0, 1, 2, 3, 4] [0, 0, 1, 1]" in output
    assert "resumes from step 20" in output and f"total {3 * sum(range(250))}" in output


def test_steps_go_on_beside_every_note_of_earlier_releases(make_cluster):
    notes = []
    for stored in map(Path.read_bytes, OLD_NOTES):
        is_list = isinstance(msgspec.msgpack.decode(stored), list)
        notes += map(bytes, msgspec.msgpack.decode(stored, type=list[msgspec.Raw]) if is_list else [stored])
    program = f"""
        import drumline as dl
        from drumline.protocol.call_messages import NoteCall

        session = dl.connect()
        for index, note in enumerate({notes}, 1000):
            session.run(session.leader.call(NoteCall(session.caller, index, note)))
        dl.step(lambda: 7, name="first")
        dl.step(lambda first: print("got", first), name="second")
    """
    cluster = make_cluster(nodes=2)
    assert len(notes) > 50 and "got 7" in cluster.cli("submit", cluster.write(program)).stdout
