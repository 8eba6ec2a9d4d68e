import copy
import os
import pickle
import threading
import time
import tracemalloc
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
import pytest

import drumline as dl
from tests.support.waiting import wait_for

pytestmark = pytest.mark.usefixtures("connected")


@dl.remote
def identity(value):
    return value


@dl.remote
def add(a, b):
    return a + b


@dl.remote
def fail(message):
    raise ValueError(message)


@dl.remote
def hold_until(path):
    """Runs until the file exists, and says that it has begun. With no path, it returns at once."""
    if path:
        path.with_suffix(".begun").touch()
        # With `wait_for`, each call would compare the variables of every test file that pytest has imported.
        deadline = time.monotonic() + 300
        while not path.exists():
            if time.monotonic() > deadline:
                raise TimeoutError(path)
            time.sleep(0.01)
    return os.getpid()


@dl.remote
def fibonacci(n):
    return n if n < 2 else sum(dl.get([fibonacci.remote(n - 1), fibonacci.remote(n - 2)]))


def attempts(path):
    with path.open("a") as file:
        file.write(".")
    return len(path.read_text())


def test_many_tasks_each_give_their_own_result():
    assert dl.get([add.remote(i, b=1) for i in range(5000)]) == list(range(1, 5001))


def test_top_level_refs_arrive_as_values_and_nested_ones_as_refs():
    ref = dl.put(20)
    assert dl.get(add.remote(ref, b=identity.remote(22))) == 42
    [passed] = dl.get(identity.remote([ref]))
    assert passed == ref and dl.get(passed) == 20


def test_a_long_chain_runs_and_a_long_chain_fails():
    good, bad = dl.put(0), fail.remote("first cause")
    for _ in range(1500):
        good, bad = add.remote(good, 1), add.remote(bad, 1)
    assert dl.get(good) == 1500
    with pytest.raises(dl.TaskError, match="first cause"):
        dl.get(bad)


def test_num_returns():
    small, large = identity.options(num_returns=2).remote((1, np.ones(50_000)))
    assert dl.get(small) == 1 and dl.get(large).sum() == 50_000
    with pytest.raises(dl.TaskError, match="3 values, but num_returns is 2"):
        dl.get(identity.options(num_returns=2).remote((1, 2, 3))[1])


@pytest.mark.parametrize("length", [0, 10, 100_000, 1_100_000])
def test_arrays_and_tables_arrive_whole(length):
    array = np.arange(length)
    for passed in (array, dl.put(array), array[::2], np.asfortranarray(array.reshape(2, -1))):
        expected = dl.get(passed) if isinstance(passed, dl.ObjectRef) else passed
        np.testing.assert_array_equal(dl.get(identity.remote(passed)), expected)
    assert dl.get(identity.remote(pa.table({"x": array}))).equals(pa.table({"x": array}))


def test_large_values_are_read_in_place():
    array, table = dl.put(np.arange(1_000_000)), dl.put(pa.table({"x": np.arange(1_000_000)}))
    first, second = dl.get(array), dl.get(array)
    assert np.shares_memory(first, second) and not first.flags.writeable and first.ctypes.data % 64 == 0
    first, second = (dl.get(table)["x"].chunk(0).buffers()[1] for _ in range(2))
    assert first.address == second.address


def test_a_task_may_take_thousands_of_inputs():
    total = dl.remote(lambda *parts: sum(map(len, parts)))
    assert dl.get(total.remote(*[dl.put(bytes(5000)) for _ in range(2500)])) == 5000 * 2500


def test_an_error_shows_the_users_frames_once_and_keeps_its_class():
    @dl.remote
    def outer():
        return dl.get(fail.remote("bad " + "row"))

    with pytest.raises(ValueError) as caught:
        dl.get(outer.remote())
    error, text = caught.value, str(caught.value)
    assert isinstance(error, dl.TaskError) and error.cause.args == ("bad row",)
    assert (
        text.count("bad row") == 1 and "raise ValueError(message)" in text and "drumline/runtime" not in text
    )
    assert str(pickle.loads(pickle.dumps(error))) == text


def test_an_exception_that_cannot_be_rebuilt_still_arrives():
    @dl.remote
    def awkward():
        class Awkward(Exception):
            def __init__(self, a, b):
                super().__init__(f"{a} and {b}")
                self.lock = threading.Lock()

        raise Awkward(1, 2)

    with pytest.raises(dl.TaskError, match="1 and 2"):
        dl.get(awkward.remote())


def test_errors_with_odd_text_or_drumlines_own_class_are_task_errors(tmp_path):
    with pytest.raises(dl.TaskError, match=r"caf\\udce9"):
        dl.get(fail.remote(os.fsdecode(b"caf\xe9")))

    @dl.remote
    def impatient():
        return dl.get(hold_until.remote(tmp_path / "go"), timeout=np.float64(0))

    with pytest.raises(dl.GetTimeoutError, match="in impatient") as caught:
        dl.get(impatient.remote())
    (tmp_path / "go").touch()
    assert isinstance(caught.value, dl.TaskError)


