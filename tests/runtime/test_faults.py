"""Tasks, actors and refs when machines, workers and controllers die or pause."""

import os
import signal

import numpy as np
import pytest

import drumline as dl
from drumline.runtime.context import current_worker
from tests.support.waiting import wait_for

LARGE = 100_000


@pytest.fixture
def cluster(cluster, monkeypatch):
    monkeypatch.setenv("DRUMLINE_DIR", str(cluster.dir))
    with dl.connect():
        yield cluster


def note_place(path):
    with path.open("a") as file:
        file.write(f"{current_worker().node.id} {os.getpid()}\n")


def places(path):
    """The node and process of each attempt."""
    return [line.split() for line in path.read_text().splitlines()] if path.exists() else []


@dl.remote
def make(path, function, *inputs):
    note_place(path)
    return function(*inputs)


@dl.remote
def stuck_at_first(path):
    note_place(path)
    wait_for(lambda: len(places(path)) > 1, timeout=300)
    return "done"


@dl.remote
class Resident:
    def node(self):
        return current_worker().node.id


@pytest.mark.parametrize("fault", ["kill", "pause", "stop the worker"])
def test_a_running_task_moves_on(cluster, tmp_path, fault):
    ref = stuck_at_first.remote(tmp_path / "places")
    [(node, pid)] = wait_for(lambda: places(tmp_path / "places"))
    if fault == "stop the worker":
        os.kill(int(pid), signal.SIGSTOP)
    else:
        getattr(cluster, fault)(node)
    assert dl.get(ref, timeout=60) == "done"


@pytest.mark.parametrize("use", ["result", "put", "get"])
def test_a_task_whose_worker_outlives_its_store_runs_again(cluster, tmp_path, use):
    """A killed node's workers live on for a moment, and can still reach the driver."""

    def lose_store_at_first(refs):
        if len(places(tmp_path / "places")) == 1:
            current_worker().store.close()
        if use == "result":
            return np.ones(LARGE)
        return dl.get(dl.put(np.ones(LARGE)) if use == "put" else refs[0]).sum()

    ref = make.remote(tmp_path / "places", lose_store_at_first, [dl.put(np.ones(LARGE))])
    assert dl.get(ref, timeout=60).sum() == LARGE
    assert len(places(tmp_path / "places")) == 2


def test_a_task_without_retries_is_not_run_twice(cluster, tmp_path):
    ref = stuck_at_first.options(max_retries=0).remote(tmp_path / "places")
    cluster.kill(wait_for(lambda: places(tmp_path / "places"))[0][0])
    with pytest.raises(dl.WorkerCrashedError, match="machine"):
        dl.get(ref, timeout=60)
    assert len(places(tmp_path / "places")) == 1


@pytest.mark.parametrize("fault", ["wipe", "pause"])
def test_lost_results_are_recomputed_through_freed_ones(cluster, tmp_path, fault):
    ref = make.remote(tmp_path / "first", np.ones, LARGE)
    for _ in range(3):
        ref = make.remote(tmp_path / "later", np.add, ref, ref)
    dl.wait([ref])
    getattr(cluster, fault)(places(tmp_path / "later")[-1][0])
    assert dl.get(dl.remote(np.sum).remote(ref), timeout=60) == 8 * LARGE
    assert dl.get(ref, timeout=60).sum() == 8 * LARGE
    assert len(places(tmp_path / "first")) == 2


def test_a_result_that_comes_back_different_is_an_error(cluster, tmp_path):
    ref = make.remote(tmp_path / "places", os.urandom, 8 * LARGE)
    dl.wait([ref])
    cluster.wipe(places(tmp_path / "places")[0][0])
    with pytest.raises(dl.DataLostError, match=r"make .* different value"):
        dl.get(ref, timeout=60)


def test_lost_tensors_are_recomputed(cluster, tmp_path):
    torch = pytest.importorskip("torch")

    def weights(count):
        return {"floats": torch.arange(float(count)), "halves": torch.ones(count, dtype=torch.bfloat16)}

    ref = make.remote(tmp_path / "places", weights, LARGE)
    dl.wait([ref])
    cluster.wipe(places(tmp_path / "places")[0][0])
    got = dl.get(ref, timeout=120)
    torch.testing.assert_close(got, weights(LARGE), rtol=0, atol=0)
    assert len(got["floats"].resize_(2 * LARGE)) == 2 * LARGE


