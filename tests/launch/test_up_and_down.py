import json
import os
import socket
import stat
import subprocess
import sys
from pathlib import Path

import psutil
import pytest

from drumline.launch.local import FEWEST_FORKED_NODES
from drumline.launch.processes import Daemon, occupied_groups
from drumline.rpc.sockets import split_address
from tests.support.processes import is_running
from tests.support.waiting import wait_for


def pids(cluster):
    status = cluster.status()
    return {machine["id"]: machine["pid"] for machine in status["controllers"] + status["nodes"]}


def refusal(cluster, *arguments, env=None):
    run = cluster.cli(*arguments, check=False, env=env)
    assert run.returncode == 1 and run.stderr.startswith("error: ") and "Traceback" not in run.stderr
    return run.stderr


def test_a_new_cluster_is_ready_private_and_made_of_separate_machines(cluster):
    status = cluster.status()
    assert [(n["id"], n["state"], n["slots"], n["store_capacity"]) for n in status["nodes"]] == [
        (id, "alive", 2, 128 * 2**20) for id in ("n0", "n1", "n2")
    ]
    assert [controller["leader"] for controller in status["controllers"]] == [True]
    assert stat.S_IMODE((cluster.dir / "token").stat().st_mode) == 0o600
    for machine in status["controllers"] + status["nodes"]:
        process = psutil.Process(machine["pid"])
        assert os.getpgid(process.pid) == process.pid
        assert Path(machine["dir"]) == cluster.disk(machine["id"]) and Path(machine["dir"]).is_dir()
        assert cluster.token not in " ".join(process.cmdline())
        assert {c.laddr.ip for c in process.net_connections("tcp") if c.status == "LISTEN"} == {"127.0.0.1"}
    low, high = map(int, Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split())
    assert not low <= split_address(cluster.address)[1] <= high


def test_the_forked_nodes_of_a_large_cluster_work_and_end_one_by_one(make_cluster):
    cluster = make_cluster(nodes=FEWEST_FORKED_NODES, slots=1, memory="32MB")
    before = pids(cluster)
    assert len(before) == FEWEST_FORKED_NODES + 1 and all(os.getpgid(pid) == pid for pid in before.values())
    assert "joined" in (cluster.dir / "logs" / "n7.log").read_text()
    cluster.kill("n7")
    assert "Started: n7." in cluster.cli("up").stdout
    after = pids(cluster)
    assert [id for id in before if before[id] != after[id]] == ["n7"]
    assert (
        cluster.run("import drumline as dl; print(dl.range(10, blocks=2).collect()['id'].sum())").stdout
        == "45\n"
    )
    cluster.down()
    assert not occupied_groups(after.values())


def test_up_again_restarts_only_what_is_down(cluster):
    before = pids(cluster)
    cluster.kill("c0")
    cluster.wipe("n1")
    cluster.pause("n2")
    output = cluster.cli("up").stdout
    assert "Started: c0, n1." in output and "Paused, and left alone: n2." in output
    after = pids(cluster)
    assert [id for id in before if before[id] != after[id]] == ["c0", "n1"]


def test_down_ends_every_process_even_paused_ones_and_may_be_repeated(cluster):
    groups = pids(cluster).values()
    cluster.pause("n0")
    cluster.down()
    assert not occupied_groups(groups)
    assert "was not running" in cluster.cli("down").stdout


def test_a_reused_pid_is_neither_signalled_nor_taken_for_a_node(cluster):
    cluster.kill("n0")
    pid_file = cluster.dir / "run" / "n0.pid"
    with subprocess.Popen(
        [sys.executable, "-c", "input()"], stdin=subprocess.PIPE, start_new_session=True
    ) as other:
        stale = json.dumps(json.loads(pid_file.read_text()) | {"pid": other.pid})
        pid_file.write_text(stale)
        cluster.down()
        pid_file.write_text(stale)
        assert pids(cluster.up())["n0"] != other.pid
        assert Daemon.of(other.pid).running
        other.kill()


def test_two_ups_at_once_start_one_cluster(make_cluster):
    cluster = make_cluster(up=False)
    runs = [cluster.start_cli("up", "--nodes=2", "--memory=32MB") for _ in range(2)]
    assert sorted("Started: nothing" in run.wait().stdout for run in runs) == [False, True]


