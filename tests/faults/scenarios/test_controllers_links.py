"""Links between three controllers fail, while two of them could still go on."""

from tests.faults.hosts import CLIENT
from tests.support.waiting import wait_for

CONTROLLERS = "c0", "c1", "c2"


def test_another_leads_if_the_leaders_large_packets_are_lost(make_hosts):
    hosts = make_hosts(controllers=3)
    leader = hosts.leader()
    for other in set(CONTROLLERS) - {leader}:
        hosts.cut(leader, other, "large")
    hosts.cli("submit", hosts.write("pass"), "--", "x" * 5000, timeout=120)
    assert hosts.leader() != leader


def test_another_leads_if_no_large_request_reaches_the_leader(make_hosts):
    hosts = make_hosts(controllers=3)
    leader = hosts.leader()
    for other in {*hosts.machines, CLIENT} - {leader}:
        hosts.cut(other, leader, "large")
    hosts.cli("submit", hosts.write("pass"), "--", "x" * 5000, timeout=120)
    assert hosts.leader() != leader


def test_a_member_that_may_have_forgotten_does_not_vote_beside_one_that_lags(make_hosts):
    hosts = make_hosts(controllers=3)
    leader = hosts.leader()
    far, middle = sorted(set(CONTROLLERS) - {leader})
    old = hosts.copy_disk(middle)
    hosts.cut(leader, far), hosts.cut(far, leader)
    hosts.cut(middle, far), hosts.cut(far, middle)
    hosts.cli("submit", hosts.write("pass"))
    hosts.roll_back(middle, old)
    marker = (hosts.disk(middle) / "etcd/marker").stat()  # As a snapshot of the whole disk would leave it.
    (hosts.disk(middle) / "etcd/seal").write_text(f"{marker.st_ino} {marker.st_ctime_ns}")
    hosts.mend(middle, far), hosts.mend(far, middle)
    hosts.restart(middle)
    wait_for(lambda: hosts.log(middle).count("etcd has caught up") == 2, "its return")
    assert f"{far} must stand aside" in hosts.log(middle)
    assert [job["state"] for job in hosts.status()["jobs"]] == ["finished"]
