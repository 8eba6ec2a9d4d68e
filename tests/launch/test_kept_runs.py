"""With no cluster started, named runs outlast their programs."""

import contextlib
import json
import os
import shutil
import signal

import pytest

from drumline.launch.kept import Claim
from tests.support.waiting import wait_for

PROGRAM = """
    import json, os, sys, time
    import numpy as np
    import drumline as dl
    from drumline.launch import sizes

    sizes.usable_cores = lambda: 2
    command, name, epochs, size = sys.argv[1:]

    def fit(gang):
        total = np.zeros(1)
        gang.track(total=total)
        for epoch in gang.epochs(int(epochs)):
            for batch in epoch.batches(10):
                total += gang.all_reduce(np.ones(1))
                if command == "stall" and gang.step >= 6:
                    time.sleep(600)
        return gang._state.start.step

    print(dl.connect(**json.loads(size)).dir)
    if command == "idle":
        print("connected")
        time.sleep(600)
    elif command == "load":
        print("loaded", dl.load_checkpoint(name).state["total"][0])
    else:
        rows, resume = dl.range(200), command == "resume"
        options = {"checkpoint_every": 2, "changed": ["command", "epochs"]}
        result = dl.train(fit, rows, workers=2, name=name or None, resume=resume, **options)
        print("from", result.values[0], "to", result.steps)
"""


class Home:
    def __init__(self, outside, path):
        self.outside, self.private = outside, path / ".drumline" / "private"
        del outside.env["DRUMLINE_DIR"]
        outside.env["HOME"] = str(path)

    def start(self, command, name="", epochs=1, **size):
        return self.outside.start(PROGRAM, command, name, epochs, json.dumps(size))

    def run(self, *arguments, **size):
        return self.start(*arguments, **size).wait().stdout.splitlines()[-1]

    def folders(self):
        return sorted(self.private.iterdir())


@pytest.fixture
def home(make_cluster, tmp_path):
    return Home(make_cluster(up=False), tmp_path)


def test_only_named_runs_are_kept_and_they_resume_and_load(home):
    home.run("train")
    assert home.folders() == []
    assert home.run("train", "model") == "from 0 to 10"
    home.run("train")
    assert home.run("resume", "model", 2) == "from 10 to 20"
    assert home.run("load", "model") == "loaded 40.0"
    (folder,) = home.folders()
    home.outside.cli("up", "--dir", folder)
    try:
        assert {run["name"] for run in home.outside.json("checkpoints", "list", "--dir", folder)} == {"model"}
        assert home.run("load", "model") == "loaded 40.0"
        assert home.outside.json("status", "--dir", folder)["nodes"]
    finally:
        home.outside.cli("down", "--dir", folder)


def test_a_cluster_of_a_given_size_keeps_its_named_runs_for_clusters_of_any_size(home):
    home.run("train", nodes=1, slots=2)
    assert home.folders() == []
    assert home.run("train", "model", nodes=1, slots=2) == "from 0 to 10"
    assert home.run("resume", "model", 2, nodes=3, slots=1) == "from 10 to 20"
    (folder,) = home.folders()
    assert home.run("resume", "model", 3, nodes=1, slots=2) == "from 20 to 30"
    assert home.run("load", "model") == "loaded 60.0"
    assert str(folder) not in home.start("train", nodes=2).wait().stdout  # It has too many nodes.
    assert home.folders() == [folder]


def test_a_killed_program_resumes_at_once_from_its_checkpoint(home):
    first = home.start("stall", "model").wait_for_output("cluster-")
    (folder,) = home.folders()
    wait_for(lambda: home.outside.json("checkpoints", "list", "--dir", folder), "a checkpoint")
    os.kill(first.pid, signal.SIGKILL)
    first.wait(check=False)
    assert home.run("resume", "model") in [f"from {step} to 10" for step in (2, 4, 6)]
    assert home.run("load", "model") == "loaded 20.0"


