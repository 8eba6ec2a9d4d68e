"""Silence, new leaders, old disks and submitted drivers."""

import msgspec
import pytest

from drumline.control.machine.effects import TimePassed
from drumline.control.records.interface import RecordsError
from drumline.errors import ClusterUnavailableError, Error
from drumline.protocol import control_messages as messages
from drumline.protocol.control_messages import NotLeaderError
from drumline.protocol.drain_messages import Vacate
from drumline.protocol.move_messages import CouldSpread
from drumline.protocol.types import Artifact, Caller, Program
from drumline.rpc.frames import FencedError
from tests.control.harness import Bench


def dead(bench):
    return [node.id for node in bench.status().nodes if node.state == "dead"]


def train(bench, workers=4):
    program = bench.program()
    run = program.open_run(workers, "nightly")
    return program, run, program.admit(run).result()


def submit(bench):
    artifact = Artifact("key", 0, 0, True, "zip")
    for id in "n0", "n1":
        bench.nodes[id].copies[artifact] = None
    job = bench.send(messages.Submit(Program(artifact, "job.py", [], "/"), ["n0", "n1"])).result()
    bench.wait(0.2)
    return job


def drivers(bench):
    return [(id, order.caller.attempt) for id, node in bench.nodes.items() for order in node.drivers]


def test_a_gang_that_shares_slots_outlasts_its_leader_and_can_spread_out():
    def admit(after):
        answer = program.send(messages.AdmitGang(program.caller, run.id, after, None, sizes=(5, 8)))
        bench.wait(0.2)
        return answer

    program, run, _ = train(bench := Bench(), workers=8)
    bench.kill("n3")
    smaller = admit(0).result()
    assert sorted(lease.slots for lease in smaller.leases) == [0] * 2 + [1] * 6
    asking = CouldSpread(messages.AdmitGang(program.caller, run.id, 1, None))
    assert not program.call(asking)
    bench.restart_controller(reporting=["n0", "n1", "n2", "n3"])
    program.reconnect()
    assert admit(0).result() == smaller
    assert program.call(asking)
    assert [lease.slots for lease in admit(1).result().leases] == [1] * 8
    bench.kill("n2"), bench.kill("n3")
    assert not admit(2).done


def test_silence_takes_two_seconds_and_the_node_rejoins_as_a_new_incarnation():
    bench = Bench()
    bench.nodes["n1"].is_silent = True
    bench.wait(1.9)
    assert dead(bench) == []
    bench.wait(0.3)
    assert dead(bench) == ["n1"]
    with pytest.raises(FencedError):
        bench.send(messages.Heartbeat(0, 0), bench.nodes["n1"].peer).result()
    assert bench.register("n1").result() == 2


def test_the_leaders_own_pause_is_not_silence():
    bench = Bench()
    bench.feed(TimePassed(600))
    bench.wait(1)
    assert dead(bench) == []


def test_a_slow_write_does_not_count_against_a_joining_node():
    bench = Bench()
    bench.kill("n1")
    bench.disk_is_stuck = True
    answer = bench.register("n1")
    bench.wait(5)
    bench.unstick_disk()
    assert answer.result() == 2
    assert dead(bench) == []


def test_a_node_that_was_told_to_rest_may_do_so_though_its_neighbours_have_gone():
    bench = Bench(nodes=2000, slots=1)
    rest_s = bench.send(messages.Heartbeat(0, 0), bench.nodes["n0"].peer).result().rest_s
    assert rest_s == pytest.approx(2, abs=0.01)
    bench.nodes["n0"].is_silent = True
    for index in range(1, 2000):
        bench.kill(f"n{index}")
    bench.wait(rest_s + 1.8)
    assert "n0" not in dead(bench)
    bench.wait(0.5)
    assert "n0" in dead(bench)


def test_a_crowded_host_gets_longer_and_separate_hosts_do_not():
    for hosts, expected in (1, []), (1000, ["n1"]):
        bench = Bench(nodes=1000, slots=1, hosts=hosts)
        bench.nodes["n1"].is_silent = True
        bench.wait(8)
        assert dead(bench) == expected


