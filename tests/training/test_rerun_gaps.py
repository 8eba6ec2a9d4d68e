"""Hard cases for a resume, a retry or a restart. The README's known issues have those that are open."""

import os

import numpy as np
import polars as pl
import pytest

import drumline as dl
from drumline.data.logical.pinning import pin
from drumline.data.planner import record
from drumline.data.resuming import has_other_origin
from tests.training.restarting import PRELUDE, answer_of
from tests.training.test_own_results import HISTORIES, LOAD, NIGHT, SAVE, night  # noqa: F401
from tests.training.test_retry_edits import submit  # noqa: F401
from tests.training.test_stages import STAGES


def open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@open_bug("an effect and its record are two writes, and the machine may be lost between them")
def test_once_does_not_repeat_an_effect_that_was_cut_off(cluster):
    program = """
def bill():
    with open(top / "bills", "a") as bills:
        bills.write("x")
    lose_machine()

answer_refusals(), dl.once("bill", bill), answer()
"""
    answer_of(cluster, program)
    assert (cluster.work / "bills").read_text() == "x"


def test_a_while_loop_that_skips_a_round_is_refused_that_rounds_answer(cluster):
    program = """
dl.train(summing(), dl.range(3), workers=1, name="daily")
answer_refusals()
while len([*top.glob("done *")]) < 2:
    day, start = len([*top.glob("done *")]), dl.load_checkpoint("daily").state["total"].item()
    dl.train(summing(start), dl.range(4 + day), workers=1, name="daily")
    (top / f"done {day}").touch(), lose_machine()
answer("not refused")
"""
    assert "may follow that run or replace it" in answer_of(cluster, program)[0]


def test_a_fresh_name_that_matters_late_is_not_mixed(cluster):
    program = """import uuid
name = uuid.uuid4().hex

def fit(gang):
    gang.track(total=(total := np.zeros(1)))
    seen = set()
    for epoch in gang.epochs(2):
        for batch in epoch.batches(10):
            while gang.step == 5 and (top / "hold").exists():
                time.sleep(0.02)
            total += 1
        seen.add(name)
    return len(seen)

answer_refusals(), answer(train_and_lose_machine(dl.range(30), fit))
"""
    assert answer_of(cluster, program) == [1]


def test_the_rows_of_an_older_run_are_checked_after_a_swap(tmp_path):
    pl.DataFrame({"id": [1]}).write_parquet(path := tmp_path / "rows.parquet")
    plan, was = dl.read_parquet(path).plan, path.stat()
    saved = record.encode_blob(4, [], record.QueryRecord(4, pins=list(pin(plan).pins.values())))
    pl.DataFrame({"id": [2]}).write_parquet(path), os.utime(path, ns=(was.st_atime_ns, was.st_mtime_ns))
    assert has_other_origin(dl.read_parquet(path).plan, saved, is_resumed=True)


def test_once_is_not_repeated_by_an_unfinished_key_on_a_new_cluster(make_cluster, tmp_path):
    (backup := tmp_path / "backup").mkdir()
    bill = f"lambda: open({str(tmp_path / 'bills')!r}, 'a').write('x')"
    (script := tmp_path / "bill.py").write_text(f"import drumline as dl\ndl.once('bill', {bill})\nexit(3)")
    for _ in range(2):
        cluster = make_cluster(backup=backup)
        done = cluster.cli("submit", "--key=night", script, check=False)
        cluster.close()
    assert "an unfinished job on an earlier cluster, which cannot go on here" in done.output
    assert (tmp_path / "bills").read_text() == "x"


BLENDED = {"above": "", "first": "", "last": "", "below": f"w += np.load(newest()) + 0 * BEGAN; {SAVE}"}


def test_a_restart_with_a_new_start_time_does_not_blend_in_its_own_result(cluster):
    np.save(cluster.work / "w.npy", [100.0])
    program = NIGHT.format(rate="1; BEGAN = time.time()", **BLENDED)
    assert answer_of(cluster, f"{program}lose_machine()") in ([102], ["refused"])


def test_a_mended_retry_in_a_while_loop_does_not_load_its_own_result(submit):  # noqa: F811
    program = """
weight = lambda: dl.load_checkpoint("m").state["w"]
sys.excepthook = lambda _, error, __: (answer("refused"), os._exit(3))
while True:
    dl.train(lambda gang: gang.track(w=weight() + RATE), workers=1, name="m")
    break
answer(weight().item())
"""
    submit(f"{STAGES}stage(100), answer()", key="first night")
    assert [submit(f"RATE = {rate}{program}") for rate in (1, 2)][1] in ([102], ["refused"])


@pytest.mark.parametrize("path", ["'w.npy'", "f'{top}/w.npy'"])
def test_a_second_loss_between_two_stages_leaves_the_later_ones_file(cluster, path):
    program = f"""path = {path}
stage = lambda weight: dl.train(lambda gang: np.save(path, [weight]), workers=1, name="m").steps
stage(1)
os.environ["DRUMLINE_ATTEMPT"] == "1" and os.killpg(0, signal.SIGKILL)
dl.once("second", lambda: stage(2))
lose_machine(), answer(np.load(path).item())
"""
    cluster.cli("submit", cluster.write(PRELUDE + program), "--", cluster.work)
    assert (cluster.work / "answer").read_text() == "[2]"


def test_a_finished_runs_file_under_a_fresh_name_comes_back(cluster):
    program = """import uuid
shutil.rmtree(top / "out", ignore_errors=True), (top / "out").mkdir()
path = top / "out" / f"{uuid.uuid4().hex}.npy"

def fit(gang):
    for epoch in gang.epochs(2):
        for batch in epoch.batches(1):
            gang.step == 4 and np.save(path, [1])

dl.train(fit, dl.range(5), workers=1, name="m")
lose_machine(), answer(len(os.listdir(top / "out")))
"""
    assert answer_of(cluster, program) == [1]


def test_the_files_of_a_run_that_overwrote_its_input_come_back(cluster):
    (cluster.work / "count").write_text("")
    program = """
from drumline.protocol.call_messages import ListCalls
shutil.rmtree(out := top / "out", ignore_errors=True), out.mkdir()

def fit(gang):
    (top / "count").write_text((top / "count").read_text() + "x")
    gang.track(total=(total := np.zeros(1)))
    for epoch in gang.epochs(3):
        for batch in epoch.batches(25):
            while gang.step == 5 and (top / "hold").exists():
                time.sleep(0.02)
            total += 1
        np.save(out / f"{epoch.index}.npy", total)

def until_it_is_noted():
    session = dl.connect()
    while "0.npy" not in str(session.run(session.leader.call(ListCalls(session.caller)))):
        time.sleep(0.02)

train_and_lose_machine(dl.range(75), fit, before_loss=until_it_is_noted)
answer(len(os.listdir(out)))
"""
    assert answer_of(cluster, program) == [3]


def test_a_ref_that_comes_late_does_not_train_a_finished_run_again(cluster):
    program = """from drumline.data.logical import digests
digests.REF_WAIT_S = 0.1 if again else 30

@dl.remote
def rate():
    time.sleep(3 * again)
    return 1

ref = rate.remote()
dl.train(lambda gang: ref is None, workers=1, name="m")
lose_machine(), answer(dl.load_checkpoint("m").run)
"""
    assert answer_of(cluster, program) == ["r1"]
