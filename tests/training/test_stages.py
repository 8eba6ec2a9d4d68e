"""A program with several stages that starts again leaves the name, and a shared file, with its last stage."""

import numpy as np
import pytest

from tests.training.restarting import PRELUDE, answer_of
from tests.training.test_retry_edits import submit  # noqa: F401

STAGES = """
def stage(weight, began=0.0, save=False):
    def fit(gang):
        gang.track(w=np.array([weight + 0 * began]))
        save and np.save("w.npy", [weight])
    dl.train(fit, workers=1, name="m")

in_task = lambda weight: dl.get(dl.remote(stage).remote(weight))
"""
NIGHTS = {
    "a task under a key": "stage(1), dl.once('2', lambda: in_task(2))",
    "a task first": "in_task(1), stage(2)",
    "a task before a key": "in_task(1), dl.once('2', lambda: stage(2))",
    "a new first stage": "stage(1, time.time()), again or stage(2)",
    "and a third": "stage(0, time.time()), again or in_task(1), stage(2)",
}
WEIGHT = "dl.load_checkpoint('m').state['w'].item()"


@pytest.mark.parametrize("night", NIGHTS.values(), ids=NIGHTS)
def test_the_name_gives_the_last_stage_in_the_job_and_after_it(cluster, night):
    assert answer_of(cluster, f"{STAGES}{night}\nlose_machine(), answer({WEIGHT})") == [2]
    assert float(cluster.run(f"import drumline as dl\nprint({WEIGHT})").stdout) == 2


UNDER_KEYS = {
    "a new first stage": "stage(1, BEGAN), dl.once('2', lambda: stage(2))",
    "and a third": "stage(0, BEGAN), dl.once('1', lambda: in_task(1)), stage(2)",
}


@pytest.mark.parametrize("began", ["time.time()", "dl.once('began', time.time)"], ids=["clock", "once"])
@pytest.mark.parametrize("night", UNDER_KEYS.values(), ids=UNDER_KEYS)
def test_no_first_stage_is_trained_again_above_one_under_a_key(cluster, night, began):
    program = f"{STAGES}answer_refusals(), {night.replace('BEGAN', began)}\nlose_machine(), answer({WEIGHT})"
    [found] = answer_of(cluster, program)
    assert found == 2 if "once" in began else "would train the finished run r1 anew" in found
    assert float(cluster.run(f"import drumline as dl\nprint({WEIGHT})").stdout) == 2


LATER_STAGES = {
    "under a key": "dl.once('2', lambda: stage(2, save=True)), lose_machine()",
    "unfinished": """
from drumline.protocol.call_messages import ListCalls

def fit(gang):
    gang.track(total=(total := np.zeros(1)))
    for epoch in gang.epochs(3):
        for batch in epoch.batches(25):
            while gang.step == 5 and (top / "hold").exists():
                time.sleep(0.02)
            total += 1
        epoch.index or np.save("w.npy", [2])

def until_it_is_noted():
    session, notes = dl.connect(), [b""]
    while b"w.npy" not in notes[-1]:
        calls = session.run(session.leader.call(ListCalls(session.caller)))
        notes = [call.note for call in calls if b"uses 2" in (call.note or b"")]
        time.sleep(0.02)

train_and_lose_machine(dl.range(75), fit, before_loss=until_it_is_noted)
""",
}


@pytest.mark.parametrize("later", LATER_STAGES.values(), ids=LATER_STAGES)
def test_a_file_has_what_each_stage_left_in_it(cluster, later):
    load = "np.load(top / 'w.npy').item()"
    program = f"{STAGES}stage(1, save=True)\nfirst = {load}\n{later}\nanswer(first, {load})"
    assert answer_of(cluster, program) == [1, 2]


def test_a_retry_that_fails_again_leaves_its_second_stage_the_newest(cluster, submit):  # noqa: F811
    program = f"""{STAGES}stage(1), answer()
try:
    dl.train(lambda gang: 1 / 0, workers=1, name="m")
except dl.TaskError:
    pass
"""
    submit(program), submit(program)
    assert max(cluster.status()["gangs"], key=lambda run: run["ranked_at"])["run"] == "r2"


@pytest.mark.parametrize("path", ["f'{top}/w.npy'", "'w.npy'"])
def test_a_file_keeps_what_a_recorded_call_made_of_it(cluster, path):
    program = f"""path = {path}
dl.train(lambda gang: np.save(path, [1]), workers=1)
dl.once("calibrate", lambda: np.save(path, np.load(path) + 1))
lose_machine(), answer(np.load(path).item())
"""
    assert answer_of(cluster, program) == [2]


