"""A restarted program never leaves its unfinished run behind, and mixes no two attempts' values."""

import json
import re

import pytest

from tests.data.engine.test_stopped_programs import kept
from tests.training.restarting import PRELUDE, answer_of

LOGS = """import glob
def add(name, ids):
    rows = pl.DataFrame({"id": ids})
    rows.write_parquet(new := top / "new", compression="uncompressed", statistics=False)
    os.utime(new, (1, 1)), (top / "logs").mkdir(exist_ok=True), new.rename(top / f"logs/{name}.parquet")

again or add("a", range(100))
"""
GROWN = LOGS + 'os.environ["DRUMLINE_ATTEMPT"] == "1" and add("b", [100])\n'
LISTING, STAMP = "sorted(glob.glob(f'{top}/logs/*'))", "f'night-{time.time_ns()}'"
CALLS = {
    "longer listing": (LISTING, "dl.read_parquet(value)", "its data or options are not the same"),
    "listed folder": (LISTING, "dl.read_parquet(top / 'logs')", "has now listed that file"),
    "name": (STAMP, "dl.range(100), name=value", "its name is not the same"),
    "split": (STAMP, "dl.concat(dl.range(100).split([0.5, 0.5], by='id', name=value))", "Keep value for"),
}


@pytest.mark.parametrize("has_once", [False, True])
@pytest.mark.parametrize(("value", "call", "refusal"), CALLS.values(), ids=CALLS)
def test_a_call_that_differs_is_refused_and_once_mends_it(cluster, value, call, refusal, has_once):
    program = f"{GROWN}value = {kept(value, has_once)}\nanswer_refusals()\n"
    found = answer_of(cluster, f"{program}answer(*train_and_lose_machine({call}))")
    assert found == [4, 4950] if has_once else refusal in found[0]
    assert [run["saved_step"] for run in cluster.json("checkpoints", "list")] == [10 if has_once else 4]


@pytest.mark.parametrize("case", ["listed folder", "longer listing", "name"])
def test_the_advice_leads_on_from_the_checkpoint(cluster, case):
    def submit(value):
        program = f"{PRELUDE}{GROWN}value = {value}\nanswer(*train_and_lose_machine({call}))"
        script = cluster.write(program, "night.py")
        return cluster.cli("submit", "--key=night", script, "--", cluster.work, check=False).output

    value, call, refusal = CALLS[case]
    output = submit(value)
    assert refusal in output
    (cluster.work / "logs/b.parquet").unlink()
    output = submit(re.findall("with run ('.*?')", output)[0] if case == "name" else value)
    assert json.loads((cluster.work / "answer").read_text()) == [4, 4950], output


def test_the_input_of_an_unfinished_run_stays_for_a_retry_without_its_write(cluster):
    write = "dl.range(100).with_columns(at=time.time()).write_parquet(top / 'rows')"
    for above in write, "":
        program = f"{PRELUDE}{above}\nanswer(*train_and_lose_machine(dl.read_parquet(top / 'rows')))"
        script = cluster.write(program, "night.py")
        job = cluster.cli("submit", "--key=night", script, "--", cluster.work, check=False)
        assert ("finished write taken out of the script" in job.output) == bool(above), job.output
    assert json.loads((cluster.work / "answer").read_text()) == [4, 4950]


SEEDED = "seed = time.time_ns()\nfit = lambda gang: summing(seed % 10**9)(gang)\n"


def test_a_finished_run_is_trained_again_with_another_seed_from_the_clock(cluster):
    program = f"""{SEEDED}[(_, total)] = dl.train(fit, dl.range(100), workers=1).values
lose_machine(), answer(total == seed % 10**9 * 4950)
"""
    assert answer_of(cluster, program, "because seed is not the same") == [True]


def test_a_refusal_names_a_value_and_does_not_show_it(cluster):
    program = f"""{SEEDED}password, inner = "hunter" + os.urandom(8).hex(), fit
answer_refusals(), answer(*train_and_lose_machine(dl.range(100), lambda gang: password and inner(gang)))
"""
    [refusal] = answer_of(cluster, program)
    assert "password" in refusal and 'dl.once("' in refusal and "hunter" not in refusal


def test_no_label_reaches_the_rows_that_a_gang_writes(cluster):
    program = """label, inner = os.urandom(8).hex(), summing()
def fit(gang):
    inner(gang)
    dl.range(1).with_columns(label=pl.lit(label)).write_parquet(top / "out", overwrite=True)

dl.train(fit, dl.range(100), workers=1)
lose_machine(), answer(pl.read_parquet(top / "out")["label"].item() == label)
"""
    assert answer_of(cluster, program) == [True]


def test_trying_a_label_leaves_the_runs_files_as_they_were(cluster):
    program = """out = top / os.urandom(8).hex()
def fit(gang):
    gang.track(total=(total := np.zeros(1)))
    for epoch in gang.epochs(1):
        for batch in epoch.batches(1):
            total += 1
            [each.write_text(str(gang.step)) for each in (out, top / "fixed")]
            gang.step > 2 and "DRUMLINE_TRIAL" in os.environ and (top / "went on").touch()

dl.train(fit, dl.range(20), workers=1, name="night")
lose_machine(), answer(out.read_text(), (top / "fixed").read_text(), dl.load_checkpoint("night").run)
"""
    assert answer_of(cluster, program) == ["19", "19", "r1"]
    assert not (cluster.work / "went on").exists()


@pytest.mark.parametrize(
    ("change", "goes_on"),
    [
        ("(top / 'logs/a.parquet').chmod(0o444)", True),
        ("add('a', range(100))", True),
        ("add('a', range(100)[::-1])", False),
    ],
    ids=["chmod", "equal copy", "other rows"],
)
def test_input_of_the_same_size_and_time_is_known_by_its_rows(cluster, change, goes_on):
    program = f"""{LOGS}again and {change}
answer_refusals(), answer(*train_and_lose_machine(dl.read_parquet(top / "logs")))
"""
    found = answer_of(cluster, program)
    assert found == [4, 4950] if goes_on else "has changed its rows" in found[0]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only three steps are compared")
def test_a_seed_that_first_matters_after_three_steps_is_no_label(cluster):
    program = """seed = time.time_ns()
def fit(gang):
    gang.track(total=(total := np.zeros(1)))
    for epoch in gang.epochs(1):
        for batch in epoch.batches(1):
            total += seed % 10**9 * (gang.step == 5)
    return total.item()

[total] = dl.train(fit, dl.range(10), workers=1).values
lose_machine(), answer(total == seed % 10**9)
"""
    assert answer_of(cluster, program) == [True]