def test_get_raises_an_error_without_waiting_for_the_rest(tmp_path):
    slow = hold_until.remote(tmp_path / "go")
    with pytest.raises(dl.TaskError):
        dl.get([slow, fail.remote("no")])
    dl.cancel(slow)


def test_what_cannot_be_pickled_is_named():
    lock = threading.Lock()
    with pytest.raises(dl.Error, match=r"an argument cannot be pickled.*lock"):
        identity.remote(lock)
    with pytest.raises(dl.Error, match="<lambda>, or something that it refers to, cannot be pickled"):
        dl.remote(lambda: lock).remote()
    with pytest.raises(dl.Error, match="the result cannot be pickled"):
        dl.get(dl.remote(lambda: threading.Lock()).remote())


def test_wait_and_timeouts(tmp_path):
    slow, quick = hold_until.remote(tmp_path / "go"), identity.remote(1)
    assert dl.wait([slow, quick]) == ([quick], [slow])
    assert dl.wait([slow, quick], num_returns=2, timeout=0.05) == ([quick], [slow])
    for timeout in (0, 0.05):
        with pytest.raises(dl.GetTimeoutError):
            dl.get([quick, slow], timeout=timeout)
    (tmp_path / "go").touch()
    assert dl.wait([slow, quick], num_returns=2) == ([slow, quick], [])
    assert dl.wait([slow, quick]) == ([slow], [quick])
    assert dl.get(quick, timeout=0) == 1


def test_short_tasks_do_not_wait_behind_a_long_one(tmp_path):
    dl.get([hold_until.remote(None) for _ in range(3000)])  # Now it is known to be short, and is batched.
    before = [hold_until.remote(None) for _ in range(500)]
    slow = hold_until.remote(tmp_path / "go")
    dl.get(before + [hold_until.remote(None) for _ in range(500)], timeout=60)
    (tmp_path / "go").touch()
    dl.get(slow)


def test_tasks_that_wait_for_tasks_lend_their_slots():
    assert dl.get(fibonacci.remote(7)) == 13  # 20 of them wait, on 6 slots.


def test_refs_outlive_the_worker_that_made_them():
    @dl.remote
    def make():
        return os.getpid(), dl.put(np.ones(100_000)), add.remote(1, 2)

    pid, array, three = dl.get(make.remote())
    wait_for(lambda: not os.path.exists(f"/proc/{pid}"), "the idle worker to end")
    assert dl.get(array).sum() == 100_000 and dl.get(three) == 3


def test_a_ref_in_a_closure_or_a_copy_is_kept():
    ref = dl.put("kept")
    reader = dl.remote(lambda inner=ref: dl.get(inner))
    saved, copied = pickle.dumps(dl.put("pickled")), copy.deepcopy([dl.put("copied")])
    assert dl.get([reader.remote(), pickle.loads(saved), *copied]) == ["kept", "pickled", "copied"]


def test_threads_share_the_session():
    def work(base):
        return [dl.get(add.remote(base, i)) for i in range(50)]

    with ThreadPoolExecutor(8) as threads:
        assert list(threads.map(work, range(8))) == [list(range(base, base + 50)) for base in range(8)]


@pytest.mark.parametrize("retries", [0, 2])
def test_a_crash_is_retried_as_often_as_asked(tmp_path, retries):
    crash = dl.remote(max_retries=retries)(lambda path: os._exit(attempts(path)))
    with pytest.raises(dl.WorkerCrashedError, match=f"code {retries + 1}"):
        dl.get(crash.remote(tmp_path / "attempts"))
    assert len((tmp_path / "attempts").read_text()) == retries + 1


def test_a_crash_does_not_fail_the_tasks_batched_with_it():
    maybe_crash = dl.remote(max_retries=1)(lambda i: os._exit(1) if i == 700 else i)
    dl.get([maybe_crash.remote(0) for _ in range(2000)])
    refs = [maybe_crash.remote(i) for i in range(2000)]
    with pytest.raises(dl.WorkerCrashedError):
        dl.get(refs.pop(700))
    assert dl.get(refs) == [i for i in range(2000) if i != 700]


def test_an_exception_is_retried_only_on_request(tmp_path):
    flaky = dl.remote(lambda path: 1 / (attempts(path) > 2))
    with pytest.raises(ZeroDivisionError):
        dl.get(flaky.remote(tmp_path / "a"))
    assert (tmp_path / "a").read_text() == "."
    assert dl.get(flaky.options(retry_exceptions=True).remote(tmp_path / "b")) == 1