SHARING = """seen, path = [], f"{top}/w.npy"
def stage(weight, began=0.0):
    def fit(gang):
        gang.track(w=(w := np.array([0 * began])))
        for epoch in gang.epochs(2):
            w += weight / 2
        np.save(path, w)
    dl.train(fit, workers=1, name="m")
    return np.load(path).item()
"""
SHARERS = {
    "a sweep": ("seen = [stage(weight) for weight in (1, 2)]", [1, 2, 2]),
    "a new first stage": ("seen = [stage(1, time.time()), stage(2)]", [1, 2, 2]),
    "a later step": ("stage(1), stage(2), dl.once('3', lambda: np.save(path, [3]))", [3]),
    "a skipped first stage": ("again or stage(1)\nseen = [stage(2)]", [2, 2]),
}


@pytest.mark.parametrize(("night", "expected"), SHARERS.values(), ids=SHARERS)
def test_each_stage_finds_its_own_file_in_the_working_folder_by_an_absolute_path(cluster, night, expected):
    program = f"{SHARING}{night}\nlose_machine(), answer(*seen, np.load(path).item())"
    assert answer_of(cluster, program) == expected


def test_a_file_that_a_skipped_stage_had_left_is_put_back_and_the_job_fails(cluster):
    script = cluster.write(f"{PRELUDE}{SHARING}stage(1), again or stage(2), lose_machine()")
    done = cluster.cli("submit", script, "--", cluster.work, check=False)
    assert done.returncode and "Give each step its own file" in done.output
    assert np.load(cluster.work / "w.npy").item() == 2


def test_a_retry_that_goes_back_to_its_first_run_gets_that_runs_file(submit):  # noqa: F811
    programs = (f"{SHARING}answer(stage({weight}), dl.load_checkpoint('m').run)" for weight in (1, 2, 1))
    assert list(map(submit, programs)) == [[1, "r1"], [2, "r2"], [1, "r1"]]


def test_stages_that_share_such_a_file_keep_the_logs_that_their_set_up_opened(cluster):
    program = SHARING.replace(
        "    for epoch", "    log = open(f'{top}/{weight}.csv', 'w')\n        for epoch"
    )
    program = program.replace("w += weight / 2", "print(epoch.index, file=log, flush=True)")
    program += "stage(1), stage(2), lose_machine(), answer((top / '1.csv').read_text().split())"
    assert answer_of(cluster, program) == [["0", "1"]]


BASES = {
    "numpy": "base = stage",
    "torch": """import torch
def base(weight):
    def fit(gang):
        torch.manual_seed(0)
        gang.track(w=np.array([weight]), model=(model := torch.nn.Linear(2, 1)))
        gang.track(optimizer=(optimizer := torch.optim.Adam(model.parameters())))
        for epoch in gang.epochs(2):
            model(torch.ones(1, 2)).sum().backward(), optimizer.step()
    dl.train(fit, workers=1, name="m")
""",
}


@pytest.mark.parametrize("library", BASES)
def test_a_stage_is_trained_again_once_a_task_has_changed_its_start(submit, library):  # noqa: F811
    pytest.importorskip(library)
    submit(f"{STAGES}stage(7), answer()", key="last night")
    program = f"""{STAGES}{BASES[library]}
before = {WEIGHT}
dl.get(dl.remote(base).remote(RATE))
dl.train(lambda gang: gang.track(w=np.zeros(1)), workers=1, name="tuned", init_from="m")
tuned = dl.load_checkpoint("tuned")
answer(before, {WEIGHT}, tuned.state["w"].item(), tuned.run)
"""
    found = [submit(f"RATE = {rate}{program}") for rate in (1.0, 1.0, 2.0, 2.0)]
    assert found == [[7, 1, 1, "r3"]] * 2 + [[7, 2, 2, "r6"]] * 2


def test_so_is_one_under_the_tasks_name(submit):  # noqa: F811
    program = f"""{STAGES}in_task(RATE)
fit = lambda gang: (gang.track(w=(w := np.zeros(1))), np.add(w, 10, w))
dl.train(fit, workers=1, name="m", init_from="m")
answer({WEIGHT})
"""
    assert [submit(f"RATE = {rate}{program}") for rate in (1.0, 2.0, 2.0)] == [[11], [12], [12]]
