import os

import numpy as np
import pytest

import drumline as dl
from tests.support.waiting import wait_for

pytestmark = pytest.mark.usefixtures("connected")


@dl.remote
class Log:
    def __init__(self, *first):
        self.items = list(first)

    def add(self, item):
        self.items.append(item)
        return len(self.items)

    def read(self):
        return self.items

    def pid(self):
        return os.getpid()

    def fail(self):
        raise KeyError("missing")

    def crash(self, unless=None):
        if unless is None or not unless.exists():
            unless and unless.touch()
            os._exit(7)

    def hold_until(self, path):
        if path:
            wait_for(path.exists, timeout=300)


def slots_used(status):
    return sum(node["slots_used"] for node in status["nodes"])


def test_calls_run_in_order_even_when_an_input_is_late(tmp_path):
    log = Log.remote(dl.put("built"))
    late = dl.remote(lambda path: wait_for(path.exists) and "late").remote(tmp_path / "go")
    log.add.remote(late)
    counts = [log.add.remote(i) for i in range(3000)]
    (tmp_path / "go").touch()
    assert dl.get(counts) == list(range(3, 3003))
    assert dl.get(log.read.remote()) == ["built", "late", *range(3000)]


def test_a_call_may_wait_for_a_task_that_calls_the_same_actor():
    log = Log.remote()
    log.add.remote(dl.remote(lambda log: dl.get(log.add.remote("inner"))).remote(log))
    assert dl.get(log.read.remote()) == ["inner", 1]


def test_each_callers_order_is_kept():
    @dl.remote
    def write(log, writer):
        dl.get([log.add.remote((writer, i)) for i in range(200)])

    log = Log.remote()
    dl.get([write.remote(log, writer) for writer in range(4)])
    items = dl.get(log.read.remote())
    assert all([i for who, i in items if who == writer] == list(range(200)) for writer in range(4))


def test_a_result_is_not_held_back_by_a_later_slow_call(tmp_path):
    log = Log.remote()
    quick, slow = log.hold_until.remote(None), log.hold_until.remote(tmp_path / "go")
    dl.get(quick, timeout=60)
    (tmp_path / "go").touch()
    dl.get(slow)


def test_an_exception_or_a_failed_input_leaves_the_actor_alive():
    log = Log.remote(1)
    error = log.fail.remote()
    for ref in (error, log.add.remote(error)):
        with pytest.raises(dl.TaskError, match=r"Log\.fail failed"):
            dl.get(ref)
    assert dl.get(log.read.remote()) == [1]


def test_a_failed_constructor_is_reported_to_every_call():
    @dl.remote(max_restarts=3)
    class Broken:
        def __init__(self, _):
            raise OSError("no model file")

        def ping(self):
            pass

    with pytest.raises(dl.ActorDiedError, match="no model file"):
        dl.get(Broken.remote(1).ping.remote())
    with pytest.raises(dl.ActorDiedError, match="ZeroDivisionError"):
        dl.get(Broken.remote(dl.remote(lambda: 1 / 0).remote()).ping.remote())


def test_a_crash_keeps_earlier_results_and_fails_later_calls():
    log = Log.remote()
    earlier, crash = [log.add.remote(i) for i in range(3)], log.crash.remote()
    assert dl.get(earlier) == [1, 2, 3]
    for ref in (crash, log.read.remote()):
        with pytest.raises(dl.ActorDiedError, match="code 7"):
            dl.get(ref)


def test_a_restart_builds_the_actor_again_from_its_arguments():
    log = Log.options(max_restarts=1).remote(dl.put(np.arange(100_000)))
    assert dl.get(log.add.remote("lost")) == 2
    with pytest.raises(dl.ActorDiedError):
        dl.get(log.crash.remote())
    [array] = dl.get(log.read.remote())
    assert array[-1] == 99_999
    for method in (log.crash, log.read):
        with pytest.raises(dl.ActorDiedError):
            dl.get(method.remote())


def test_calls_with_retries_survive_a_restart(tmp_path):
    log = Log.options(max_restarts=-1, max_retries=1).remote()
    assert dl.get([log.crash.remote(unless=tmp_path / "crashed"), log.add.remote(1)]) == [None, 1]


def test_kill():
    log = Log.options(max_restarts=5).remote()
    first = dl.get(log.pid.remote())
    dl.kill(log, no_restart=False)
    second = dl.get(log.pid.remote())
    dl.kill(log)
    with pytest.raises(dl.ActorDiedError, match="killed"):
        dl.get(log.pid.remote())
    assert first != second
    wait_for(lambda: not os.path.exists(f"/proc/{second}"))


def test_names():
    Log.options(name="shared").remote("first")
    with pytest.raises(ValueError, match="taken"):
        Log.options(name="shared").remote()
    dl.get(dl.remote(lambda: dl.get(dl.get_actor("shared").add.remote("second"))).remote())
    assert dl.get(dl.get_actor("shared").read.remote()) == ["first", "second"]
    dl.kill(dl.get_actor("shared"))
    with pytest.raises(ValueError, match="no actor named 'shared'"):
        dl.get_actor("shared")


def test_an_actor_lives_until_its_last_handle_and_call_are_gone():
    made_by_task = dl.get(dl.remote(lambda: Log.remote()).remote())
    pid = dl.get(made_by_task.pid.remote())
    holder = Log.remote(made_by_task)
    del made_by_task
    assert dl.get(dl.get(holder.read.remote())[0].pid.remote()) == pid
    last_call = holder.add.remote(None)
    del holder
    assert dl.get(last_call) == 2
    wait_for(lambda: not os.path.exists(f"/proc/{pid}"), "the actor to end")


def test_an_actor_holds_no_slot_unless_it_asks(connected):
    free = [Log.remote() for _ in range(8)]
    holding = Log.options(slots=2).remote()
    dl.get([log.pid.remote() for log in (*free, holding)])
    connected.wait_for_status(lambda status: slots_used(status) == 2)
    with pytest.raises(dl.ActorDiedError, match="can never run"):
        dl.get(Log.options(slots=3).remote().pid.remote())


def test_mistakes_are_refused_at_once():
    class Asynchronous:
        async def method(self):
            pass

    with pytest.raises(AttributeError, match="no method 'ad'"):
        Log.remote().ad.remote(1)
    with pytest.raises(TypeError, match="async"):
        dl.remote(Asynchronous)
