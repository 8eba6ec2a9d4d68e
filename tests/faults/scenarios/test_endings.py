"""However a program ends badly, it says so once, exits with an error, and leaves nothing behind."""

import contextlib
import os
import signal

import psutil
import pytest

from tests.faults import outside
from tests.support.processes import is_running
from tests.support.waiting import wait_for

SIZE = {"nodes": 3, "slots": 2, "memory": "32MB"}
PROGRAM = f"""
    import os, subprocess, sys, time
    import numpy as np
    import polars as pl
    import drumline as dl

    kind, case = sys.argv[1:]
    dl.connect(**{SIZE}) if kind == "private" else dl.connect()

    def wait(what):
        subprocess.Popen(["sleep", "600"])
        print("waiting", flush=True)
        while not os.path.exists("go"):
            time.sleep(0.02)
        if case == "error in " + what:
            raise ValueError("the user's" + " mistake")
        time.sleep(600 * case.endswith(what))

    def widen(frame):
        return frame.with_columns(x=pl.Series(np.random.default_rng(0).random((frame.height, 128))))

    def after_shuffle(frame):
        wait("a batch")
        return frame

    def fit(gang):
        wait("training")
        gang.barrier()

    rows = dl.range(200_000, 50).map_batches(widen).repartition(by="id").map_batches(after_shuffle)
    if case == "missing file":
        spilled = rows.map_batches(lambda frame: frame.select("id")).materialize()
        rows = dl.read_csv("logs/absent.csv")
    elif case == "impossible gang":
        rows = rows.materialize()
    dl.train(fit, rows, workers=7 if case == "impossible gang" else 4)
"""
ERRORS = {
    "error in a batch": ("TaskError", "the user's mistake"),
    "error in training": ("TaskError", "the user's mistake"),
    "missing file": ("InputError", "logs/absent.csv: no such file"),
    "impossible gang": ("GangRefusedError", "can never fit"),
    "ctrl-c in a batch": ("KeyboardInterrupt", "KeyboardInterrupt"),
    "ctrl-c in training": ("KeyboardInterrupt", "KeyboardInterrupt"),
}


def shared_memory_of(pids):
    """Those in `/dev/shm`, which would outlive their processes."""
    paths = set()
    for pid in pids:
        with contextlib.suppress(psutil.Error):
            process = psutil.Process(pid)
            paths |= {each.path for each in [*process.open_files(), *process.memory_maps()]}
    return {path for path in paths if path.startswith("/dev/shm/")}


def files_under(folders):
    return [os.path.join(parent, name) for f in folders for parent, _, names in os.walk(f) for name in names]


@pytest.mark.parametrize("case", ERRORS)
@pytest.mark.parametrize("kind", ["private", "standing"])
def test_a_bad_ending(make_cluster, tmp_path_factory, kind, case):
    cluster, temporary = make_cluster(up=kind == "standing", **SIZE), tmp_path_factory.mktemp("tmp")
    nodes = [] if kind == "private" else [f"n{index}" for index in range(SIZE["nodes"])]
    scratch = [temporary, *(cluster.disk(node) / name for node in nodes for name in ("store", "scratch"))]
    program = cluster.start(PROGRAM, kind, case, env={"TMPDIR": str(temporary), "HOME": str(temporary)})
    seen = set()

    def look():
        warm_parents = [child.pid for node in nodes for child in psutil.Process(cluster.pid(node)).children()]
        seen.update(pid for root in [program.pid, *warm_parents] for pid in outside.descendants(root))

    program.wait_for_output("[executor] waiting")
    look()
    assert any("/spill/" in path for path in files_under(scratch))
    assert not shared_memory_of(seen)
    (cluster.work / "go").touch()
    if case.startswith("ctrl-c"):
        program.wait_for_output("[rank 3] waiting" if "training" in case else "")
        look()
        program.interrupt()
    wait_for(lambda: look() or program.returncode is not None, "the program's end")

    error, cause = ERRORS[case]
    assert program.returncode in ((-signal.SIGINT, 130) if case.startswith("ctrl-c") else (1,))
    assert program.stderr.count(cause) == 1 and error in program.stderr, program.stderr
    assert program.stderr.count("Traceback") <= 2 and "During handling" not in program.stderr, program.stderr
    print(program.stderr)
    wait_for(lambda: not any(map(is_running, seen)), "its processes to end")
    wait_for(lambda: not files_under(scratch), "its files to go")
    if nodes:
        cluster.wait_for_status(
            lambda status: (
                not any(n["slots_used"] + n["store_bytes"] + n["spilled_bytes"] for n in status["nodes"])
            ),
            "empty stores and free slots",
        )
