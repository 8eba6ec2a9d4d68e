"""A process has one copy of the script's variables and classes. What a copy would hide is refused."""

import textwrap

import pytest

TOP = "import enum, random\nfrom functools import partial\nimport numpy as np\nimport drumline as dl\n"


@pytest.fixture
def output(shared_cluster):
    def run(text, code=0):
        done = shared_cluster.run(TOP + textwrap.dedent(text), check=False)
        assert done.returncode == code, done.output
        return (done.stderr if code else done.stdout).strip()

    return run


def test_an_arguments_methods_see_the_variables_of_the_call(output):
    text = """
        CUT, SEEN = 0, []

        class Model:
            def cut(self):
                SEEN.append(CUT)

        def ask(model):
            model.cut()
            return SEEN

        def blind(model):
            return model.cut() or model.cut.__globals__["SEEN"]

        model, refs = dl.put(Model()), []
        for CUT in 2, 5:
            refs += dl.remote(ask).remote(model), dl.remote(blind).remote(model)
        print(dl.get(refs))
    """
    assert output(text) == "[[2], [2], [5], [5]]"


SWEEP = """
    class Config:
        rate = 0

    refs = []
    for Config.rate in 1, 2:
        refs.append(dl.put(Config()))
    print(dl.get([dl.remote(lambda config: config.rate).remote(each) for each in refs]))
"""


def test_a_class_that_has_changed_since_a_put_is_refused_unless_declared(output):
    assert "Config.rate has changed since a value of this call was put" in output(SWEEP, code=1)
    assert output("\n    __sent__ = ['Config']" + SWEEP) == "[2, 2]"


ACTOR = """
    CUT = 0

    class Model:
        seen = 0

        def cut(self):
            return CUT

    @dl.remote
    class Judge:
        def judge(self, model: Model):
            Model.seen += 1
            return Model.seen, model.cut(){}

    judge, model = Judge.remote(), dl.put(Model())
    for CUT in 0, 5, 5:
        print(*dl.get(judge.judge.remote(model)), *dl.get(judge.judge.remote(Model())), end=", ")
"""


def test_an_actors_arguments_see_what_the_caller_has_changed_and_undo_nothing(output):
    assert output(ACTOR.format("")) == "1 0 2 0, 3 5 4 5, 5 5 6 5,"


def test_an_actor_and_its_argument_cannot_differ_on_a_variable(output):
    assert "CUT has changed since this actor was made" in output(ACTOR.format(" + CUT"), code=1)


@pytest.mark.parametrize("made", ["dl.get(dl.remote(make).remote())", "dl.once('make', make)"])
@pytest.mark.parametrize("use", ["{}(1)", "kept = {}; kept(1)"])
def test_a_returned_function_cannot_change_its_copy_of_a_variable(output, made, use):
    text = f"""
        COMPLAINTS = []

        def make():
            return lambda error: COMPLAINTS.append(error)

        {use.format(made)}
    """
    assert "has changed COMPLAINTS, but came here as a value" in output(text, code=1)


def test_a_returned_function_keeps_what_its_task_has_fitted(output):
    text = """
        FITTED = {}

        def fit():
            FITTED.update(slope=3, again=lambda: FITTED)
            return lambda x: FITTED["slope"] * x

        print(dl.get(dl.remote(fit).remote())(2), FITTED)
    """
    assert output(text) == "6 {}"


def test_a_task_has_the_subclasses_and_the_members_attributes(output):
    text = """
        class Check: ...
        class Drift(Check): ...
        class Bias(Check): ...

        class City(enum.Enum):
            LEEDS = "leeds", 30

            def __init__(self, folder, limit):
                self.limit = limit

        ROW = np.zeros(2, [("limit", int)])[0]

        @dl.remote
        def look(_):
            City.LEEDS.limit += 1
            return *(each.__name__ for each in Check.__subclasses__()), City.LEEDS.limit, ROW["limit"]

        print(*dl.get(look.remote(0)), *dl.get(look.remote(Drift())))
        City.LEEDS.limit = ROW["limit"] = 50
        print(*dl.get(look.remote(0)))
    """
    assert output(text) == "Drift Bias 31 0 Drift Bias 31 0\nDrift Bias 51 50"


