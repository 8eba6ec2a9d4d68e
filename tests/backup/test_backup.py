"""Real clusters, lost with all of their disks."""

import contextlib
import json
import os
import re
import shutil
import signal
import sqlite3
import textwrap
from pathlib import Path

import pytest

from tests.support.processes import is_running, kill_group
from tests.support.waiting import wait_for

pytestmark = pytest.mark.usefixtures("only_loopback")

# Its weights fill several packs. Steps are slow while a file exists.
FIT = """
    import os, sys, time, zlib
    import numpy as np
    import drumline as dl

    slow = os.environ["SLOW"]

    def fit(gang):
        weights = np.random.default_rng(0).random(2_500_000)
        gang.track(weights=weights)
        for epoch in gang.epochs(1):
            for batch in epoch.batches(2):
                weights[:100] += gang.all_reduce(np.array([np.sqrt(batch["id"]).sum()])) * weights[:100] % 1
                gang.report(first=weights[0])
                time.sleep(0.2 * os.path.exists(slow))

    def report(result):
        weights = dl.load_checkpoint(sys.argv[2]).state["weights"]
        print(result.steps, result.metrics["step"].min(), zlib.crc32(weights))

    options = eval(f"dict(workers=2, {sys.argv[1]})")
"""
TRAIN = f"{FIT}    report(dl.train(fit, dl.range(2000), **options))"
TRAIN_AS_STEPS = f"""{FIT}
    dl.step(lambda: dl.later(dl.train, fit, dl.range(2000), **options), repeatable=True, name="result")
    dl.step(report, repeatable=True)
"""
LOAD = "import drumline as dl, sys; saved = dl.load_checkpoint(sys.argv[1]); print(saved.run, saved.outcome)"


def train(cluster, name, more="", slow="no such file"):
    return cluster.start(TRAIN, f"name={name!r}, {more}", name, env={"SLOW": str(slow)})


def lose(cluster):
    cluster.kill(*(path.stem for path in (cluster.dir / "run").glob("*.pid")))


def test_a_new_cluster_loads_starts_from_and_resumes_runs_with_their_bits(make_cluster, tmp_path):
    backup, slow = tmp_path / "backup", tmp_path / "slow"
    old = make_cluster(backup=backup)
    clean = train(old, "monday").wait().stdout
    warm = train(old, "tuesday", "init_from='monday'").wait().stdout
    slow.touch()
    train(old, "monday", slow=slow)
    wait_for(lambda: list(backup.glob("completed/r3.*.generation0.*")), "a copy of the running run")
    lose(old)

    new = make_cluster(up=False).unlock(backup)
    assert "holds 3 runs" in new.cli("up", "--nodes=3", "--slots=2", f"--backup={backup}").stdout
    assert new.cli("checkpoints", "list").stdout.count("the backup") == 3
    assert new.run(LOAD, "monday").stdout == "r1 finished\n"
    assert train(new, "wednesday", "init_from='monday'").wait().stdout == warm != clean
    resumed = train(new, "monday", "resume=True, changed=['slow']").wait()
    assert resumed.stdout == clean
    assert re.search(r"resumes from step \d+, which is from the backup and [\d min]+ s old", resumed.stderr)
    assert new.run(LOAD, "monday").stdout == "r5 finished\n"

    new.cli("checkpoints", "delete", "tuesday")
    kept = ["r1", "r4", "r5"]
    wait_for(lambda: sorted(path.name[:2] for path in backup.glob("runs/*")) == kept, "the rest to be pruned")

    old.cli("up", check=False)
    refused = train(old, "monday").wait(check=False)
    assert "a newer cluster has taken over" in refused.stderr


def test_loading_and_init_from_need_no_old_token(make_cluster, tmp_path):
    old = make_cluster(backup=tmp_path / "backup")
    clean = train(old, "monday").wait().stdout
    warm = train(old, "tuesday", "init_from='monday'").wait().stdout
    lose(old)

    new = make_cluster(backup=tmp_path / "backup")
    assert new.token != old.token
    assert new.run(LOAD, "monday").stdout == "r1 finished\n"
    assert train(new, "wednesday", "init_from='monday'").wait().stdout == warm != clean


