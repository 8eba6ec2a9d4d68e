"""A program that starts again may skip finished rounds by marks of its own, or lack them after an edit."""

import pytest

from tests.training.restarting import answer_of
from tests.training.test_rerun_gaps import open_bug
from tests.training.test_retry_edits import submit  # noqa: F401

STAGES = """
stage = lambda n: dl.train(lambda gang: gang.track(n=[n]), workers=1, name="daily")
weight = lambda: dl.load_checkpoint("daily").state["n"][0]
"""
LOADS = {
    "query": "dl.range(1).map_batches(lambda rows: rows + weight()).collect().item()",
    "task": "dl.get(dl.remote(weight).remote())",
}
LOOPS = {
    "test": "while (day := next_day()):\n    one_round()",
    "date": "day = dt.date(2027, 1, next_day())\n"
    "while day.day < 3:\n    one_round()\n    day += dt.timedelta(1)",
}


@pytest.fixture
def night(submit):  # noqa: F811
    return submit


@pytest.mark.parametrize("load", LOADS.values(), ids=LOADS)
def test_a_worker_loads_the_round_that_the_program_skipped(cluster, load):
    assert answer_of(cluster, f"{STAGES}stage(1), again or stage(2), lose_machine()\nanswer({load})") == [2]


@pytest.mark.parametrize("load", LOADS.values(), ids=LOADS)
def test_a_worker_between_two_rounds_loads_the_first(cluster, load):
    program = f"{STAGES}stage(1)\nbetween = {load}\nstage(2), lose_machine()\nanswer(between, {load})"
    assert answer_of(cluster, program) == [1, 2]


@pytest.mark.parametrize("loop", LOOPS.values(), ids=LOOPS)
def test_a_while_loop_does_not_give_a_round_the_result_of_a_skipped_one(cluster, loop):
    program = f"""
next_day = lambda: next((day for day in (1, 2) if not (top / f"done {{day}}").exists()), None)

def one_round():
    [done] = dl.train(lambda gang: len([*top.glob("done *")]), workers=1, name="daily").values
    (top / f"done {{next_day()}}").touch(), lose_machine(), answer(done)

{loop}
"""
    assert answer_of(cluster, program) == [1]


def test_a_while_loop_that_begins_at_its_top_keeps_its_runs(cluster):
    program = f"""{STAGES}stage(0)
day = 0
while day < 2:
    began, label = time.perf_counter_ns(), str(time.process_time())
    stage(weight() + 1)
    day += 1
lose_machine(), answer(weight(), dl.load_checkpoint("daily").run)
"""
    assert answer_of(cluster, program) == [2, "r3"]


def test_a_stage_that_was_taken_out_of_the_script_no_longer_has_the_name(cluster, night):
    use = "answer(weight(), *dl.train(lambda gang: weight(), workers=1).values)"
    assert night(f"{STAGES}stage(1)\nstage(2)\n{use}") == [2, 2]
    assert night(f"{STAGES}stage(1)\n{use}") == [1, 1]
    assert cluster.run("import drumline as dl; print(dl.load_checkpoint('daily').run)").stdout == "r1\n"


def test_an_edited_script_that_leaves_out_a_stage_that_it_still_has_does_not_end_well(cluster):
    def submit_with(stages):
        script = cluster.write(
            f"import drumline as dl{STAGES}for n in {stages}:\n    stage(n)\nexit(n - 1)", "a.py"
        )
        return cluster.cli("submit", "--key=night", script, check=False)

    assert submit_with([1, 2]).returncode == 1
    assert (refused := submit_with([1])).returncode and "checkpoints delete r2" in refused.output
    cluster.cli("checkpoints", "delete", "r2")
    assert submit_with([1]).returncode == 0


def test_an_edit_below_a_skipped_round_leaves_it_the_name(night):
    program = f"{STAGES}stage(1)\nfor n in [] if again else [2]:\n    stage(n)\nanswer(weight())"
    assert night(program) == night(f"{program}\nprint('mended')") == [2]