@pytest.mark.parametrize("force", [False, True])
def test_cancel_stops_running_and_queued_tasks(connected, tmp_path, force):
    running = [hold_until.remote(tmp_path / str(i)) for i in range(6)]
    wait_for(lambda: len(list(tmp_path.glob("*.begun"))) == 6, "every slot to be taken")
    queued, dependent = hold_until.remote(tmp_path / "queued"), identity.remote(running[0])
    for ref in (queued, *running):
        dl.cancel(ref, force=force)
    for ref in (queued, dependent, *running):
        with pytest.raises(dl.TaskCancelledError):
            dl.get(ref)
    assert dl.get(identity.remote(1)) == 1
    connected.wait_for_status(lambda status: not any(node["slots_used"] for node in status["nodes"]))
    assert not (tmp_path / "queued.begun").exists()


def test_cancel_reaches_a_tasks_children_and_spares_a_finished_task(connected, tmp_path):
    parent = dl.remote(lambda path: dl.get(hold_until.remote(path))).remote(tmp_path / "child")
    wait_for((tmp_path / "child.begun").exists)
    dl.cancel(parent)
    connected.wait_for_status(lambda status: not any(node["slots_used"] for node in status["nodes"]))
    dl.get(finished := identity.remote(1))
    dl.cancel(finished)
    assert dl.get(finished) == 1


def test_a_task_that_ignores_cancel_can_be_forced(tmp_path):
    @dl.remote
    def stubborn(path):
        while True:
            try:
                path.with_name("pid").write_text(f"{os.getpid()}\n")
                time.sleep(300)
            except KeyboardInterrupt:
                path.touch()

    def pid():
        return (tmp_path / "pid").exists() and (tmp_path / "pid").read_text().strip()

    ref = stubborn.remote(tmp_path / "interrupted")
    process = f"/proc/{wait_for(pid)}"
    dl.cancel(ref)
    wait_for((tmp_path / "interrupted").exists)
    dl.cancel(ref, force=True)
    wait_for(lambda: not os.path.exists(process))


def test_slots_limit_what_runs_at_once():
    @dl.remote(slots=2)
    def span():
        start = time.monotonic()
        time.sleep(0.1)
        return start, time.monotonic()

    spans = dl.get([span.remote() for _ in range(9)])
    assert max(sum(start <= at < end for start, end in spans) for at, _ in spans) <= 3
    assert dl.get(identity.options(slots=0).remote(1)) == 1
    with pytest.raises(dl.Error, match="needs 3 slots on one node, and the largest has 2"):
        dl.get(span.options(slots=3).remote())


def test_freed_values_leave_the_stores(connected):
    def stored_bytes(status):
        return sum(node["store_bytes"] + node["spilled_bytes"] for node in status["nodes"])

    big = np.ones(1_100_000)
    outer = dl.put([dl.put(big)])
    refs = [add.remote(big, identity.remote(dl.put(big))) for _ in range(4)]
    refs.append(dl.remote(lambda: [dl.put(np.ones(1_100_000))]).remote())
    dl.get(refs)
    connected.wait_for_status(lambda status: stored_bytes(status) >= 6 * big.nbytes)
    del refs
    connected.wait_for_status(lambda status: big.nbytes <= stored_bytes(status) < 2 * big.nbytes)
    assert dl.get(dl.get(outer)[0]).sum() == 1_100_000
    del outer
    connected.wait_for_status(lambda status: stored_bytes(status) < big.nbytes)


@pytest.mark.parametrize(
    ("mistake", "kind", "text"),
    [
        (lambda: identity(1), TypeError, r"identity\.remote"),
        (lambda: identity.options(num_cpus=1), TypeError, "the options are slots"),
        (lambda: identity.options(slots=0.5), ValueError, "whole number"),
        (lambda: dl.get([1]), TypeError, "list of refs"),
        (lambda: dl.wait(dl.put(1)), TypeError, "list of refs"),
        (lambda: dl.wait([dl.put(1)], num_returns=2), ValueError, "num_returns"),
        (lambda: dl.get(dl.put(1), timeout=-1), ValueError, "timeout"),
        (lambda: dl.kill(dl.put(1)), TypeError, "actor handle"),
    ],
)
def test_mistakes_are_refused_at_once(mistake, kind, text):
    with pytest.raises(kind, match=text):
        mistake()


def test_a_function_is_freed_with_its_last_caller_and_call():
    def call_a_new_function(data):
        return dl.remote(lambda extra: len(data) + extra).remote(add.remote(1, 2))

    tracemalloc.start()
    try:
        for size in range(2**20, 2**20 + 100):
            assert dl.get(call_a_new_function(bytes(size))) == size + 3
        assert tracemalloc.get_traced_memory()[0] < 20 * 2**20
    finally:
        tracemalloc.stop()


def test_a_cancel_that_lands_in_a_finalizer_still_stops_its_task(connected, tmp_path):
    class Slow:
        def __del__(self):
            (tmp_path / "begun").touch()
            time.sleep(30)

    def task():
        Slow()
        try:
            time.sleep(30)
        except KeyboardInterrupt:
            (tmp_path / "stopped").touch()

    ref = dl.remote(task).remote()
    wait_for((tmp_path / "begun").exists)
    dl.cancel(ref)
    wait_for((tmp_path / "stopped").exists)