def test_a_backup_in_s3_waits_out_an_outage_holds_no_keys_and_notices_damage(make_cluster, s3_store):
    def start():
        cluster = make_cluster(up=False)
        cluster.env |= {name.upper(): value for name, value in options.items()}
        return cluster.up(nodes=3, slots=2, backup="s3://bucket/models/")

    options = s3_store.options(aws_access_key_id="made-up-id", aws_secret_access_key="made-up-secret")
    old = start()
    s3_store.refuse = lambda request: (503, "SlowDown")
    program = train(old, "monday")
    old.wait_for_status(lambda status: [run["state"] for run in status["gangs"]] == ["finished"])
    wait_for(lambda: any(event["kind"] == "backup failed" for event in old.json("events")), "an event")
    assert program.returncode is None and old.json("jobs")[0]["state"] == "running"
    s3_store.refuse = lambda request: None
    program.wait()
    lose(old)
    assert not any(b"made-up" in key.encode() + data for key, data in s3_store.objects.items())

    (pack,) = (key for key in s3_store.objects if re.search(r"ended.*pack-1$", key))
    intact = s3_store.objects[pack]
    s3_store.objects[pack] = bytes([intact[0] ^ 1]) + intact[1:]
    new = start()
    assert re.search(r"DataLostError.* is damaged: pack-1", new.run(LOAD, "monday", check=False).stderr)
    s3_store.objects[pack] = intact
    wait_for(lambda: new.run(LOAD, "monday", check=False).stdout == "r1 finished\n", "the mended copy")


def test_a_run_that_raises_is_copied_before_its_program_goes_on(make_cluster, tmp_path):
    program = """
        import os, signal, sys
        import numpy as np
        import drumline as dl

        def fit(gang):
            gang.track(weights=(weights := np.random.default_rng(0).random(5_000_000)))
            for epoch in gang.epochs(10**6):
                for _ in epoch.batches(1):
                    weights[:1] += gang.all_reduce(np.ones(1))
                    if os.path.exists(stop):
                        raise ValueError("made-up-secret")

        controller, stop = int(sys.argv[1]), sys.argv[2]
        try:
            dl.train(fit, dl.range(1000), workers=2, name="stopped")
        except dl.TaskError:
            os.killpg(controller, signal.SIGKILL)
            os._exit(0)
    """
    old = make_cluster(backup=tmp_path / "backup")
    running = old.start(program, old.pid("c0"), tmp_path / "stop")
    wait_for(lambda: list(tmp_path.glob("backup/runs/*.generation0.*/run-*")), "a copy of the running run")
    (tmp_path / "stop").touch()
    running.wait()
    assert make_cluster(backup=tmp_path / "backup").run(LOAD, "stopped").stdout == "r1 raised\n"
    assert not any(b"made-up" in path.read_bytes() for path in tmp_path.glob("backup/runs/*/*"))


def test_a_lost_description_is_refused_by_name_until_its_run_is_given_up(make_cluster, tmp_path):
    old = make_cluster(backup=(backup := tmp_path / "backup"))
    for _ in range(2):
        train(old, "monday").wait()
    wait_for(lambda: len(list(backup.glob("runs/*"))) == 2, "the running copies to be pruned")
    lose(old)
    (description,) = backup.glob("runs/r2.*/run-*")
    description.unlink()

    new = make_cluster(up=False).unlock(backup)
    named = f"{description.parent} is damaged"
    assert named in new.cli("up", "--nodes=3", "--slots=2", f"--backup={backup}", check=False).stderr
    assert named in new.run(LOAD, "monday", check=False).stderr
    (backup / "completed" / description.parent.name).unlink()
    shutil.rmtree(description.parent)
    wait_for(lambda: new.run(LOAD, "monday", check=False).stdout == "r1 finished\n", "the run before")


