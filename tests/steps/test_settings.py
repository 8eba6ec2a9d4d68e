"""A step, a stored call and a result have the values that their program meant."""

import pytest

from tests.steps.test_retries import token_in


def test_a_result_is_a_copy_even_of_a_modules_variable(night, run):
    night.write(
        """
        import travel

        @dl.step
        def train():
            travel.MODEL["slope"].append(3)
            return travel.MODEL, travel.MODEL["slope"]

        dl.step(lambda train: tally(text=train), name="publish")
        """,
        travel='__sent__, MODEL = ["MODEL"], {"slope": []}',
    )
    assert (run(), night.text()) == (0, "({'slope': [3]}, [3])")


def test_all_code_in_a_step_has_one_copy_of_a_variable(night, run):
    night.write("""
        ALIAS = COMPLAINTS = []

        class Model:
            limit = 1

            def check(self):
                COMPLAINTS.append(self.limit)

        dl.step(lambda: Model(), name="train")

        @dl.step
        def judge(train):
            train.check()
            type(train).limit = 2
            dl.get(dl.remote(lambda: type(train)()).remote()).check()
            tally(text=ALIAS)
    """)
    assert (run(), night.text()) == (0, "[1, 2]")


def test_a_stored_call_has_one_copy_of_an_enum(night, run):
    night.write(
        """
        import enum, settings
        Unit = enum.Enum("Unit", "MINUTES SECONDS")
        settings.UNIT = Unit.SECONDS
        rows = dl.range(2).map_batches(lambda rows: rows * (60 if settings.UNIT is Unit.SECONDS else 1))
        dl.step(lambda: dl.later(rows.write_parquet, "times"), name="add")
        """,
        settings="UNIT = None",
    )
    assert (run(), night.ids("times")) == (0, [0, 60])


def test_each_stored_call_has_the_folder_and_the_settings_of_its_own_round(night, run):
    night.write("""
        import decimal

        def read(rows):
            return rows + int(Path("limit").read_text()) + decimal.getcontext().prec

        @dl.step
        def write():
            rows, calls, top = dl.range(1).map_batches(read), {}, Path.cwd()
            for limit in 100, 200:
                (top / f"in{limit}").mkdir(), os.chdir(top / f"in{limit}"), tally("limit", limit)
                for decimal.getcontext().prec in 1, 2:
                    name = f"out{limit + decimal.getcontext().prec}"
                    calls[name] = dl.later(rows.write_parquet, top / name)
            return calls
    """)
    assert run() == 0
    assert [night.ids(f"out{each}") for each in (101, 102, 201, 202)] == [[101], [102], [201], [202]]


@pytest.mark.parametrize(
    ("between", "code"),
    [
        ("os.environ['ZONE'] = 'a'", 1),
        ("import sklearn", 0),
        ("os.environ['ZONE'] = 'a'; del os.environ['ZONE']", 0),
    ],
)
def test_the_calls_of_one_step_agree_on_what_it_has_assigned(night, between, code):
    night.write(f"""
        @dl.step
        def write():
            first = dl.later(dl.range(1).write_parquet, "a")
            {between}
            return dict(a=first, b=dl.later(dl.range(1).write_parquet, "b"))
    """)
    assert night.submit() == code
    assert ("ZONE changed between two calls" in night.output) == bool(code)


def test_a_retry_has_its_own_variables_but_for_those_that_the_program_assigned(night):
    night.write("""
        from os import environ
        environ["ZONE"] = "UTC"
        sys.argv.append("added")

        @dl.step(repeatable=True)
        def show():
            tally(text=[environ["ZONE"], environ["TARGET"], sys.argv[1]])
            assert not first_time("failed")
    """)
    assert night.submit("--env=ZONE=UTC", "--env=TARGET=a") == 1
    assert night.submit("--env=ZONE=JST", "--env=TARGET=b") == 0
    assert night.text() == "['UTC', 'a', 'added']['UTC', 'b', 'added']"