def test_a_new_leader_leaves_a_running_gang_and_its_lent_slots_alone():
    bench = Bench()
    program, run, placement = train(bench, workers=8)
    lend = messages.Lend(program.caller, [lease.id for lease in placement.leases], True)
    program.call(lend)
    program.want(3)
    before = [node.leases for node in bench.nodes.values()]
    bench.restart_controller(reporting=["n0", "n1"])
    attached = program.reconnect()
    assert not attached.done
    bench.register("n2"), bench.register("n3")
    program.want(3)
    program.call(lend)
    bench.wait(30)
    assert [node.leases for node in bench.nodes.values()] == before
    assert bench.notices[program.peer] == [Vacate([], 0)]
    program.commit(run, 1).result()


def test_a_gang_that_lost_a_member_meanwhile_is_aborted():
    bench = Bench()
    program, run, _ = train(bench)
    bench.restart_controller(reporting=["n0", "n1", "n2"])
    program.reconnect()
    bench.wait(3.5)
    assert [(notice.run, notice.generation) for notice in bench.notices[program.peer][1:]] == [(run.id, 0)]
    assert not any(node.leases for node in bench.nodes.values() if node.peer)


def test_a_program_that_went_meanwhile_frees_its_slots_and_its_name():
    bench = Bench()
    program, run, _ = train(bench)
    program.commit(run, 3).result()
    bench.restart_controller()
    successor = bench.program()
    resuming = successor.send(messages.OpenRun(successor.caller, 0, "nightly", 4, 1, {}, True))
    bench.wait(10.3)
    assert resuming.result().saved.artifact.step == 3
    assert not any(node.leases for node in bench.nodes.values())


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_a_stale_disk_is_found_out_and_stays_so(disk):
    bench = Bench()
    program, run, _ = train(bench)
    program.commit(run, 1).result()
    old = dict(bench.records) if disk == "old" else {}
    program.commit(run, 2).result()
    copies = [dict(node.copies) for node in bench.nodes.values()]
    bench.revision += 1000  # Revisions alone would miss it.
    for records, reporting in (old, None), (None, []):
        bench.restart_controller(records, reporting)
        bench.wait(5)
        with pytest.raises(ClusterUnavailableError, match="disk is old or was emptied"):
            bench.send(messages.FindCheckpoint("nightly")).result()
    assert [node.copies for node in bench.nodes.values()] == copies


def test_a_lone_controller_waits_for_all_nodes_but_one_even_across_restarts():
    bench = Bench()
    program, run, _ = train(bench)
    program.commit(run, 1).result()
    for _ in range(2):
        bench.restart_controller(reporting=["n2", "n3"])
        bench.wait(5)
    asking = bench.send(messages.FindCheckpoint("nightly"))
    bench.wait(1)
    assert not asking.done
    assert "n0, n1" in bench.status().jobs[0].waiting_for
    bench.send(messages.RemoveNode("n0")).result()
    assert asking.result().artifact.step == 1


def test_after_a_lost_quorum_the_leader_waits_for_nodes_that_its_records_call_dead():
    bench = Bench()
    program, run, _ = train(bench)
    program.commit(run, 1).result()
    bench.kill("n0"), bench.kill("n1")
    bench.restart_controller(reporting=["n2", "n3"], restarts=frozenset({"power cut"}))
    bench.wait(5)
    asking = bench.send(messages.FindCheckpoint("nightly"))
    bench.wait(5)
    assert not asking.done
    bench.send(messages.RemoveNode("n0")).result()
    assert asking.result().artifact.step == 1


def test_a_node_of_another_cluster_does_not_stop_one_that_is_in_use():
    bench = Bench()
    program, run, _ = train(bench, workers=1)
    bench.kill("n3")
    bench.nodes["n3"].cluster = "another"
    with pytest.raises(ClusterUnavailableError, match="belongs to another cluster"):
        bench.register("n3").result()
    program.commit(run, 1).result()


