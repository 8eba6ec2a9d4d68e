"""Code that may run again neither writes nor mixes two values, and `--redo` does what it was told."""

import pytest

from tests.steps.night import Night
from tests.support.waiting import wait_for

APPEND = """
    def append():
        plus(1).write_parquet("table", overwrite=True)
"""
WAYS_ROUND = {
    "a dataset's task": """
    dl.range(1).map_batches(lambda rows: dl.get(dl.remote(append).remote()) or rows).collect()
    """,
    "a script with steps": """
    dl.step(lambda: subprocess.run([sys.executable, "code/load.py"], check=True), name="a", repeatable=True)
    """,
    "a module that connects": """
    import connecting
    dl.step(lambda: connecting and dl.get(dl.remote(append).remote()), name="a", repeatable=True)
    """,
}
LOAD = """
    import drumline as dl
    dl.step(lambda: dl.later(dl.range(2).write_parquet, "table", overwrite=True), name="add")
"""


@pytest.mark.parametrize("way", WAYS_ROUND.values(), ids=WAYS_ROUND)
def test_no_call_or_child_of_code_that_runs_again_writes(night, way):
    night.write(APPEND + way, load=LOAD, connecting="import drumline as dl\ndl.connect()")
    assert (night.submit(), night.ids()) == (1, [0])
    assert "so it cannot call write_parquet" in night.output


def test_a_repeatable_top_outlasts_a_loss_and_cannot_write(night):
    night.write(APPEND + "    die_once()\n    first_time('tried') and append()\n    dl.step(append)")
    assert night.submit("--repeatable") == 1
    assert "the script's top is repeatable, so it cannot call write_parquet" in night.output
    assert (night.submit("--repeatable"), night.ids()) == (0, [0, 1])


def test_a_top_that_began_without_that_word_is_not_repeated(night):
    night.write("die_once(), dl.step(tally)")
    assert (night.submit(), night.submit("--repeatable")) == (75, 75)


def test_a_repeatable_top_that_leaves_early_is_not_repeated(night):
    night.write("tally(), dl.step(tally), os._exit(0)")
    assert (night.submit("--repeatable"), night.text()) == (75, "x")


def test_once_does_not_repeat_a_function_that_has_raised(night):
    night.write("""
        try:
            dl.once("pay", lambda: tally() or 1 / 0)
        except ZeroDivisionError:
            dl.once("pay", tally)
    """)
    assert (night.submit(), night.text()) == (1, "x")
    assert "once('pay') has begun, and has not returned" in night.output


def test_once_does_not_repeat_what_a_child_began(night):
    night.write("""
        child = "import drumline as dl; dl.once('pay', lambda: open('tally', 'a').write('x'))"
        subprocess.run([sys.executable, "-c", child])
        sys.exit(1)
    """)
    assert (night.submit(), night.submit("--redo=program"), night.text()) == (1, 1, "x")
    assert "began once('pay')" in night.output


def test_a_drain_waits_for_a_repeatable_step_that_has_called_once(cluster, tmp_path):
    night = Night(cluster, tmp_path / "night")
    night.write("""
        @dl.step(repeatable=True)
        def work():
            dl.once("mail", lambda: tally("draft", os.environ["DRUMLINE_NODE"]))
            os.rename("draft", "began")
            while not os.path.exists("go"):
                time.sleep(0.05)
    """)
    program = night.start()
    wait_for((night.folder / "began").exists)
    drain = cluster.start_cli("drain", night.text("began"))
    cluster.wait_for_status(lambda now: any(each["draining"] for each in now["nodes"]))
    (night.folder / "go").touch()
    assert night.wait(program) == drain.wait().returncode == 0


RUN = """
    def fit(gang):
        import numpy as np
        gang.track(total=(total := np.zeros(1)))
        for epoch in gang.epochs(1):
            for batch in epoch.batches(1):
                assert gang.step < 5 or os.path.exists("mended")
                total += gang.all_reduce(np.array([float(os.environ["RATE"])]))
        return total.item()

    @dl.step(repeatable=True)
    def train():
        name = Path.cwd().parent.name
        return dl.later(dl.train, fit, dl.range(8), workers=1, name=name, checkpoint_every=1)

    dl.step(lambda train: tally(text=train.values), name="tell")
"""