@pytest.mark.parametrize("where", ["import units", "", "# in a task"], ids=["top", "step", "task"])
def test_redo_names_an_edit_of_a_module_from_elsewhere(night, where):
    (library := night.folder / "library").mkdir()
    (library / "units.py").write_text("SCALE = lambda: 1")
    step = "lambda: dl.get(dl.remote(scale).remote())" if "task" in where else "scale"
    text = f"""
        sys.path.append({str(library)!r})
        os.environ["MODE"] = "old"
        {where}

        def scale():
            import units
            return units.SCALE()

        dl.step({step}, name="features")
        dl.step(lambda: 1 / (not first_time("failed")), name="publish", repeatable=True)
    """
    assert night.write(text).submit() == 1
    (library / "units.py").write_text("SCALE = lambda: 60")
    assert night.write(text.replace("old", "new")).submit("--redo=program") == 75
    assert "ran with: the environment variable MODE, the module units" in night.output
    assert night.submit("--redo=program", "--accept", token_in(night.output)) == 0


def test_lost_rows_are_made_again_with_the_setting_of_their_call(night):
    night.write(
        """
        import features

        @dl.step
        def rows():
            features.SCALE = 60
            return dl.later(dl.range(3).map_batches(lambda rows: rows * features.SCALE).materialize)

        @dl.step(repeatable=True)
        def total(rows):
            tally(text=rows.collect()["id"].to_list())
            assert not first_time("failed")
        """,
        features='__sent__, SCALE = ["SCALE"], 1',
    )
    assert (night.submit(), night.submit(), night.text()) == (1, 0, "[0, 60, 120]" * 2)


def test_a_kept_call_returns_members_of_the_redone_programs_enum(night):
    text = """
        import enum

        class Verdict(enum.Enum):
            BAD = 1

        def fit(gang):
            assert os.path.exists("models")
            return Verdict.BAD

        dl.step(lambda: dl.later(dl.train, fit, workers=1), name="train")
        dl.step(lambda train: tally(text=train.values[0] is Verdict.BAD), name="old")
    """
    assert night.write(text).submit() == 1
    (night.folder / "models").mkdir()
    assert (night.write(text.replace("old", "new")).submit("--redo=program"), night.text()) == (0, "True")


def test_a_step_has_the_subclasses_and_the_members_attributes_of_modules(night, run):
    checks = """
        import enum
        __sent__ = ["*"]
        City = enum.Enum("City", "LEEDS")
        class Check: ...
        def names():
            return sorted(each.__name__ for each in Check.__subclasses__()), City.LEEDS.limit
    """
    night.write(
        """
        import checks, drift
        class Own(checks.Check): ...
        checks.City.LEEDS.limit = 50
        dl.step(lambda: tally(text=[checks.names(), dl.get(dl.remote(checks.names).remote())]), name="judge")
        """,
        checks=checks,
        drift="import checks\nclass Drift(checks.Check): ...",
    )
    assert (run(), night.text()) == (0, str([(["Drift", "Own"], 50)] * 2))


def test_a_step_does_not_make_its_scripts_subclasses_again(night):
    night.write("""
        UNITS = []

        class Feature:
            def __init_subclass__(cls, *, unit):
                UNITS.append(unit)

        class Km(Feature, unit="km"): ...

        dl.step(lambda: Km(), name="feature")
        dl.step(lambda feature: tally(text=UNITS), name="train")
    """)
    assert (night.submit(), night.text()) == (0, "['km']")


def test_a_result_whose_methods_would_miss_what_its_step_has_fitted_is_refused(night):
    night.write("""
        WEIGHTS = {"slope": 0}

        class Model:
            def predict(self):
                return WEIGHTS["slope"]

        dl.step(lambda: WEIGHTS.update(slope=3) or Model().predict, name="train")
    """)
    assert night.submit() == 1 and "had changed WEIGHTS, which its class uses" in night.output