@pytest.mark.parametrize(
    ("rng", "use"),
    [
        ("np.random.default_rng()", "dl.get(dl.remote(lambda: rng.random()).remote())"),
        ("random.Random(1)", "dl.range(4).map_batches(partial(lambda r, e: e * r.random(), rng)).collect()"),
        ("random.Random(1)", "dl.get(dl.remote(lambda draw: draw()).remote(lambda: rng.random()))"),
        ("{'a': random.Random(1)}", "dl.get(dl.remote(lambda: rng['a'].random()).remote())"),
        ("np.random.RandomState(1).rand", "dl.range(4).map_batches(lambda rows: rows * rng()).collect()"),
    ],
)
def test_calls_cannot_all_draw_from_one_copy_of_a_generator(output, rng, use):
    assert "drawn from the script's random generator in rng" in output(f"rng = {rng}\n{use}", code=1)
    output(f"__sent__, rng = ['rng'], {rng}\n{use}")


def test_a_librarys_own_object_goes_by_name(output):
    text = """
        from os import environ
        from numpy.random import rand

        @dl.remote
        def draw(seed):
            np.random.seed(seed)
            return rand() == np.random.RandomState(seed).rand(), "DRUMLINE_WORKER_PID" in environ

        print(*dl.get(draw.remote(3)))
    """
    assert output(text) == "True True"


def test_a_task_cannot_write_to_its_copy_of_a_memory_map(output, tmp_path):
    text = f"""
        table = np.memmap({str(tmp_path / "table")!r}, "u1", "w+", shape=4)
        assert dl.get(dl.remote(lambda: table.sum()).remote()) == 0
        dl.get(dl.remote(lambda: table.fill(1)).remote())
    """
    assert "written to the script's memory map in table" in output(text, code=1)


FITTING = """
    WORDS = {}

    class Encoder:
        def fit(self):
            %s
            return self

        def encode(self):
            return WORDS.get("bus"), getattr(self, "mean", None)

    class Trainer:
        def fit(self):
            return Encoder().fit()

    fitted = %s
    print(dl.get(fitted).encode() and dl.get(dl.remote(lambda encoder: encoder.encode()).remote(fitted)))
"""
MAKERS = "dl.remote(lambda: Encoder().fit()).remote()", "dl.remote(Trainer).remote().fit.remote()"


@pytest.mark.parametrize("maker", MAKERS)
@pytest.mark.parametrize(
    ("fit", "name"), [("WORDS['bus'] = 3", "WORDS"), ("Encoder.mean = 5", "Encoder.mean")]
)
def test_a_result_that_rests_on_its_makers_changes_does_not_reach_a_task(output, maker, fit, name):
    assert f"had changed {name}, which its class uses" in output(FITTING % (fit, maker), code=1)


@pytest.mark.parametrize("maker", MAKERS)
def test_a_result_sees_the_variables_of_the_next_call(output, maker):
    text = FITTING % ("self.mean = 5", f"{maker}; dl.get(fitted); WORDS['bus'] = 4")
    assert output(text) == "(4, 5)"


def test_an_actors_argument_follows_new_functions_and_attributes(output):
    text = """
        class City(enum.Enum):
            LEEDS = 1

        class Model:
            def predict(self):
                return TRANSFORM(10), getattr(self, "cap", 0), getattr(City.LEEDS, "cap", 0)

        class Judge:
            def score(self, model):
                return model.predict()

        judge = dl.remote(Judge).remote()
        for TRANSFORM in lambda x: x * 2, lambda x: x * 3, lambda x: x * 4:
            print(*dl.get(judge.score.remote(Model())), end=", ")
            if hasattr(Model, "cap"):
                del Model.cap
            else:
                Model.cap = City.LEEDS.cap = 5
    """
    assert output(text) == "20 0 0, 30 5 5, 40 0 5,"


