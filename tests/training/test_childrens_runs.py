"""A submitted program's child trains in a job of its own, which a later attempt cannot keep."""

import pytest

from tests.backup.test_late_retries import from_backup
from tests.support.waiting import wait_for

PROGRAM = """
    import os, subprocess, sys
    import drumline as dl

    def fit(gang):
        gang.track(nights=(nights := []))
        for epoch in gang.epochs(1):
            nights.append(sys.argv[1])

    def child(night):
        subprocess.run([sys.executable, __file__, night], check=True)

    if sys.argv[1:]:
        dl.train(fit, workers=1, name="model", init_from=None if sys.argv[1] == "first" else "model")
    else:
        dl.once("monday", lambda: child("monday"))
        if os.environ["FAIL"] != "before":
            child("tuesday")
        sys.exit(os.environ["FAIL"] != "no")
"""
SHOW = "import drumline as dl; print(*dl.load_checkpoint('model').state['nights'])"


@pytest.mark.parametrize("fails", ["before", "after"])
def test_a_child_never_starts_from_its_own_result(make_cluster, fails):
    c = make_cluster(nodes=2, slots=1)
    c.cli("submit", program := c.write(PROGRAM), "--", "first")
    assert c.cli("submit", "--key=week", f"--env=FAIL={fails}", program, check=False).returncode == 1
    retry = c.cli("submit", "--key=week", "--env=FAIL=no", program, check=fails == "before")
    assert c.run(SHOW).stdout == "first monday tuesday\n"
    assert ("dl.once" in retry.output and retry.returncode == 1) == (fails == "after")


WARM_START = (
    """dl.train(fit, workers=1, name="model", init_from=None if sys.argv[1] == "first" else "model")"""
)
FORMS = {
    "on a rebuilt cluster": WARM_START,
    "loaded by its function": 'dl.train(lambda gang: [sys.argv[1] == "first" or dl.load_checkpoint("model"), '
    'fit(gang)][1], workers=1, name="model")',
    "loaded in another session": 'sys.argv[1] == "first" or dl.load_checkpoint("model"), dl.disconnect(), '
    'dl.train(fit, workers=1, name="model")',
    "from its own first stage": f'dl.train(fit, workers=1, name="model", seed=1), {WARM_START}',
}


@pytest.mark.parametrize("form", FORMS)
def test_a_child_is_refused_just_if_it_loads_an_earlier_attempts_run(make_cluster, tmp_path, form):
    c = make_cluster(nodes=2, slots=1, backup=tmp_path / "backup")
    c.cli("submit", program := c.write(PROGRAM.replace(WARM_START, FORMS[form])), "--", "first")
    assert c.cli("submit", "--key=week", "--env=FAIL=after", program, check=False).returncode == 1
    c = from_backup(make_cluster, c, tmp_path / "backup") if "rebuilt" in form else c
    retry = c.cli("submit", "--key=week", "--env=FAIL=no", program, check="first stage" in form)
    assert ("might start from that result" in retry.output) == ("first stage" not in form)


def test_nor_does_one_whose_arguments_differ_in_each_attempt(make_cluster):
    c = make_cluster(nodes=2, slots=1)
    program = c.write(PROGRAM.replace("__file__, night]", "__file__, night, os.urandom(4).hex()]"))
    c.cli("submit", program, "--", "first")
    for fails in "after", "no":
        c.cli("submit", "--key=week", f"--env=FAIL={fails}", program, check=False)
    assert c.run(SHOW).stdout == "first monday tuesday\n"


def test_nor_does_one_whose_leader_changes_after_its_load(make_cluster):
    c = make_cluster(nodes=2, slots=1, controllers=3)
    load = 'os.getenv("FAIL") == "no" and (dl.load_checkpoint("model"), hold())'
    hold = f"""
    def hold():
        open("{c.work}/loaded", "w").close()
        while not os.path.exists("{c.work}/go"):
            __import__("time").sleep(0.02)
"""
    program = c.write(hold + PROGRAM.replace(WARM_START, f'{load}, dl.train(fit, workers=1, name="model")'))
    assert c.cli("submit", "--key=week", "--env=FAIL=after", program, check=False).returncode == 1
    retry = c.start_cli("submit", "--key=week", "--env=FAIL=no", program)
    wait_for((c.work / "loaded").exists)
    c.kill(c.leader()), (c.work / "go").touch()
    assert "might start from that result" in retry.wait(check=False).output