@pytest.mark.parametrize("switch", ["int(os.environ['TUNE'])", "settings.TUNE"])
def test_a_stage_that_a_setting_has_switched_off_does_not_keep_the_name(night, switch):
    program = f"""import settings{STAGES}
def fit(gang):
    gang.track(total=(total := np.zeros(1)))
    for epoch in gang.epochs(1):
        for batch in epoch.batches(10):
            total += 1

dl.train(fit, dl.range(50), workers=1, name="daily")
{switch} and stage(2)
try:
    answer(dl.load_checkpoint("daily").run)
except dl.ResumeError as error:
    answer("checkpoints delete r2" in str(error))
"""
    by_variable = "environ" in switch
    for tune, expected in (1, "r2"), (0, True):
        files = {"settings.py": f"TUNE = {by_variable or tune}"}
        [found] = night(program, files, [f"--env=TUNE={tune}"] * by_variable)
        assert found == expected


def test_a_stage_that_a_file_has_switched_off_does_not_keep_the_name(cluster, night):
    program = f"""{STAGES}stage(1)\n(top / 'off').exists() or stage(2)
try:
    answer(weight())
except dl.ResumeError as error:
    answer("checkpoints delete r2" in str(error) and "refused")
"""
    first, _ = night(program), (cluster.work / "off").touch()
    assert first + night(program) == [2, "refused"]


def test_a_stage_that_is_trained_anew_in_doubt_does_not_take_the_name_from_a_skipped_one(cluster, night):
    program = """from drumline.runtime.reruns.retries import checks_at_end
def stage(weight):
    def fit(gang):
        gang.track(w=np.array([weight + 0 * len(os.environ["PASSWORD"])]))
    dl.train(fit, workers=1, name="night")

stage(1)
(top / "done").exists() or (stage(2), (top / "done").touch())
try:
    [check() for check in checks_at_end], answer(dl.load_checkpoint("night").state["w"].item(), False)
except dl.ResumeError:
    answer(None, True)
"""
    found = [night(program, options=[f"--env=PASSWORD={each}"]) for each in "abb"]
    assert found[0] == [2, False] and all(weight == 2 or fails for weight, fails in found)


def test_a_counted_round_may_list_a_folder_that_later_runs_add_to(cluster):
    program = """
def fit(gang):
    (logs := top / "logs").mkdir(exist_ok=True)
    (own := logs / f"version_{len(os.listdir(logs))}").mkdir()
    (own / "loss").write_text("1")
    return own.name

names = [dl.train(fit, workers=1, seed=seed).values[0] for seed in range(3)]
lose_machine(), answer(*names)
"""
    assert answer_of(cluster, program) == ["version_0", "version_1", "version_2"]


def test_counted_rounds_with_names_of_their_own_may_list_the_programs_folder(cluster):
    program = """
for seed in range(2):
    dl.train(lambda gang: len(os.listdir(top)), workers=1, seed=seed, name=f"seed-{seed}")
    (top / f"summary {seed}").touch()
lose_machine(), answer(dl.load_checkpoint("seed-0").run)
"""
    assert answer_of(cluster, program) == ["r1"]


LEFT = '[each for each in "abc" if not (top / "done" / each).exists()]'
COUNTED = {
    "what is listed": ("range(len(os.listdir(top / 'todo')))", "True"),
    "until all are listed": ("range(3)", "len(os.listdir(top / 'done')) < 3"),
    "what is tested for": (f"range(len({LEFT}))", "True"),
}


@pytest.mark.parametrize(
    "rounds, is_due",
    [
        *(pytest.param(*each, id=name) for name, each in COUNTED.items()),
        pytest.param(
            "range(3)", LEFT, id="until all are tested for", marks=open_bug("it looks like a sweep")
        ),
    ],
)
def test_a_round_that_is_named_by_its_counter_gets_no_earlier_rounds_run(cluster, rounds, is_due):
    (cluster.work / "done").mkdir(), (cluster.work / "todo").mkdir()
    [(cluster.work / "todo" / shop).touch() for shop in "abc"]
    program = f"""
fit = lambda gang: min({{*os.listdir(top / "todo")}} - {{*os.listdir(top / "done")}})
try:
    for n in {rounds}:
        if {is_due}:
            [shop] = dl.train(fit, workers=1, name=f"m{{n}}").values
            again and sys.exit(answer(shop))
            (top / "todo" / shop).rename(top / "done" / shop)
            n == 1 and lose_machine()
except dl.ResumeError as error:
    answer("may be another round" in str(error))
"""
    assert answer_of(cluster, program) in (["c"], [True])