def test_two_classes_of_one_name_are_told_apart(output):
    text = """
        def model_with(given):
            class Model:
                rate = given
            return dl.put(Model())

        print(dl.get(dl.remote(lambda a, b: (a.rate, b.rate)).remote(model_with(1), model_with(2))))
    """
    assert output(text) == "(1, 2)"


def test_the_methods_of_a_processs_own_object_see_the_calls_variables(output):
    text = """
        __per_process__ = ["scorer"]

        class Scorer:
            def cut(self):
                return CUT

        scorer, score = Scorer(), dl.remote(lambda: scorer.cut())
        for CUT in 1, 2:
            print(dl.get(score.remote()), end=" ")
    """
    assert output(text) == "1 2"


def test_a_large_function_is_sent_once_for_many_functions_in_its_arguments(output):
    text = """
        from drumline.runtime.tasks.remote import _Definable
        TABLE, sizes, define = np.zeros(100_000), [], _Definable.define
        _Definable.define = lambda *arguments: sizes.append(1) or define(*arguments)
        for at in range(10):
            exec(f"def metric{at}(): return {at}")
        measure = dl.remote(lambda metric: TABLE[0] + metric())
        print(sum(dl.get([measure.remote(globals()[f"metric{at % 10}"]) for at in range(50)])), len(sizes))
    """
    assert output(text) == "225.0 10"


def test_what_only_an_actors_argument_uses_is_as_its_call_has_it(output, shared_cluster):
    shared_cluster.write("__sent__, CONFIG = ['CONFIG'], {}", "options.py")
    text = """
        import functools
        from options import CONFIG
        STOPS = {"lines": set("abcdefghijklmnopqrstuvwxyz")}
        table = functools.cache(lambda: CONFIG["rate"])

        class Judge:
            def ask(self, trial):
                return STOPS and trial()

        def main():
            class Trial:
                def __call__(self):
                    LOSSES.append(rate)
                    return STOPS and (LOSSES, table(), self.rate)

            judge = dl.remote(Judge).remote()
            for rate in 1, 2:
                Trial.rate = CONFIG["rate"] = rate
                print(*dl.get(judge.ask.remote(Trial())), end=", ")
            dl.get(dl.remote(lambda: dl.get(judge.ask.remote(Trial()))).remote())

        LOSSES = []
        main()
    """
    assert output(text) == "[1] 1 1, [2] 2 2,"


def test_the_pickles_of_polars_and_of_a_gang_replace_no_method(output):
    text = """
        import polars as pl
        RATES = [1]

        class Tariff:
            def price(self):
                return RATES[0]

        def fit(gang):
            tariff, RATES[0] = gang.broadcast(Tariff()), 7
            return tariff.price()

        tariff = Tariff()
        for RATES[0] in 1, 2:
            prices = dl.range(1).select(pl.col("id").map_elements(lambda _: tariff.price(), pl.Int64))
            print(prices.collect().item(), tariff.price(), end=" ")
        print(dl.train(fit, workers=2).values)
    """
    assert output(text) == "1 1 2 2 [7, 7]"


def test_an_expressions_function_cannot_draw_from_the_scripts_generator(output):
    text = """
        import polars as pl
        rng = np.random.default_rng(0)
        dl.range(4).select(pl.col("id").map_elements(lambda _: rng.random(), pl.Float64)).collect()
    """
    assert "drawn from the script's random generator in rng" in output(text, code=1)


def open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@open_bug("a cache's values are not watched")
def test_a_tasks_change_to_a_cached_model_ends_with_it(output):
    text = """
        import functools
        load = functools.cache(lambda: [])
        tune = dl.remote(lambda: load().append(1) or len(load()))
        print({dl.get(tune.remote()) for _ in range(20)})
    """
    assert output(text) == "{1}"


