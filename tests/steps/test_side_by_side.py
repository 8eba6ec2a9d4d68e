"""A step that returns a dict of calls, and rows that a step has materialized for the later ones."""

import pytest

from tests.steps.keyed_job import TOTAL, Night


@pytest.fixture
def night(shared_cluster, tmp_path):
    return Night(shared_cluster, tmp_path)


SWEEP = """

    def meet(scale, gang):
        "All three must be at step 25 at once."
        if gang.step == 25:
            open(f"at-{{scale}}", "w").close()
            while not all(os.path.exists(f"at-{{each}}") for each in (1, 2, 3)):
                time.sleep(0.02)

    @dl.step(repeatable=True)
    def sweep():
        {fault}
        rows, calls = dl.range(100).map_batches(counted), {{}}
        for scale in 1, 2, 3:
            fit = lambda gang: add_up(gang, scale, partial(meet, scale))
            calls[scale] = later_run_of(fit, rows, str(scale), workers=1)
        return calls | dict(copy=dl.later(rows.write_parquet, "copy"))

    @dl.step
    def tell(sweep):
        tally(text=str({{key: result and result.values[0] for key, result in sweep.items()}}))
"""
SWEPT = str({1: 9900.0, 2: 19800.0, 3: 29700.0, "copy": None})


@pytest.mark.parametrize("fault", ["pass", "die_at_entry('materialized')", "die_at_checkpoint()"])
def test_calls_are_made_side_by_side_with_their_own_values_on_rows_that_are_made_once(night, fault):
    assert night.write(SWEEP.format(fault=fault)).submit() == 0
    assert night.text() == SWEPT and night.ids("copy") == list(range(100))
    assert len(night.text("rows")) == 100 and night.has_died() == (fault != "pass")


def test_a_sweep_gives_the_same_under_python(night):
    night.cluster.run(night.write(SWEEP.format(fault="pass")).script)
    assert night.text() == SWEPT and len(night.text("rows")) == 100


@pytest.mark.parametrize("fault", ["pass", "die_once_stored()"])
def test_each_call_has_the_modules_variables_of_its_own_round(night, fault):
    source = f"""
        import settings

        @dl.step
        def sweep():
            {fault}
            rows, calls = rows_of(1).map_batches(settings.scaled), {{}}
            for settings.SCALE in 2, 3:
                calls[settings.SCALE] = dl.later(rows.write_parquet, f"out/{{settings.SCALE}}")
            return calls
    """
    assert (
        night.write(source, {"settings": "SCALE = 0\ndef scaled(frame): return frame * SCALE"}).submit() == 0
    )
    assert (night.ids("out/2"), night.ids("out/3")) == ([2], [3])


def test_one_failure_ends_no_other_call_and_a_retry_makes_only_what_is_left(night):
    night.write("""
        def fit(name, gang):
            tally(name)
            assert name == "good" or not first_time("failed"), "a bad rate"

        @dl.step
        def sweep():
            runs = {name: dl.later(dl.train, partial(fit, name), workers=1) for name in ("bad", "good")}
            return runs | dict(add=append(plus(1)))

        dl.step(lambda sweep: tally(text=" ".join(sweep)), name="tell")
    """)
    assert night.submit() == 1 and "a bad rate" in night.output and "2 of the step's 3 calls" in night.output
    assert (
        night.submit("--redo", "sweep") == 75
        and "table has been made, and would be made again" in night.output
    )
    assert night.submit() == 0
    assert (night.text("bad"), night.text("good"), night.text(), night.ids()) == (
        "xx",
        "x",
        "bad good add",
        [0, 1],
    )


def test_a_wait_for_a_sibling_does_not_count_toward_queue_timeout(night):
    night.write("""
        @dl.step
        def sweep():
            fit = lambda gang: time.sleep(4)
            return {each: dl.later(dl.train, fit, workers=4, queue_timeout=2) for each in "ab"}
    """)
    assert night.submit() == 0


def test_calls_that_all_wait_for_others_still_time_out(night):
    night.write("""
        @dl.step
        def sweep():
            with_its_calls(lambda: setattr(sys, "group", dl.reserve(5)))
            return {each: dl.later(dl.train, lambda gang: 0, workers=2, queue_timeout=1) for each in "ab"}
    """)
    assert night.submit() == 1 and "queue_timeout passed" in night.output


