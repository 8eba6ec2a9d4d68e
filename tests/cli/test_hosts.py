"""`drumline controller` and `drumline node`, each with a folder of its own, as on separate hosts."""

import contextlib
import json
import os
import signal

import pytest

from drumline.launch import ports
from drumline.launch.processes import occupied_groups
from tests.support.network import Network
from tests.support.waiting import wait_for


@pytest.mark.parametrize("count", [1, 3])
def test_separately_started_processes_form_a_cluster_and_end_on_sigterm(make_cluster, count):
    c = make_cluster(up=False)
    env = {"DRUMLINE_TOKEN": c.cli("token", "--dir=first").stdout, "DRUMLINE_NOTIFY": "secret"}
    addresses = ports.choose_addresses(count)
    listed = ",".join(addresses)
    with ports.claim(addresses):
        daemons = [
            c.start_cli("controller", f"--dir=c{i}", f"--address={address}", f"--peers={listed}", env=env)
            for i, address in enumerate(addresses)
        ] + [
            c.start_cli(
                "node", f"--dir={dir}", f"--controllers={listed}", "--slots=1", "--memory=32MB", env=env
            )
            for dir in ("first", "second")
        ]
        wait_for(lambda: "2 of 2 nodes" in c.cli("status", "--dir=first", check=False).stdout, "two nodes")
    program = c.write("import drumline as dl; print(dl.get(dl.remote(lambda: 6 * 7).remote()))")
    assert c.cli("submit", "--dir=first", program).stdout == "42\n"
    c.cli("submit", "--dir=first", c.write("import os; assert 'DRUMLINE_NOTIFY' not in os.environ"))
    assert {node["pid"] for node in c.json("status", "--dir=first")["nodes"]} == {d.pid for d in daemons[-2:]}
    assert "spans hosts" in c.cli("up", "--dir=first", check=False).stderr

    for daemon in daemons:
        os.kill(daemon.pid, signal.SIGTERM)
    for daemon in daemons:
        daemon.wait()
    wait_for(lambda: not occupied_groups([daemon.pid for daemon in daemons]), "their children to end")


@pytest.mark.parametrize(
    ("words", "expected"),
    [
        (["node", "--controllers=127.0.0.1:1"], "token is needed"),
        (["node", "--controllers=127.0.0.1"], "HOST:PORT"),
        (["node", "--controllers=127.0.0.1:1", "--id=../x"], "a node's id is"),
        (["controller", "--address=127.0.0.1:1", "--peers=127.0.0.1:1,127.0.0.1:5"], "1 or 3"),
        (["controller", "--address=127.0.0.1:1", "--peers=127.0.0.1:5"], "lacks this one's"),
    ],
)
def test_a_mistake_is_named(make_cluster, words, expected):
    run = make_cluster(up=False).cli(*words, check=False)
    assert run.returncode == 1 and expected in run.stderr


def test_three_hosts_go_on_when_the_leaders_is_cut_off_and_take_it_back(make_cluster):
    c = make_cluster(up=False)
    env = {"DRUMLINE_TOKEN": "shared by all three"}
    with contextlib.closing(Network(3)) as network:
        addresses = [f"{address}:7450" for address in network.addresses]
        listed = ",".join(addresses)

        def start(host, *words):
            return c.start_cli(*words, f"--dir=host{host}", env=env, prefix=network.on(host))

        def leader_with(count, seen_from):
            status = json.loads(start(seen_from, "status", "--json").wait(check=False).stdout)
            if (
                len(status["controllers"])
                == [node["state"] for node in status["nodes"]].count("alive")
                == count
            ):
                return next(one["address"] for one in status["controllers"] if one["leader"])

        for host, address in enumerate(addresses):
            start(host, "controller", f"--address={address}", f"--peers={listed}")
            start(host, "node", f"--controllers={listed}", "--slots=1", "--memory=32MB")
        leader = addresses.index(wait_for(lambda: leader_with(3, 0), "three hosts"))
        other = (leader + 1) % 3

        network.cut_off(leader)
        assert wait_for(lambda: leader_with(2, other), "a successor") != addresses[leader]
        program = c.write("import drumline as dl; print(dl.get(dl.remote(lambda: 6 * 7).remote()))")
        assert start(other, "submit", program).wait().stdout == "42\n"

        network.heal(leader)
        wait_for(lambda: leader_with(3, leader), "the host to return")
        assert [job["state"] for job in json.loads(start(leader, "jobs", "--json").wait().stdout)] == [
            "finished"
        ]


def test_a_token_opts_out_of_encryption_only_when_it_is_made_so(make_cluster):
    c = make_cluster(up=False)
    opted_out, usual = c.cli("token", "--unencrypted", "--dir=a").stdout, c.cli("token", "--dir=b").stdout
    assert opted_out.startswith("unencrypted-") and not usual.startswith("unencrypted-")
    assert c.cli("token", "--dir=a").stdout == opted_out
    assert "a token that encrypts" in c.cli("token", "--unencrypted", "--dir=b", check=False).stderr
    assert c.cli("token", "--dir=b").stdout == usual