def test_a_name_means_its_newest_run_whichever_folder_has_it(home):
    home.run("train", "model")
    home.run("train", "other", 3)
    idle = home.start("idle").wait_for_output("connected")
    assert home.run("load", "other") == "loaded 60.0"  # From the folder that is in use.
    home.run("train", "model", 2)
    assert len(home.folders()) == 2
    idle.interrupt()
    idle.wait(check=False)
    assert home.run("resume", "other", 4) == "from 30 to 40"
    assert home.run("resume", "model", 3) == "from 20 to 30"


def test_a_restored_folder_stops_only_the_programs_that_ask_for_its_runs(home, tmp_path):
    home.run("train", "model")
    (folder,) = home.folders()
    shutil.copytree(folder.rename(tmp_path / "backup"), folder)
    assert home.run("train") == "from 0 to 10"
    refused = home.start("resume", "model", 2).wait(check=False)
    assert refused.returncode and str(folder) in refused.stderr and "confirm-records" in refused.stderr


def test_a_program_runs_with_no_home_to_write_in(home):
    home.private.parent.write_text("not a folder")
    assert "Checkpoints will end with this program" in home.start("train", "model").wait().stderr


def on(home, nodes, program):
    prelude = f"""import drumline as dl
dl.connect(nodes={nodes}, slots=1, memory="64MB")
def train(name, weight, workers=1, **options):
    dl.train(lambda gang: gang.track(w=[weight]), workers=workers, name=name, **options)
def weight(name):
    return dl.load_checkpoint(name).state["w"][0]
"""
    return home.outside.run(prelude + program).stdout.strip()


def test_a_run_that_a_task_trained_is_kept(home):
    on(home, 2, "dl.get(dl.remote(lambda: train('trial', 7)).remote())")
    assert on(home, 2, "print(weight('trial'))") == "7"


def test_names_and_ids_mean_the_same_runs_in_every_folder_and_process(home):
    on(home, 2, "train('other', 0)")
    on(home, 1, "train('model', 1)")
    on(home, 2, "train('model', 2)")
    refused = "try: train('model', 3, workers=2)\nexcept dl.GangRefusedError: print('refused')"
    assert on(home, 1, refused) == "refused"
    assert on(home, 1, "print(weight('model'), dl.get(dl.remote(lambda: weight('model')).remote()))") == "2 2"
    run = on(home, 2, "print(dl.load_checkpoint('other').run)")
    assert (
        on(home, 1, f"train('warm', 9, init_from={run!r}); print(weight({run!r}), weight('warm'))") == "0 0"
    )


def test_a_name_means_its_newest_run_though_the_clock_has_gone_back(home):
    home.run("train", "model", nodes=2, slots=1)
    earlier = "import time\nnow = time.time\ntime.time = lambda: now() - 3600"
    home.outside.env["PYTHONPATH"] = str(home.outside.write(earlier, "clock/sitecustomize.py").parent)
    home.run("train", "model", 2, nodes=1, slots=2)
    assert home.run("load", "model", nodes=1, slots=2) == "loaded 40.0"


@pytest.mark.parametrize("keeper", ["keep()", "dl.get(dl.remote(keep).remote())"], ids=["program", "task"])
def test_kept_rows_outlast_their_program_and_a_second_folder_has_no_version_of_its_own(home, keeper):
    start = "import drumline as dl\ndl.connect(nodes=1, slots=2)\n"
    keeps = f"{start}keep = lambda: dl.range(5).keep('rows', days=1, exists='replace').count()\n{keeper}"
    reads = f"{start}print(dl.kept('rows').count())"
    home.outside.run(keeps)
    assert home.outside.run(reads).stdout == "5\n"
    (folder,) = home.folders()
    with contextlib.closing(Claim(folder)):  # As another program would.
        for program in keeps, reads:
            assert f"'rows' are kept in {folder}" in home.outside.run(program, check=False).stderr
    assert home.folders() == [folder]
