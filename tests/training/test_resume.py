"""`resume=True` continues the newest run of a name."""

import numpy as np
import pytest
from threadpoolctl import threadpool_info

import drumline as dl
from tests.training.programs import REPOSITORY, order_sensitive

pytestmark = pytest.mark.usefixtures("connected")


def train(fit, name, rows=200, **options):
    return dl.train(fit, dl.range(rows, blocks=3), name=name, **{"workers": 2} | options)


def test_a_finished_run_goes_on_for_more_epochs():
    train(order_sensitive(2), "longer")
    longer = train(order_sensitive(5), "longer", resume=True)
    assert longer == train(order_sensitive(5), "straight")
    assert train(order_sensitive(5), "longer", resume=True) == longer
    assert dl.load_checkpoint("longer").step == longer.steps == 50


@pytest.mark.parametrize(("began_with", "resumed_with", "threads"), [(2, 2, 2), (1, 2, 1), (2, 1, 1)])
def test_a_run_keeps_its_threads_as_far_as_its_slots_allow(began_with, resumed_with, threads):
    def make(epochs):
        def fit(gang):
            order_sensitive(epochs)(gang)
            return {pool["num_threads"] for pool in threadpool_info() if pool["user_api"] == "blas"}

        return fit

    name = f"threads-{began_with}-{resumed_with}"
    assert train(make(1), name, slots_per_worker=began_with).values == [{began_with}] * 2
    assert train(make(2), name, slots_per_worker=resumed_with, resume=True).values == [{threads}] * 2


def test_code_after_the_last_epoch_does_not_run_twice():
    def make(epochs):
        def fit(gang):
            ends = []
            gang.track(ends=ends)
            for epoch in gang.epochs(epochs):
                for _ in epoch.batches(50):
                    pass
                ends.append(epoch.index)
            return ends

        return fit

    train(make(2), "ends")
    assert train(make(4), "ends", resume=True).values[0] == [0, 1, 2, 3]


def test_a_failed_run_goes_on_after_its_bug_is_fixed():
    def bug(gang):
        assert gang.step < 17

    def past_the_start(gang):
        assert gang.step >= 10

    with pytest.raises(dl.TaskError):
        train(order_sensitive(3, at_step=bug), "fixed", checkpoint_every=5)
    fixed = train(order_sensitive(3, at_step=past_the_start), "fixed", resume=True, changed=["at_step"])
    assert fixed == train(order_sensitive(3), "straight")


def test_without_resume_a_name_starts_from_zero():
    assert train(order_sensitive(1), "again") == train(order_sensitive(1), "again")


@pytest.mark.parametrize(("change", "word"), [({"rows": 201}, "data"), ({"seed": 1}, "seed")])
def test_a_different_run_is_refused(change, word):
    train(order_sensitive(1), "terms")
    with pytest.raises(dl.ResumeError, match=word):
        train(order_sensitive(2), "terms", resume=True, **change)


@pytest.mark.parametrize(
    ("fit", "message"),
    [
        (lambda gang: gang.track(weights=np.zeros(4)), r"'weights' does not fit.*\[4\].*\[3\]"),
        (lambda gang: gang.track(bias=np.zeros(3)), "'bias' is tracked now"),
    ],
)
def test_a_different_function_is_refused_and_the_checkpoint_stays(fit, message):
    train(order_sensitive(1), "kept")
    with pytest.raises(dl.ResumeError, match=message):
        train(fit, "kept", resume=True)
    assert train(order_sensitive(2), "kept", resume=True) == train(order_sensitive(2), "straight")


@pytest.mark.parametrize("name", [None, "never run"])
def test_there_must_be_a_run(name):
    with pytest.raises(dl.ResumeError):
        train(order_sensitive(1), name, resume=True)


def test_a_running_run_is_refused_until_its_program_is_interrupted(connected):
    program = connected.start(
        """
        import time
        import drumline as dl
        from tests.training.programs import order_sensitive

        def stall(gang):
            if gang.step == 12:
                print("stalled")
                time.sleep(600)

        fit = order_sensitive(2, at_step=stall)
        dl.train(fit, dl.range(200, blocks=3), workers=2, name="busy", checkpoint_every=5)
    """,
        env={"PYTHONPATH": REPOSITORY},
    )
    program.wait_for_output("stalled")
    with pytest.raises(dl.ResumeError, match="running"):
        train(order_sensitive(2), "busy", resume=True)
    program.interrupt()
    assert program.wait(check=False).returncode != 0
    assert train(order_sensitive(2), "busy", resume=True, changed=["at_step"]) == train(
        order_sensitive(2), "straight"
    )


def test_the_validation_rows_may_change():
    def count(gang):
        gang.track(marks=["tracked"])
        return sum(gang.all_gather(sum(len(batch["id"]) for batch in gang.validation(7))))

    assert train(count, "validated", validation=dl.range(10)).values[0] == 10
    assert train(count, "validated", validation=dl.range(30), resume=True).values[0] == 30


def test_a_changed_input_file_is_refused(tmp_path):
    (path := tmp_path / "rows.csv").write_text("id\n1\n2\n")
    dl.train(order_sensitive(1), dl.read_csv(path), workers=2, name="edited")
    path.write_text("id\n1\n2\n3\n")
    with pytest.raises(dl.ResumeError, match="data"):
        dl.train(order_sensitive(2), dl.read_csv(path), workers=2, name="edited", resume=True)