def test_the_backup_outlasts_a_missing_mount_and_a_lost_setting(make_cluster, tmp_path):
    cluster = make_cluster(backup=(backup := tmp_path / "backup"))
    cluster.down()
    settings = json.loads((file := cluster.dir / "cluster.json").read_text())
    file.write_text(json.dumps(settings | {"backup": None}))  # As 0.3.0 rewrites it.
    volume = backup.rename(tmp_path / "volume")
    backup.mkdir()
    assert "holds no backup" in cluster.cli("up", check=False).stderr
    program = train(cluster, "monday")
    cluster.wait_for_status(lambda status: [run["state"] for run in status["gangs"]] == ["finished"])
    assert program.returncode is None
    volume.replace(backup)  # This fails unless the mount point is still empty.
    program.wait()
    cluster.down()
    assert "backup" not in cluster.cli("up", "--backup=").stdout.replace(str(cluster.dir), "")
    assert make_cluster(backup=backup).run(LOAD, "monday").stdout == "r1 finished\n"


def test_a_new_cluster_does_not_take_a_bare_mount_point_for_an_empty_backup(make_cluster, tmp_path):
    train(old := make_cluster(backup=(volume := tmp_path / "volume")), "monday").wait()
    old.down()
    assert "already holds a backup" in old.cli("backup", "init", volume, check=False).stderr
    (point := tmp_path / "point").mkdir()
    new = make_cluster(up=False).unlock(volume)
    refused = new.cli("up", "--nodes=3", "--slots=2", f"--backup={point}", check=False)
    assert refused.returncode and "holds no backup" in refused.stderr
    assert "holds no backup" in train(new, "monday").wait(check=False).stderr
    volume.replace(point)  # This fails unless the mount point is still empty.
    wait_for(lambda: new.run(LOAD, "monday", check=False).stdout == "r1 finished\n", "the mounted backup")


@pytest.mark.parametrize("how", ["down", "SIGTERM"])
def test_a_clean_stop_leaves_the_newest_saved_step_in_the_backup(make_cluster, tmp_path, how):
    old = make_cluster(backup=(backup := tmp_path / "backup"))
    (slow := tmp_path / "slow").touch()
    train(old, "monday", slow=slow)
    copy = wait_for(lambda: list(backup.glob("completed/r1.*.generation0.*")), "a copy of the running run")
    copied = int(re.search(r"step(\d+)", copy[0].name)[1])
    old.wait_for_status(lambda status: status["gangs"][0]["saved_step"] > copied)
    if how == "SIGTERM":
        os.killpg(pid := old.pid("c0"), signal.SIGTERM)
        wait_for(lambda: not is_running(pid), "the controller to end")
    assert old.cli("down", check=False).returncode == (how == "SIGTERM")  # No leader is left to look.
    old.cli("up", "--backup=")
    [saved], [restored] = old.status()["gangs"], make_cluster(backup=backup).status()["gangs"]
    assert restored["saved_step"] == saved["saved_step"] > copied


def test_up_reports_its_own_clusters_backup(make_cluster, tmp_path):
    other, cluster = make_cluster(nodes=1, backup=tmp_path / "other"), make_cluster(up=False)
    variables = {"DRUMLINE_ADDRESS": other.address, "DRUMLINE_TOKEN": other.token}
    cluster.cli("backup", "init", tmp_path / "own")
    said = cluster.cli("up", "--nodes=1", f"--backup={tmp_path / 'own'}", env=variables).stdout
    assert f"{tmp_path / 'own'} holds 0 runs" in said


def test_the_next_leader_goes_on_copying_and_an_agent_ends_with_its_controller(make_cluster, tmp_path):
    cluster = make_cluster(controllers=3, backup=tmp_path)
    pid = cluster.pid(cluster.leader())
    with open(f"/proc/{pid}/task/{pid}/children") as file:
        children = [int(child) for child in file.read().split()]
    maps = {child: Path(f"/proc/{child}/maps").read_text() for child in children}
    (agent,) = (child for child in children if "msgspec" in maps[child])
    assert "numpy" not in maps[agent] and "polars" not in maps[agent]
    os.kill(pid, signal.SIGKILL)
    wait_for(lambda: not is_running(agent), "the agent to end")
    kill_group(pid)  # It may be empty already.
    train(cluster, "monday").wait()
    assert list(tmp_path.glob("runs/r1.*.ended.*/run-*"))