def test_a_running_cluster_can_grow_and_a_stopped_one_can_change(cluster):
    assert len(cluster.up(nodes=4).status()["nodes"]) == 4
    assert "drumline down" in refusal(cluster, "up", "--nodes=2")
    assert "drumline down" in refusal(cluster, "up", "--slots=5")
    cluster.down()
    assert "cannot change" in refusal(cluster, "up", "--controllers=3")
    nodes = cluster.up(nodes=2, slots=5).status()["nodes"]
    assert [(node["id"], node["slots"]) for node in nodes] == [("n0", 5), ("n1", 5)]
    assert cluster.disk("n3").exists()


def test_a_stopped_cluster_moves_off_a_port_that_was_taken(cluster):
    cluster.down()
    with socket.create_server(split_address(cluster.address)):
        assert len(cluster.up().status()["nodes"]) == 3


def test_a_process_that_cannot_start_is_named_with_its_reason_and_nothing_is_left(cluster):
    cluster.down()
    for path in cluster.disk("c0").iterdir():
        path.write_bytes(b"garbage" * 1000)
    error = refusal(cluster, "up")
    assert "c0 ended as it started" in error and "cannot open the records" in error
    assert not any(is_running(cluster.pid(id)) for id in ("n0", "n1", "n2"))


@pytest.mark.parametrize(
    ("option", "expected"),
    [
        ("--nodes=0", "1 to 2,000 nodes"),
        ("--slots=0", "at least one slot"),
        ("--memory=lots", "like 256MB"),
        ("--memory=2", "at least 16MB"),
        ("--controllers=2", "1 or 3"),
    ],
)
def test_a_bad_option_is_refused_before_anything_is_made(make_cluster, option, expected):
    cluster = make_cluster(up=False)
    assert expected in refusal(cluster, "up", option)
    assert not cluster.dir.exists()


def test_an_unknown_folder_format_is_refused(make_cluster):
    cluster = make_cluster(up=False)
    cluster.dir.mkdir()
    (cluster.dir / "cluster.json").write_text('{"version": 99}')
    assert "has format 99" in refusal(cluster, "up")


def test_without_etcd_the_install_command_is_given(make_cluster):
    cluster = make_cluster(up=False)
    assert "apt-get install etcd-server" in refusal(cluster, "up", "--controllers=3", env={"PATH": ""})


def test_three_controllers_keep_the_records_through_a_lost_leader_and_a_power_cut(make_cluster):
    cluster = make_cluster(controllers=3, nodes=2)
    assert sorted(c["leader"] for c in cluster.status()["controllers"]) == [False, False, True]
    cluster.cli("submit", cluster.write("print('hello')"))
    leader = cluster.leader()
    assert [child.name() for child in psutil.Process(cluster.pid(leader)).children()] == ["etcd"]

    cluster.wipe(leader)
    assert cluster.leader() != leader
    assert len(cluster.up().status()["controllers"]) == 3
    cluster.kill("c0", "c1", "c2", "n0", "n1")
    assert [job["state"] for job in cluster.up().status()["jobs"]] == ["finished"]

    (member,) = psutil.Process(cluster.pid("c0")).children()
    os.kill(cluster.pid("c0"), 9)
    wait_for(lambda: not is_running(member.pid), "etcd to end with its controller")


@pytest.mark.parametrize("token", ["secret", "unencrypted-secret"])
def test_a_token_that_could_be_guessed_starts_nothing(make_cluster, token):
    cluster = make_cluster(up=False)
    cluster.dir.mkdir(mode=0o700), (cluster.dir / "token").write_text(token)
    refused = cluster.cli("up", "--nodes=1", check=False)
    assert (
        refused.returncode == 1 and "`drumline token --new`" in refused.stderr and token not in refused.stderr
    )
    assert not list(cluster.dir.glob("run/*.pid"))
    cluster.cli("token", "--new"), cluster.cli("up", "--nodes=1")


def test_a_token_that_is_given_is_written_nowhere(make_cluster):
    cluster, token = make_cluster(up=False), "made-up-token-from-another-disk"
    cluster.env["DRUMLINE_TOKEN"] = token
    cluster.up(nodes=1, slots=1)
    assert cluster.run(cluster.write("import drumline as dl; print(dl.range(5).count())")).stdout == "5\n"
    assert cluster.cli("token").stdout.strip() == token
    cluster.down(), cluster.up()
    files = [path for path in cluster.dir.rglob("*") if path.is_file()]
    assert not (cluster.dir / "token").exists() and not [
        each for each in files if token.encode() in each.read_bytes()
    ]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a disk that starts unattended opens for anyone"
)
def test_by_default_a_copy_of_the_folder_has_no_token(make_cluster):
    assert not (make_cluster(nodes=1, slots=1).dir / "token").exists()
