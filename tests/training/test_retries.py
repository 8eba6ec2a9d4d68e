"""A job that is retried with its key gives what the edited program would give alone."""

import json

import pytest

from tests.training.restarting import PRELUDE, answer_of

PROGRAM = """
LATE = "{late}"

def fit(gang):
    total = np.zeros(1)
    gang.track(total=total)
    factor = int(os.environ["FACTOR"])
    for epoch in gang.epochs(2):
        late = int(LATE) * pl.read_csv(top / "late.csv").item() if epoch.index == 0 else 1
        for batch in epoch.batches(10):
            if gang.step == 15 and (top / "down").exists():
                while dl.load_checkpoint("night", running=True).step < 12:
                    time.sleep(0.02)
                raise RuntimeError("the database is down")
            total += len(batch["id"]) * factor * (late if gang.step > 5 else 1)
    return gang._steps._start.step % 20, total.item()

rows = dl.range(100)
tagged = dl.range(1).map_batches(lambda frame: frame + int(os.environ["FACTOR"]), schema=rows.schema)
tagged.write_parquet(top / "tagged", overwrite=True)
result = dl.train(fit, rows, workers=1, name="night", checkpoint_every=4).values[0]
answer(*result, dl.load_checkpoint("night").run, dl.read_parquet(top / "tagged").collect().item())
sys.exit(not again)
"""
ANEW = {"value": [0, 240, "r2", 1], "file": [0, 240, "r2", 1], "variable": [0, 400, "r2", 2]}


@pytest.mark.parametrize("ending", ["raises", "finishes"])
@pytest.mark.parametrize("edit", [*ANEW, "another variable"])
def test_a_retry_keeps_its_run_unless_an_edit_may_matter(cluster, ending, edit):
    def submit(late=1, factor=1, secret="a"):
        script = cluster.work / "night.py"
        script.write_text(PRELUDE + PROGRAM.format(late=late))
        options = "--key=night", f"--env=FACTOR={factor}", f"--env=SECRET={secret}"
        return cluster.cli("submit", *options, script, "--", cluster.work, check=False).returncode

    (cluster.work / "late.csv").write_text("late\n1\n")
    if ending == "raises":
        (cluster.work / "down").touch()
    assert submit() == 1
    (cluster.work / "down").unlink(missing_ok=True)
    if edit == "file":
        (cluster.work / "late.csv").write_text("late\n2\n")
    edits = {"value": {"late": 2}, "variable": {"factor": 2}, "another variable": {"secret": "b"}}
    assert submit(**edits.get(edit, {})) == 0
    began_at, total, run, tag = json.loads((cluster.work / "answer").read_text())
    kept = [12 if ending == "raises" else 0, 200, "r1", 1]
    assert [began_at, total, run if run == "r1" else "r2", tag] == ANEW.get(edit, kept)


def test_a_run_that_was_given_up_for_an_edit_does_not_keep_its_name(cluster):
    def submit(code):
        program = PROGRAM.format(late=1).replace("    factor =", f"    print({code}, ID)\n    factor =")
        (script := cluster.work / "night.py").write_text(
            f"{PRELUDE}import uuid\nID = uuid.uuid4()\n{program}"
        )
        return cluster.cli("submit", "--key=night", "--env=FACTOR=1", script, "--", cluster.work, check=False)

    (cluster.work / "late.csv").write_text("late\n1\n"), (cluster.work / "down").touch()
    assert [submit(code).returncode for code in "12"] == [1, 1]
    (cluster.work / "down").unlink()
    assert "resumes from step" in submit("2").output
    assert json.loads((cluster.work / "answer").read_text())[1:3] == [200, "r2"]


@pytest.mark.parametrize(("indent", "is_trained_again"), [("", False), ("    ", True)], ids=["below", "in"])
def test_files_that_a_finished_run_wrote_come_back(cluster, indent, is_trained_again):
    program = f"""
shutil.rmtree(out := top / "out", ignore_errors=True), out.mkdir()

def fit(gang):
    total = np.zeros(1)
    gang.track(total=total)
    for epoch in gang.epochs(1):
        for batch in epoch.batches(10):
            total += batch["id"].sum()
    {indent}np.save(out / f"{{gang.rank}}.npy", total)

dl.train(fit, dl.range(100), workers=1, name="night")
lose_machine(), answer(np.load(out / "0.npy").item(), dl.load_checkpoint("night").run != "r1")
"""
    assert answer_of(cluster, program) == [sum(range(100)), is_trained_again]


@pytest.mark.parametrize(
    "afterwards",
    [
        "pass",
        "np.load(out / f'{gang.rank}.npy')",
        "gang.generation or (wait_for_checkpoint(), os.kill(os.getpid(), signal.SIGKILL))",
    ],
    ids=["checkpoints", "read back", "a restart"],
)
def test_a_file_comes_back_whatever_followed_its_writing(cluster, afterwards):
    program = f"""
shutil.rmtree(out := top / "out", ignore_errors=True), out.mkdir()

def wait_for_checkpoint():
    while True:
        try:
            return dl.load_checkpoint("night")
        except dl.ResumeError:
            time.sleep(0.02)

def fit(gang):
    total = np.zeros(1)
    gang.track(total=total)
    for epoch in gang.epochs(1):
        for batch in epoch.batches(10):
            total += len(batch["id"])
            if gang.step == 1:
                np.save(out / f"{{gang.rank}}.npy", total)
            if gang.step == 7:
                {afterwards}

dl.train(fit, dl.range(100), workers=1, name="night", checkpoint_every=4)
lose_machine(), answer(np.load(out / "0.npy").item())
"""
    assert answer_of(cluster, program) == [20]


CLEARINGS = {
    "the folder": "shutil.rmtree(out)",
    "by a child": "os.system(f'rm -r {out}')",
    "one file": "(out / '0.npy').unlink(missing_ok=True), again or (out / 'other.npy').touch()",
}


@pytest.mark.parametrize("clearing", CLEARINGS.values(), ids=CLEARINGS)
def test_files_that_an_unfinished_run_wrote_come_back(cluster, clearing):
    program = """
from drumline.protocol.call_messages import ListCalls
(out := top / "out").mkdir(exist_ok=True), CLEARING, out.mkdir(exist_ok=True)

def fit(gang):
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
answer(*(np.load(out / f"{epoch}.npy").item() for epoch in range(3)))
"""
    assert answer_of(cluster, program.replace("CLEARING", clearing), "starts anew") == [3, 6, 9]