@pytest.mark.parametrize(
    ("place", "message"),
    [
        ("s3://id:secret@bucket/prefix", "AWS_* variables"),
        ("gs://bucket", "takes a folder, or s3://"),
        ("{cluster}/backup", "would be lost with the cluster's folder"),
        ("{file}", "the backup cannot be read"),
    ],
)
def test_up_refuses_a_backup_that_cannot_work(make_cluster, place, message):
    cluster = make_cluster(up=False)
    place = place.format(cluster=cluster.dir, file=cluster.write(""))
    refused = cluster.cli("up", "--nodes=1", f"--backup={place}", check=False)
    assert refused.returncode and message in refused.stderr and "secret" not in refused.output


def test_a_finished_key_does_nothing_on_a_new_cluster(make_cluster, tmp_path):
    (backup := tmp_path / "backup").mkdir()
    (script := tmp_path / "bill.py").write_text(f"open({str(tmp_path / 'bills')!r}, 'a').write('x')")
    for _ in range(2):
        cluster = make_cluster(backup=backup)
        cluster.cli("submit", "--key=tuesday", script)
        cluster.close()
    assert (tmp_path / "bills").read_text() == "x"
    assert not any("tuesday" in path.name for path in backup.rglob("*"))


STAGES = """
    import shutil, sys, uuid
    import polars as pl
    import drumline as dl

    root, step = sys.argv[1], dl.step(repeatable=True)

    def write(count, name, **options):
        return dl.later(dl.range(count).write_parquet, f"{root}/{name}", **options)

    @step
    def clear():
        shutil.rmtree(f"{root}/cleared", ignore_errors=True)

    @step
    def fill():
        return write(3, f"cleared/{uuid.uuid4()}")

    @step
    def begin():
        return write(1, "added", overwrite=True)

    @dl.step
    def add():
        pl.DataFrame({"id": [1, 2]}).write_parquet(f"{root}/added/more.parquet")

    @step
    def id():
        return uuid.uuid4()

    @step
    def fresh(id):
        return write(3, id)

    @step
    def count(id):
        print("counts", *(dl.read_parquet(f"{root}/{each}").count() for each in ("cleared", "added", id)))
        raise RuntimeError("planned")
"""


def test_an_unfinished_key_on_a_new_cluster_does_not_mix_old_stages_with_new(make_cluster, tmp_path):
    def submit(cluster, key="night"):
        output = cluster.cli("submit", f"--key={key}", script, "--", tmp_path, check=False).output
        cluster.down()
        return output

    (script := tmp_path / "stages.py").write_text(textwrap.dedent(STAGES))
    first = make_cluster(nodes=2, backup=tmp_path / "backup")
    assert "counts 3 3 3" in submit(first)
    stranger = make_cluster(up=False)
    refused = stranger.cli("up", "--nodes=2", f"--backup={tmp_path / 'backup'}", check=False).stderr
    assert "backup unlock" in refused
    assert (
        "backup unlock" in stranger.cli("submit", "--key=night", script, "--", tmp_path, check=False).stderr
    )
    heir = make_cluster(nodes=2, backup=tmp_path / "backup")
    assert "counts 3 3 3" in submit(heir)
    assert "counts 3 3 3" in submit(heir.up(), "another")


def test_a_mount_that_is_missing_at_the_first_start_after_the_upgrade_is_noticed(make_cluster, tmp_path):
    cluster = make_cluster(backup=(backup := tmp_path / "backup"))
    train(cluster, "monday").wait()
    cluster.cli("down")
    # As release 0.4.0 left them.
    shutil.rmtree(backup / "id")
    with contextlib.closing(sqlite3.connect(cluster.dir / "controllers/c0/records.sqlite")) as records:
        records.executescript("DELETE FROM records WHERE key = 'backup/place'; DROP TABLE digest")
    backup.rename(tmp_path / "server"), backup.mkdir()
    assert "holds no backup" in cluster.cli("up", check=False).stderr
    assert not list(backup.iterdir())
    (tmp_path / "server").rename(backup)
    train(cluster, "monday").wait()
    assert len(list(backup.glob("completed/*"))) == 2