@open_bug("a cache travels empty")
def test_a_task_has_what_the_script_has_cached(output):
    text = """
        import functools, uuid
        run_id = functools.cache(lambda: uuid.uuid4())
        print(run_id() == dl.get(dl.remote(lambda: run_id()).remote()))
    """
    assert output(text) == "True"


@open_bug("new code in the arguments makes a new definition, with empty caches")
def test_a_cache_outlasts_tasks_that_are_given_other_functions(output):
    text = """
        import functools, os
        load = functools.cache(lambda: os.urandom(8))
        measure = dl.remote(lambda metric: (os.getpid(), load()))
        for at in range(20):
            exec(f"def metric{at}(): ...")
        loads = {dl.get(measure.remote(globals()[f"metric{at}"])) for at in range(20)}
        print(len(loads) == len(dict(loads)))
    """
    assert output(text) == "True"


def test_a_ref_is_refused_for_a_class_only_if_its_value_holds_that(output):
    text = """
        import threading

        class Model:
            lock = None

        number = dl.remote(lambda: Model() and 1).remote()
        model, same = dl.remote(lambda: Model()).remote(), dl.remote(lambda given: bool(given))
        dl.get([number, same.remote(model)])
        Model.lock = threading.Lock()
        for ref in number, model, number:
            try:
                print(dl.get(same.remote(ref)))
            except dl.PicklingError as error:
                print("Model, or something" in str(error) and "refused")
        Model.lock = None
        print(dl.get(same.remote(model)))
    """
    assert output(text).split() == ["True", "refused", "True", "True"]


def test_an_argument_does_not_reset_what_an_actors_helper_keeps(output):
    text = """
        WORDS = {}

        class Encoder:
            def encode(self, word):
                return WORDS.setdefault(word, len(WORDS))

        class Trip(str):
            def is_known(self):
                return self in WORDS

        class Indexer:
            def add(self, trip):
                return Encoder().encode(trip.upper())

        indexer = dl.remote(Indexer).remote()
        print(dl.get([indexer.add.remote(Trip(stop)) for stop in "abca"]))
    """
    assert output(text) == "[0, 1, 2, 0]"


@pytest.mark.parametrize("kept", ["Scaler.mean", "MEANS[0]"])
def test_a_broadcast_brings_what_its_class_has_fitted(output, kept):
    text = f"""
        MEANS = [0]

        class Scaler:
            mean = 0

            def get(self):
                return {kept}

        def fit(gang):
            {kept} = 5 - gang.rank
            return gang.broadcast(Scaler()).get()

        print(dl.train(fit, workers=2).values)
    """
    assert output(text) == "[5, 5]"


def test_a_subclass_is_made_known_to_a_library_and_to_the_script_once(output):
    text = """
        from collections.abc import Sequence
        KNOWN = []

        class Record:
            def __init_subclass__(cls):
                Sequence.register(cls), KNOWN.append(cls.__name__)

        class Pair(Record): ...

        print(dl.get(dl.remote(lambda pair: (isinstance(pair, Sequence), KNOWN)).remote(Pair())))
    """
    assert output(text) == "(True, ['Pair'])"


def test_what_only_a_constructor_has_changed_stops_no_result(output):
    text = """
        MADE = []

        class Model:
            def __init__(self):
                MADE.append(1)

        print(dl.get(dl.remote(lambda model: 1).remote(dl.remote(lambda: Model()).remote())))
    """
    assert output(text) == "1"


def test_the_program_gets_no_result_that_misses_what_its_task_has_fitted(shared_cluster):
    text = FITTING.partition("    print(")[0] % ("WORDS['bus'] = 3", MAKERS[0])
    done = shared_cluster.run(TOP + textwrap.dedent(text) + "print(dl.get(fitted).encode())", check=False)
    assert "(3, None)" in done.stdout or "WORDS" in done.stderr