def test_a_disk_copied_while_the_cluster_was_down_is_not_trusted_before_nodes_report():
    bench = Bench()
    program, run, _ = train(bench)
    program.commit(run, 1).result()
    for id in bench.nodes:
        bench.kill(id)
    old = dict(bench.records)
    for id in bench.nodes:
        bench.register(id)
    program.commit(run, 2, generation=program.admit(run, after=0).result().generation).result()
    bench.restart_controller(old, reporting=[])
    asking = bench.send(messages.FindCheckpoint("nightly"))
    bench.wait(1)
    bench.register("n0")
    with pytest.raises(ClusterUnavailableError, match="disk is old"):
        asking.result()


def test_a_request_too_large_to_record_is_refused():
    with pytest.raises(Error, match="at most 262,144 bytes"):
        Bench().program().open_run(1, name="x" * 2**20)


def test_ending_a_job_on_an_old_disk_does_not_cost_its_newer_checkpoint():
    bench = Bench()
    program, run, _ = train(bench)
    old = dict(bench.records)
    program.commit(run, 1, final=True).result()
    bench.revision += 1000
    bench.restart_controller(old, reporting=[])
    bench.wait(20)  # Its program does not report, so the job fails.
    with pytest.raises(NotLeaderError, match="holds the saved step 1"):
        bench.register("n0").result()
    assert bench.nodes["n0"].copies


def test_a_program_with_other_versions_is_refused():
    with pytest.raises(ClusterUnavailableError, match=r"polars is 9\.9 here"):
        Bench().send(messages.OpenJob("key", "name", {"polars": "9.9"})).result()


def reinstall(bench, version, *ids):
    for id in ids:
        bench.kill(id)
        bench.nodes[id].versions = {"polars": version}
    return [bench.register(id) for id in ids]


def test_a_node_with_other_versions_is_kept_out_until_the_job_ends():
    bench = Bench()
    reinstall(bench, "1.0", *bench.nodes)
    caller = bench.send(messages.OpenJob("key", "name", {"polars": "1.0"})).result()
    reinstall(bench, "9.9", "n3")
    bench.restart_controller(reporting=["n0", "n1", "n2"])
    with pytest.raises(ClusterUnavailableError, match=r"job j1: polars is 9\.9 here and 1\.0 there"):
        bench.register("n3").result()
    assert dead(bench) == ["n3"]
    assert reinstall(bench, "1.0", "n2")[0].result()
    bench.send(messages.CloseJob(caller, "finished")).result()
    assert bench.register("n3").result()


def test_a_submitted_program_fails_if_the_nodes_versions_differ():
    bench = Bench()
    reinstall(bench, "1.0", "n0", "n1", "n2")
    reinstall(bench, "9.9", "n3")
    with pytest.raises(ClusterUnavailableError, match="differ from node n3's"):
        bench.send(messages.Attach(Caller(submit(bench), 0), True, {"polars": "1.0"}), 99).result()
    assert bench.status().jobs[0].state == "failed"


def test_a_submitted_job_keeps_out_one_upgraded_node_and_outlasts_an_upgrade_of_all():
    bench = Bench()
    reinstall(bench, "1.0", *bench.nodes)
    job = submit(bench)
    bench.send(messages.Attach(Caller(job, 0), True, {"polars": "1.0"}), 99).result()
    ((drivers_node, _),) = drivers(bench)
    reinstall(bench, "9.9", drivers_node)
    assert dead(bench) == [drivers_node]
    reinstall(bench, "9.9", *(bench.nodes.keys() - {drivers_node}))
    bench.register(drivers_node)
    bench.wait(0.2)
    assert dead(bench) == []
    attempt = bench.status().jobs[0].attempt
    assert len(bench.send(messages.Attach(Caller(job, attempt), True, {"polars": "9.9"}), 98).result()) == 4


