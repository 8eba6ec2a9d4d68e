"""A step has the script's classes and functions by name, and its process is set up as the program's was."""

import pytest

from tests.steps.test_retries import token_in


def test_steps_pickle_the_scripts_code_as_the_script_would(night, run):
    night.write("""
        import pickle
        from concurrent.futures import ProcessPoolExecutor

        def square(x):
            return x * x

        class Model:
            calls = 0

            def __init__(self, fn):
                self.fn = fn

        def cube(x):
            return Model.calls and x**3

        Path("cube.pickle").write_bytes(pickle.dumps(cube))

        @dl.step
        def save():
            Path("model.pickle").write_bytes(pickle.dumps(Model(square)))
            with ProcessPoolExecutor(1) as pool:
                tally(text=list(pool.map(square, [2])))
            Model.calls = 1
            tally(text=pickle.loads(Path("cube.pickle").read_bytes())(2))

        @dl.step
        def score():
            tally(text=pickle.loads(Path("model.pickle").read_bytes()).fn(3))
    """)
    assert (run(), night.text()) == (0, "[4]89")


@pytest.mark.parametrize("stop_at", ["", "calls of fit"])
def test_a_kept_result_has_the_classes_of_the_redone_program(night, stop_at):
    text = """
        import dataclasses, enum

        class Verdict(enum.Enum):
            BAD = 1

        @dataclasses.dataclass
        class Score:
            value: int

            def text(self):
                return "old"

        @dl.step
        def judge():
            return Score(1)

        @dl.step
        def fit():
            return {Verdict.BAD: dl.later(dl.train, lambda gang: Score(2), dl.range(2), workers=1)}

        @dl.step(repeatable=True)
        def promote(judge, fit):
            tally(text=[judge == Score(1), fit[Verdict.BAD].values == [Score(2)], judge.text()])
            1 / 0
    """
    assert night.write(text).submit(stop_at=stop_at) == 1
    night.write(text.replace("1 / 0", "pass").replace('"old"', '"new"'))
    assert night.submit("--redo", "program") == 75
    assert night.submit("--redo", "program", "--accept", token_in(night.output)) == 0
    assert night.text() == "[True, True, 'old'][True, True, 'new']"


def test_a_step_has_the_programs_time_zone_and_umask(night, run):
    night.write("""
        os.environ["TZ"] = "JST-9"
        time.tzset()
        os.umask(0o027)
        dl.step(lambda: tally(text=time.localtime(0).tm_hour), name="a")
    """)
    assert (run(), night.text()) == (0, "9")
    assert (night.folder / "tally").stat().st_mode & 0o777 == 0o640


@pytest.mark.parametrize("stop_at", ["", "calls of write"])
@pytest.mark.parametrize("setting", ["Config.rate", "config['rate']"])
def test_each_write_has_the_scripts_values_of_its_own_round(night, setting, stop_at):
    night.write(f"""
        import polars as pl

        class Config:
            rate = 0

        config = {{"rate": 0}}

        @dl.step(repeatable=True)
        def write():
            calls = {{}}
            by_frame = dl.range(1).map_batches(lambda frame: frame.with_columns(id=pl.lit({setting})))
            by_row = dl.range(1).select(pl.col("id").map_elements(lambda _: {setting}, pl.Int32))
            for rate in 1, 2:
                {setting} = rate
                for name, rows in ("a", by_frame), ("b", by_frame), ("c", by_row):
                    calls[name, rate] = dl.later(rows.write_parquet, name + str(rate))
            {setting} = 3
            return calls
    """)
    assert night.submit(stop_at=stop_at) == 0
    assert [night.ids(name + rate) for rate in "12" for name in "abc"] == [[1]] * 3 + [[2]] * 3