def test_an_actor_takes_an_argument_that_names_a_graph_and_a_modules_dict(output, shared_cluster):
    shared_cluster.write("SEEN = {}", "sightings.py")
    text = """
        from sightings import SEEN

        class Stop:
            def degree(self):
                return len(STOPS[1].near) + len(SEEN)

        STOPS = [Stop(), Stop(), Stop()]
        STOPS[0].near, STOPS[1].near, STOPS[2].near = {STOPS[1]}, {STOPS[0], STOPS[2]}, {STOPS[1]}

        class Server:
            def __init__(self):
                SEEN["a"] = len(STOPS)

            def ask(self, stop):
                return stop.degree()

        print(dl.get(dl.remote(Server).remote().ask.remote(Stop())))
    """
    assert output(text) == "3"


def test_a_run_returns_no_value_that_misses_what_its_gang_has_fitted(shared_cluster):
    text = textwrap.dedent(FITTING.partition("    fitted =")[0] % "Encoder.mean = 5")
    text += "print(dl.train(lambda gang: Encoder().fit(), workers=1).values[0].encode())"
    done = shared_cluster.run(TOP + text, check=False)
    assert "(None, 5)" in done.stdout or "Encoder.mean" in done.stderr


def test_an_expressions_function_may_seed_a_generator_that_is_declared(output):
    output("""
        import polars as pl
        __sent__, rng = ["rng"], random.Random(0)
        dl.range(4).select(pl.col("id").map_elements(lambda x: rng.seed(x + 1) or x, pl.Int64)).collect()
    """)


@pytest.mark.parametrize("call", ["dl.get(dl.remote(make).remote(0))", "dl.train(make, workers=1).values[0]"])
def test_the_program_takes_results_that_miss_nothing(output, call):
    text = f"""
        __per_process__, MEMO, CONFIG = ["MEMO"], {{}}, {{}}

        class Counted:
            made = 0

            def __init__(self):
                self.number = Counted.made = Counted.made + 1

            def get(self):
                return MEMO.setdefault(self.number, self.number)

        def make(_):
            class Local:
                def get(self):
                    return CONFIG["rate"]

            CONFIG["rate"] = 2
            setattr(Counted, "marked_by_a_library", Counted().get())
            return Local() if IS_LOCAL else Counted()

        for IS_LOCAL in False, True:
            print({call}.get())
    """
    assert output(text).split() == ["2", "2"]


def test_the_program_gets_no_put_that_misses_what_its_task_has_fitted(shared_cluster):
    maker = "dl.get(dl.remote(lambda: [dl.put(Encoder().fit())]).remote())[0]"
    text = FITTING.partition("    print(")[0] % ("WORDS['bus'] = 3", maker)
    done = shared_cluster.run(TOP + textwrap.dedent(text) + "print(dl.get(fitted).encode())", check=False)
    assert "(3, None)" in done.stdout or "WORDS" in done.stderr


def test_a_result_may_be_an_optimizer_whose_step_pytorch_has_wrapped(output):
    pytest.importorskip("torch")
    text = """
        import torch

        class Sign(torch.optim.Optimizer):
            def step(self):
                return 1

        print(dl.get(dl.remote(lambda: Sign([torch.ones(1)], {})).remote()).step())
    """
    assert output(text) == "1"


@open_bug("a filled cache looks like a fit")
def test_a_result_may_have_filled_a_cache_in_one_of_the_scripts_constants(output):
    text = """
        from functools import cached_property

        class Settings:
            @cached_property
            def scale(self):
                return 2

        SETTINGS = Settings()

        class Model:
            def predict(self):
                return SETTINGS.scale

        print(dl.get(dl.remote(lambda: (model := Model()).predict() and model).remote()).predict())
    """
    assert output(text) == "2"


@open_bug("a worker's copy of the class has no slots")
def test_a_result_may_be_of_a_scripts_class_with_slots(output):
    text = """
        import dataclasses

        @dataclasses.dataclass(slots=True)
        class Score:
            value: int

        print(dl.get(dl.remote(lambda: Score(1)).remote()).value)
    """
    assert output(text) == "1"