REFUSED = {
    "one name": ("dict(a=later_run_of(), b=later_run_of())", "two runs have the name"),
    "one folder": ("dict(a=write('out'), b=write('out/'))", "overlap"),
    "a folder within another": ("dict(a=write('out/day=1'), b=write('out'))", "overlap"),
    "a sibling's input": ("dict(a=append(rows_of(1)), b=later_run_of(rows=plus(2)))", "which another reads"),
    "a call that is left out": ("[write('out'), None][1]", "must return just what that gave"),
    "a list": ("[write('out')]", "must return just what that gave"),
    "a dict with another value": ("dict(a=write('out'), b=1)", "must return just what that gave"),
    "one call twice": ("dict.fromkeys('ab', write('out'))", "must return just what that gave"),
    "another function": ("dl.later(print)", "dl.later takes dl.train"),
    "a folder that has files": ("write('table')", "already has files"),
    "a ref": ("later_run_of(partial(add_up, scale=dl.put(1)))", "holds a ref"),
}


@pytest.mark.parametrize("case", REFUSED)
def test_what_cannot_be_made_is_refused_before_anything_is(night, case):
    returned, message = REFUSED[case]
    night.write(f"""
        write = lambda folder: dl.later(rows_of(1).write_parquet, folder)
        dl.step(lambda: {returned}, name="calls")
        dl.step(lambda: tally(), name="rest")
    """)
    assert night.submit() == 1 and message in night.output
    assert night.ids() == [0] and not night.text() and not (night.folder / "out").exists()


def test_later_is_refused_outside_a_step(night):
    assert night.write("append(plus(1))").submit() == 1 and "only a step's own function" in night.output


ROWS = """
    @dl.step(repeatable=True)
    def rows():
        {fault}
        return dl.later(dl.read_csv("in.csv").map_batches(counted).materialize)

    @dl.step(repeatable=True)
    def count(rows):
        {between}
        return rows.count()

    @dl.step(repeatable=True)
    def train(rows, count):
        {late_fault}
        return later_run_of(partial(add_up, scale=count), rows.filter(pl.col("id") >= 0))
"""


@pytest.mark.parametrize(
    "fault",
    [
        {},
        {"fault": "die_at_entry('materialized')"},
        {"fault": "die_at_entry('returned')"},
        {"late_fault": "die_at_checkpoint()"},
    ],
    ids=str,
)
def test_materialized_rows_pass_from_step_to_step(night, fault):
    (night.folder / "in.csv").write_text("id\n" + "\n".join(map(str, range(100))))
    night.write(ROWS.format(**{"fault": "", "late_fault": "", "between": "os.remove('in.csv')"} | fault))
    assert night.submit() == 0 and night.has_died() == bool(fault)
    assert night.totals() == [100 * TOTAL] and len(night.text("rows")) == 100


def test_rows_that_a_step_has_materialized_itself_are_not_made_again_for_its_call(night):
    night.write(
        "dl.step(lambda: later_run_of(rows=dl.range(100).map_batches(counted).materialize()), name='a')"
    )
    assert night.submit() == 0 and night.totals() == [TOTAL] and len(night.text("rows")) == 100


def test_a_retry_makes_the_rows_of_a_finished_step_again(night):
    (night.folder / "in.csv").write_text("id\n" + "\n".join(map(str, range(100))))
    night.write(ROWS.format(fault="", between="", late_fault="assert not first_time('failed')"))
    assert [night.submit(), night.submit()] == [1, 0] and night.totals() == [100 * TOTAL]


def test_rows_that_would_come_out_otherwise_fail_the_retry(night):
    night.write("""
        drawn = lambda frame: frame.select(id=time.time_ns())
        dl.step(lambda: dl.later(rows_of(1).map_batches(drawn).materialize), name="rows")

        @dl.step(repeatable=True)
        def use(rows):
            tally(text=f"{rows.collect().item()} ")
            assert not first_time("failed")
    """)
    assert [night.submit(), night.submit()] == [1, 1] and "DataLostError" in night.output
    assert len(night.text().split()) == 1