def test_a_lost_put_is_an_error_and_the_program_goes_on(cluster):
    large, small = dl.put(np.ones(LARGE)), dl.put("small")
    [node] = cluster.wait_for_status(lambda status: [n["id"] for n in status["nodes"] if n["store_bytes"]])
    cluster.wipe(node)
    for ref in (large, dl.remote(np.sum).remote(large)):
        with pytest.raises(dl.DataLostError, match=r"put\(\)"):
            dl.get(ref, timeout=60)
    assert dl.get(small) == "small" and dl.get(dl.put(np.ones(LARGE))).sum() == LARGE


def test_large_arguments_outlive_every_node(cluster):
    cluster.pause("n0", "n1", "n2")
    ref = dl.remote(np.sum).remote(np.ones(LARGE))
    cluster.wipe("n0", "n1", "n2")
    cluster.up()
    assert dl.get(ref, timeout=60) == LARGE


def test_a_put_survives_a_pause_of_its_node(cluster):
    ref = dl.put(np.ones(LARGE))
    [node] = cluster.wait_for_status(lambda status: [n["id"] for n in status["nodes"] if n["store_bytes"]])
    cluster.pause(node)
    cluster.wait_for_node(node, "dead")
    total = dl.remote(np.sum).remote(ref)
    cluster.resume(node)
    assert dl.get(total, timeout=60) == LARGE


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_an_actor_restarts_on_another_machine_if_it_may(cluster, fault):
    lasting = Resident.options(max_restarts=1, max_retries=1).remote()
    first = dl.get(lasting.node.remote())
    getattr(cluster, fault)(first)
    assert dl.get(lasting.node.remote(), timeout=60) != first
    getattr(cluster, fault)(dl.get(lasting.node.remote()))
    with pytest.raises(dl.ActorDiedError):
        dl.get(lasting.node.remote(), timeout=60)


def test_work_goes_on_without_a_controller_and_after_its_return(cluster):
    actor = Resident.options(slots=1).remote()
    node = dl.get(actor.node.remote())
    cluster.kill("c0")
    assert dl.get(actor.node.remote()) == node
    waiting = [dl.remote(abs).remote(-i) for i in range(20)]
    cluster.up()
    assert dl.get(waiting, timeout=60) == list(range(20))
    assert dl.get(actor.node.remote()) == node
    assert [job["state"] for job in cluster.status()["jobs"]] == ["running"]


def test_work_goes_on_under_a_new_leader(make_cluster, monkeypatch):
    cluster = make_cluster(controllers=3)
    monkeypatch.setenv("DRUMLINE_DIR", str(cluster.dir))
    with dl.connect():
        actor = Resident.options(slots=1).remote()
        node = dl.get(actor.node.remote())
        cluster.pause(leader := cluster.leader())
        assert dl.get([dl.remote(abs).remote(-i) for i in range(20)], timeout=60) == list(range(20))
        cluster.resume(leader)
        assert dl.get(actor.node.remote()) == node


def test_a_gang_takes_the_slots_of_tasks_and_costs_them_no_retry_nor_a_second_run(cluster, tmp_path):
    @dl.remote
    def stuck_and_then_crashes(path):
        note_place(path)
        wait_for(lambda: len(places(path)) > 1, timeout=300)
        return "done" if len(places(path)) > 2 else os._exit(1)

    paths = [tmp_path / str(i) for i in range(6)]
    refs = [stuck_and_then_crashes.options(max_retries=i // 3).remote(paths[i]) for i in range(6)]
    wait_for(lambda: all(map(places, paths)))
    assert dl.train(lambda gang: gang.rank, workers=6).values == list(range(6))
    assert dl.get(refs[3:], timeout=60) == ["done"] * 3
    for ref in refs[:3]:
        with pytest.raises(dl.WorkerCrashedError, match="max_retries=0"):
            dl.get(ref, timeout=60)
    assert [len(places(path)) for path in paths] == [1, 1, 1, 3, 3, 3]