def test_a_leader_fences_nobody_until_a_write_shows_that_it_still_leads():
    bench = Bench()
    bench.disk_is_stuck = True
    answer = bench.send(messages.Attach(Caller("j7", 0), True))
    assert not answer.done
    bench.unstick_disk()
    with pytest.raises(FencedError):
        answer.result()


def test_an_unknown_record_format_is_refused():
    bench = Bench()
    with pytest.raises(RecordsError, match="job/j1 has format 2"):
        bench.restart_controller(bench.records | {"job/j1": msgspec.msgpack.encode((2, {}))})


def test_a_submitted_job_moves_when_its_node_dies_and_the_old_attempt_is_fenced():
    bench = Bench()
    job = submit(bench)
    ((first, attempt),) = drivers(bench)
    bench.kill(first)
    bench.wait(0.2)
    ((second, next_attempt),) = drivers(bench)
    assert (attempt, next_attempt, bench.status().jobs[0].attempt_nodes) == (0, 1, [first, second])
    with pytest.raises(FencedError, match="started again"):
        bench.send(messages.Attach(Caller(job, 0), True)).result()


def test_a_submitted_job_continues_after_power_loss_everywhere():
    bench = Bench()
    submit(bench)
    records = dict(bench.records)
    for id in bench.nodes:
        bench.kill(id)
    bench.restart_controller(records, reporting=[])
    bench.wait(60)
    for id in bench.nodes:
        bench.register(id)
    bench.wait(0.2)
    assert [attempt for _, attempt in drivers(bench)] == [1]


def test_a_submitted_driver_may_finish_while_no_controller_leads():
    bench = Bench()
    job = submit(bench)
    ((node, _),) = drivers(bench)
    bench.restart_controller()
    bench.send(messages.DriverEnded(Caller(job, 0), 0), bench.nodes[node].peer).result()
    bench.wait(0.2)
    (status,) = bench.status().jobs
    assert (status.state, status.attempt, status.exit_code) == ("finished", 0, 0)
    assert drivers(bench) == []
    assert not any(node.copies for node in bench.nodes.values())


def test_a_driver_that_is_always_killed_fails_its_job():
    bench = Bench()
    job = submit(bench)
    while running := drivers(bench):
        ((node, attempt),) = running
        bench.send(messages.DriverEnded(Caller(job, attempt), None), bench.nodes[node].peer).result()
        bench.wait(0.2)
    assert "10 restarts with no progress" in bench.status().jobs[0].error


def test_a_leader_that_cannot_write_takes_no_lease_from_a_program():
    bench = Bench()
    program = bench.program()
    program.want(8, kind="actor")
    bench.disk_is_stuck = True  # As when it is cut off from the other machines, but not from the program.
    for id in "n1", "n2", "n3":
        bench.nodes[id].is_silent = True
    bench.wait(3)
    assert len(program.pool().leases) == 8
    bench.unstick_disk()
    assert {lease.node for lease in program.pool().leases} == {"n0"}


def test_a_gang_that_a_new_leader_adopted_waits_for_a_silent_nodes_members():
    bench = Bench()
    program = bench.program()
    run = program.open_run(2)
    admitted = program.admit(run)
    bench.wait(1)
    node = admitted.result().leases[0].node
    bench.restart_controller()
    program.reconnect()
    bench.wait(30)
    bench.nodes[node].is_silent = True
    bench.wait(3)
    assert [each.state for each in bench.status().nodes if each.id == node] == ["dead"]
    restarted = program.admit(run, after=0)
    bench.wait(0.5)
    assert not restarted.done
    bench.wait(3)
    assert restarted.result().generation == 1


def test_a_node_on_another_host_outlives_a_stall_of_three_seconds():
    bench = Bench(hosts=4)
    bench.nodes["n1"].is_silent = True
    bench.wait(3.5)  # Its last heartbeat may have come half a second before the stall.
    assert dead(bench) == []
    bench.wait(0.5)
    assert dead(bench) == ["n1"]