def test_a_half_made_run_goes_on_only_with_variables_that_are_the_same_or_accepted(night):
    assert night.write(RUN).submit("--env=RATE=1", "--env=PASSWORD=a") == 1
    (night.folder / "mended").touch()
    for _ in range(2):
        assert night.submit("--env=RATE=2", "--env=PASSWORD=b", "--accept=PASSWORD") == 75
        assert "has changed since: RATE." in night.output
    assert (
        night.submit("--env=RATE=1", "--env=PASSWORD=b", "--accept=PASSWORD", "--env=AWS_SESSION_TOKEN=c")
        == 0
    )
    assert night.text() == "[8.0]"


def test_a_run_is_redone_only_with_its_step(night):
    assert night.write(RUN).submit("--env=RATE=1") == 1
    (night.folder / "mended").touch()
    redo = "--env=RATE=2", f"--redo={night.folder.parent.name}"
    assert night.submit(*redo) == 75 and "so add --redo train" in night.output
    assert (night.submit(*redo, "--redo=train"), night.text()) == (0, "[16.0]")


def test_a_finished_steps_write_is_repeated_only_if_it_is_named(night):
    night.write("""
        dl.step(lambda: dl.later(plus(1).write_parquet, "table", overwrite=True), name="add")
        dl.step(lambda: 1 / (not first_time("failed")), name="check", repeatable=True)
    """)
    assert (night.submit(), night.submit("--redo=add"), night.ids()) == (1, 75, [0, 1])
    assert "has been made, and would be made again" in night.output
    assert (night.submit("--redo=add", f"--redo={night.folder / 'table'}"), night.ids()) == (0, [0, 1, 1])


def test_a_program_may_drop_steps_that_it_names(night):
    assert night.write("dl.step(lambda: 1 / 0, name='load')").submit() == 1
    assert (night.write("tally()").submit("--redo=program", "--redo=load"), night.text()) == (0, "x")


SERVING = "import drumline as dl; dl.train(lambda gang: gang.track(w=[{}]), workers=1, name={!r})"


def test_a_stored_write_keeps_the_model_that_it_first_loaded(cluster, tmp_path):
    night, name = Night(cluster, tmp_path / "night"), "serving"
    night.cluster.run(SERVING.format(1, name))
    night.write(f"""
        def score(rows):
            weight = dl.load_checkpoint({name!r}).state["w"][0]
            if first_time("held"):
                tally("draft", weight), os.rename("draft", "loaded"), time.sleep(600)
            return rows * 0 + weight

        dl.step(lambda: dl.later(dl.range(1).map_batches(score).write_parquet, "scores"), name="scores")
    """)
    program = night.start()
    wait_for((night.folder / "loaded").exists)
    night.cluster.run(SERVING.format(2, name))
    night.cluster.kill(night.job()["attempt_nodes"][-1])
    night.cluster.up()
    assert (night.wait(program), night.ids("scores")) == (0, [1])


def test_a_name_means_the_run_that_a_step_trained_on_a_private_cluster(night):
    night.cluster.run(SERVING.format(1, "another job's"))
    night.write("""
        @dl.step
        def train():
            with dl.connect(nodes=1, slots=1, memory="200MB"):
                dl.train(lambda gang: gang.track(w=[2]), workers=1, name="minutes")

        dl.step(lambda: tally(text=dl.load_checkpoint("minutes").state["w"]), name="publish")
    """)
    assert (night.submit(), night.text()) == (0, "[2]")


def test_once_is_refused_in_a_job_with_notes_of_an_old_release(night):
    night.write("""
        from drumline.protocol.call_messages import NoteCall
        from drumline.runtime.replay import job_log
        if first_time("noted"):
            job_log.job_log()._ask(NoteCall(job_log.job_log().caller, 1000, b"as 0.7.0 wrote it"))
            sys.exit(1)
        dl.once("mail", tally)
    """)
    assert (night.submit(), night.submit("--redo=program"), night.text()) == (1, 1, "")
    assert "release 0.7.0 or earlier began this job" in night.output
