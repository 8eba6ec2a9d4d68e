"""All state comes back exactly, or is an obstacle. A program makes state and returns its step."""

import collections
import concurrent.futures
import contextlib
import csv
import functools
import hashlib
import io
import itertools
import logging
import os
import pickle
import queue
import random
import sqlite3
import struct
import sys
import threading
import types
import weakref

import numpy as np
import polars as pl
import pytest

from drumline.runtime.code.serialization import dumps
from drumline.training.checkpoints.packing import pack, unpack
from drumline.training.member.carried import arrays
from drumline.training.member.carried.baseline import Baseline
from drumline.training.member.carried.bytecode import site_at
from drumline.training.member.carried.frames import calls_below, hidden_state
from drumline.training.member.carried.reader import ChangeReader
from drumline.training.member.carried.writer import ChangeWriter
from drumline.training.member.determinism import generators, polars_seeds
from drumline.training.member.state.tracking import Tracker
from tests.formats.test_carried_state import run

SAVED_AT, STEPS = 3, 7
EXACT, OBSTRUCTED = [], []
__sent__ = ["counted"]
counted = 0


def exact(program):
    EXACT.append(program)
    return program


def obstructed(program):
    OBSTRUCTED.append(program)
    return program


def torch():
    return pytest.importorskip("torch")


def start(program, name="fit.step"):
    global counted
    counted = 0
    np.random.seed(0)
    random.seed(0)
    if "torch" in sys.modules:
        torch().manual_seed(0)
    (baseline := Baseline()).add({name: (step := program())})
    return step, baseline


def write(baseline):
    writer = ChangeWriter(baseline, (), lambda _: None, lambda _: False, {})
    writer.write({})
    return writer


def check(program):
    step, baseline = start(program)
    results = [repr(step()) for _ in range(SAVED_AT)]
    writer, blobs = write(baseline), {}
    assert writer.obstacle is None
    data = {name: list(map(arrays.data_of, found)) for name, found in writer.arrays.items()}
    packed = pack((data, generators.generator_states()), "arrays", blobs)
    data, states = unpack(packed, blobs)
    results += [repr(step()) for _ in range(SAVED_AT, STEPS)]

    step, baseline = start(program)
    ChangeReader(baseline, writer.streams, data, lambda _: None, {}).apply({})
    generators.restore_generators(states)
    assert [repr(step()) for _ in range(SAVED_AT, STEPS)] == results[SAVED_AT:]


def made_in_the_loop(program):
    """The same state, made in the first step, so that it is saved by value."""
    holder = types.SimpleNamespace(step=None)

    def step():
        holder.step = holder.step or program()
        return holder.step()

    return step


class Window(list):
    def __init__(self, size):
        self.size, self.seen = size, 0

    def append(self, item):
        self.seen += 1
        super().append(item * 2)

    def extend(self, items):
        for item in items:
            self.append(item)


class Doubled(dict):
    __slots__ = ("writes",)

    def __setitem__(self, key, value):
        self.writes = getattr(self, "writes", 0) + 1
        super().__setitem__(key, 2 * value)


class Dotted(dict):
    def __init__(self):
        self.__dict__ = self


class Forgetful:
    def __getstate__(self):
        return {}


@exact
def list_with_methods_of_its_own():
    window = Window(3)
    return lambda: (window.append(1), window, window.seen)


@exact
def dict_with_slots():
    doubled = Doubled()
    return lambda: (doubled.__setitem__(len(doubled), 1), doubled, doubled.writes)


@exact
def dict_that_is_its_own_namespace():
    dotted = Dotted()
    return lambda: (setattr(dotted, f"a{len(dotted)}", 1), dotted)


@exact
def pickle_that_forgets():
    return counting(Forgetful())


def counting(obj):
    def step():
        obj.steps = getattr(obj, "steps", 0) + 1
        return obj.steps, type(obj).__name__, getattr(obj, "maxlen", None)

    return step


WITH_ATTRIBUTES = {
    "deque": lambda: type("Sub", (collections.deque,), {})((), 3),
    "set": lambda: type("Sub", (set,), {})(),
    "tuple": lambda: type("Sub", (tuple,), {})(),
    "float": lambda: type("Sub", (float,), {})(),
    "defaultdict": lambda: type("Sub", (collections.defaultdict,), {})(int),
    "Counter": lambda: type("Sub", (collections.Counter,), {})(),
    "OrderedDict": collections.OrderedDict,
    "ndarray": lambda: np.zeros(2).view(type("Sub", (np.ndarray,), {"__module__": __name__})),
    "Random": lambda: type("Sub", (random.Random,), {})(0),
    "tensor": lambda: torch().zeros(2),
    "parameter": lambda: torch().nn.Parameter(torch().zeros(2)),
    "tensor subclass": lambda: torch().zeros(2).as_subclass(type("Sub", (torch().Tensor,), {})),
}


@exact
def spawning():
    rng = np.random.default_rng(0)
    return lambda: (rng.spawn(1)[0].random(), rng.random())


@exact
def shared_parts_of_a_generator():
    seeds = np.random.SeedSequence(1)
    rng = np.random.Generator(bits := np.random.Philox(seeds))
    return lambda: (seeds.spawn(1)[0].spawn_key, rng.spawn(1)[0].random(), bits.random_raw(), rng.random())


@exact
def legacy_generators():
    old, python = np.random.RandomState(np.random.PCG64(0)), random.Random(0)
    return lambda: (old.normal(), python.gauss(0, 1))


@exact
def torch_generator():
    generator = torch().Generator().manual_seed(1)
    return lambda: torch().rand(1, generator=generator)


@exact
def library_object_on_the_global_generator():
    normal = pytest.importorskip("scipy.stats").norm()
    return lambda: (normal.rvs(), np.random.random())


@exact
def estimator():
    model = pytest.importorskip("sklearn.neural_network").MLPRegressor(hidden_layer_sizes=[3])
    return lambda: model.partial_fit(np.random.rand(8, 2), np.arange(8)).coefs_[0].tolist()


@exact
def closures_that_share_a_variable():
    total = 0

    def add(again=True):
        nonlocal total
        total += 1
        return again and add(False)

    def read():
        return total

    return lambda: (add(), read())


@exact
def view_of_a_dict():
    held = {}
    values = held.values()
    return lambda: (held.setdefault(len(held), 1), sum(values))


@exact
def built_in_iterators():
    numbers, items = iter(range(99)), reversed(list(range(99)))
    return lambda: (next(numbers), next(items))


@exact
def generator_that_has_ended():
    two = (each for each in (1, 2))
    return lambda: next(two, None)


@exact
def tensor_on_numpy_memory():
    weights = np.zeros(4)
    tensor = torch().from_numpy(weights[1:])
    return lambda: (tensor.add_(1).tolist(), weights.tolist())


@exact
def slices_that_overlap():
    first, second = (whole := np.zeros(5))[:3], whole[:1:-1]
    return lambda: (first.__iadd__(1).tolist(), second.tolist())


def later_view_of_set_ups_memory():
    weights, views = torch().zeros(4), []
    return lambda: (views.append(weights.numpy()[1:]), views[0].__iadd__(1).tolist(), weights.tolist())


def tensor_that_leaves_its_memory():
    weight = torch().zeros(2)
    first = weight.data
    return lambda: (setattr(weight, "data", weight + 1), weight, first)


def parameters_that_move_into_one_vector():
    model, vectors = torch().nn.Linear(1, 1), []

    def step():
        if not vectors:
            vectors.append(torch().zeros(2))
            torch().nn.utils.vector_to_parameters(vectors[0], model.parameters())
        return vectors[0].add_(1), model.weight.item(), model.bias.item()

    return step


def keys_with_state():
    table = {Forgetful(): 1}
    return lambda: counting(next(iter(table)))()


def unlimited_cache():
    rng = random.Random(0)
    noise = functools.cache(lambda key: rng.random())
    return lambda: (noise(0), noise(key=1), noise(rng.random()))


def count_globally(items):
    global counted
    counted += 1
    return counted


def function_inside_a_library_object():
    transformer = pytest.importorskip("sklearn.preprocessing").FunctionTransformer(count_globally)
    return lambda: transformer.transform([[0]])


def library_object_with_a_lock():
    event = threading.Event()
    return lambda: (event.is_set(), event.set())


def thread_local():
    return counting(threading.local())


def file_that_is_read():
    file = open(__file__, "rb")  # noqa: SIM115
    return file.readline


def scripted_model():
    with pytest.warns(DeprecationWarning):
        model = torch().jit.script(torch().nn.BatchNorm1d(1))
    return lambda: model.train(not model.training)(torch().arange(2.0).reshape(2, 1)).tolist()


def changed_class():
    model = torch().nn.LazyLinear(1)
    return lambda: (type(model).__name__, model(torch().ones(2)).item())


def hooks_that_the_loop_adds():
    torch().utils.hooks.RemovableHandle.next_id = 0  # As in a new process.
    model = torch().nn.Identity()
    return lambda: (model.register_forward_hook(lambda _, __, out: out + 1).id, model(0))


def exempt_objects():
    log, lock = open(os.devnull, "w"), threading.Lock()  # noqa: SIM115
    bar = pytest.importorskip("tqdm").tqdm(file=log)
    pool, database = concurrent.futures.ThreadPoolExecutor(1), sqlite3.connect(os.devnull)
    held = [csv.writer(log), logging.StreamHandler(log), struct.Struct("i"), database, contextlib.ExitStack()]
    unused = (each for each in held)
    return lambda: (held[0].writerow([1]), bool(lock and unused), pool.submit(bar.update).exception())


def data_loader_that_is_read_whole():
    loader = torch().utils.data.DataLoader(torch().arange(4), shuffle=True)
    return lambda: list(loader)


ONLY_FROM_SET_UP = [
    *(later_view_of_set_ups_memory, keys_with_state, unlimited_cache, function_inside_a_library_object),
    *(library_object_with_a_lock, thread_local, file_that_is_read, scripted_model, changed_class),
    *(tensor_that_leaves_its_memory, parameters_that_move_into_one_vector),
    *(hooks_that_the_loop_adds, exempt_objects, data_loader_that_is_read_whole),
]


@obstructed
def data_loader_iterator():
    return iter(torch().utils.data.DataLoader(torch().arange(9))).__next__


@obstructed
def generator_whose_variables_look_the_same():
    def noise(rng):
        while True:
            yield rng.random()

    next(started := noise(random.Random(0)))
    return started.__next__


@obstructed
def native_iterator():
    return csv.reader(io.StringIO("a\n" * 9)).__next__


@obstructed
def polars_iterator():
    return iter(pl.DataFrame({"a": range(9)}).lazy().collect_batches(chunk_size=1)).__next__


@obstructed
def running_hash():
    return functools.partial(hashlib.sha256().update, b"x")


def limited_cache():
    keys = random.Random(0)
    cached = functools.lru_cache(5)(lambda key=0, other=1: [keys.random()])
    cached(0)
    return lambda: [
        (
            cached(keys.randrange(4)).append(1),
            list(cached(0)),
            cached(),
            cached((1,), other=keys.randrange(2)),
        )
    ]


def limited_cache_that_was_sent():
    cached = pickle.loads(dumps(functools.lru_cache(3)(lambda key: random.random()), "a function"))
    return lambda: cached(random.randrange(4))


def limited_cache_by_type():
    keys = random.Random(0)
    cached = functools.lru_cache(4, typed=True)(lambda *_, **__: keys.random())
    return lambda: (cached(keys.choice([1, 1.0])), cached(2, a=keys.choice([1, 1.0]), b=0), cached(a=1))


@obstructed
def limited_cache_of_no_function():
    cached = functools.lru_cache(8)(functools.wraps(limited_cache)(functools.partial(random.uniform, 1)))
    return lambda: cached(0)


@obstructed
def hook_on_a_gradient():
    weight = torch().zeros(1, requires_grad=True)
    return lambda: weight.register_hook(abs)


@obstructed
def database_in_memory():
    return sqlite3.connect(":memory:").commit


@obstructed
def thread():
    return threading.Thread(target=print).is_alive


@obstructed
def text_file_as_an_iterator():
    return open(__file__).__next__


def writer_of_text_in_memory():
    writer = csv.writer(text := io.StringIO())
    return lambda: (writer.writerow([random.random()]), text.getvalue())


def array_on_bytes():
    cells = np.frombuffer(raw := bytearray(8))
    return lambda: (np.add(cells, 1, out=cells), bytes(raw))


@exact
def record_of_an_array():
    row = (table := np.zeros(2, [("count", "i4")]))[1]
    return lambda: (row.__setitem__("count", row["count"] + 1), table.tolist())


@exact
def queue_with_its_locks():
    (delayed := queue.Queue()).put(0)
    return lambda: (delayed.put(random.random()), delayed.get())


def test_entries_under_an_id_are_an_obstacle():
    def program(moments):
        weights = np.zeros(1)
        moments = moments(id(weights))
        return lambda: moments.setdefault(id(weights), []).append(1)

    for moments in (lambda _: {}), (lambda key: {key: []}):
        step, baseline = start(functools.partial(program, moments))
        assert write(baseline).obstacle is None
        step()
        assert "`id()`" in write(baseline).obstacle


@pytest.mark.parametrize("is_kept", [False, True])
def test_entries_under_an_id_are_no_obstacle_once_the_loop_has_dropped_them(is_kept):
    def program():
        holder = types.SimpleNamespace(weights=np.zeros(1), entries={})

        def step():
            holder.entries[id(holder.weights)] = 1
            holder.kept, holder.entries = [holder.entries] * is_kept, {}

        return step

    step, baseline = start(program)
    step()
    assert bool(write(baseline).obstacle) is is_kept


@contextlib.contextmanager
def reporting(totals):
    yield totals


class Reporting(contextlib.AbstractContextManager):
    def __init__(self, totals):
        self.totals = totals

    def __exit__(self, *_):
        pass


@pytest.mark.parametrize("manager", [reporting, Reporting])
@pytest.mark.parametrize("is_set_ups", [True, False])
def test_what_a_with_block_holds_must_be_restored_in_place(manager, is_set_ups):
    totals, baseline = [], Baseline()
    baseline.add({"fit.totals": totals} if is_set_ups else {})
    assert not site_at((frame := sys._getframe()).f_code, frame.f_lasti).in_with
    with manager(totals):
        try:
            assert site_at(frame.f_code, frame.f_lasti).in_with
        finally:
            writer = ChangeWriter(baseline, (), lambda _: None, lambda _: False, {})
            writer.write({"fit.totals": totals}, in_with=True)
    assert writer.obstacle is None if is_set_ups else "`with` block" in writer.obstacle


@exact
def weak_references():
    window, table = Window(2), np.ma.zeros(1)
    proxy, reference = weakref.proxy(window), weakref.ref(table)
    return lambda: (proxy.append(1), reference().__iadd__(1).size, window.seen, table.tolist())


@pytest.mark.parametrize("program", [writer_of_text_in_memory, array_on_bytes])
def test_what_is_attached_to_a_buffer_comes_back_only_from_set_up(program):
    check(program)
    step, baseline = start(lambda: made_in_the_loop(program))
    step()
    assert write(baseline).obstacle.startswith("fit.step holds")


@pytest.mark.parametrize("program", [limited_cache, limited_cache_by_type, limited_cache_that_was_sent])
def test_a_limited_cache_comes_back_with_its_entries_in_their_order_of_use(program):
    check(program)


def test_a_function_that_the_loop_made_anew_replaces_its_earlier_form():
    def program():
        holder, turns = types.SimpleNamespace(rule=int), iter(range(9))
        return lambda: (holder.rule(), setattr(holder, "rule", lambda by=next(turns): by))  # noqa: B008

    step, baseline = start(program)
    stages = [(step(), write(baseline))[1] for _ in range(2)]
    step, baseline = start(program)
    for stage in stages:
        ChangeReader(baseline, stage.streams, {}, lambda _: None, {}).apply({})
    assert step()[0] == 1


def test_a_scripts_class_with_a_cached_property_travels():
    class Lazy:
        value = functools.cached_property(lambda _: 7)

    assert pickle.loads(dumps(Lazy, "a class"))().value == 7


@pytest.mark.parametrize("program", EXACT + ONLY_FROM_SET_UP)
def test_state_that_set_up_made_comes_back(program):
    check(program)


@pytest.mark.parametrize("program", EXACT)
def test_state_that_the_loop_made_comes_back(program):
    check(lambda: made_in_the_loop(program))


@pytest.mark.parametrize("name", WITH_ATTRIBUTES)
def test_attributes_beside_the_contents_come_back(name):
    def program():
        return counting(WITH_ATTRIBUTES[name]())

    check(program)
    check(lambda: made_in_the_loop(program))


@pytest.mark.parametrize("is_set_ups", [True, False])
@pytest.mark.parametrize("program", OBSTRUCTED)
def test_what_cannot_be_saved_is_named(program, is_set_ups):
    step, baseline = start(program if is_set_ups else lambda: made_in_the_loop(program))
    step()
    assert write(baseline).obstacle.startswith("fit.step holds a")


def test_a_module_that_the_loop_imports_comes_back(tmp_path, monkeypatch):
    (tmp_path / "late_counter.py").write_text("count = 0")
    monkeypatch.syspath_prepend(tmp_path)

    def step():
        import late_counter

        late_counter.count += 1
        return late_counter.count

    check(lambda: (sys.modules.pop("late_counter", None), step)[1])


def test_a_tracked_objects_own_state_dict_answers_for_what_cannot_be_seen():
    class Rows:
        def __init__(self):
            self.reader = csv.reader(io.StringIO("a\n"))

        def state_dict(self):
            return self.reader.line_num

    assert write(start(Rows, "rows")[1]).obstacle is None
    assert write(start(Rows, "fit.rows")[1]).obstacle


def test_reading_the_state_of_polars_generator_does_not_change_its_draws(monkeypatch):
    monkeypatch.setattr(polars_seeds._native, "set_random_seed", polars_seeds._set_seed)
    monkeypatch.setattr(polars_seeds, "_known", None)
    monkeypatch.setattr(polars_seeds, "DRAWS_AT_ONCE", 2)
    polars_seeds.watch_polars_seed()
    rows = pl.DataFrame({"a": range(1000)})

    def draw():
        return rows.sample(3)["a"].to_list(), rows.select(pl.col("a").shuffle().head(3))["a"].to_list()

    pl.set_random_seed(7)
    expected = [draw() for _ in range(4)]
    pl.set_random_seed(7)
    states, drawn = zip(*[(generators.generator_states(), draw()) for _ in range(4)], strict=True)
    assert list(drawn) == expected
    generators.restore_generators(states[2])
    assert [draw(), draw()] == expected[2:]


def test_a_function_that_mentions_a_module_with_a_class_of_its_own_travels():
    module = torch()
    assert pickle.loads(dumps(lambda: module.backends.cudnn.deterministic, "it"))() is False


def with_a_late_closure(tracker, steps):
    global counted
    rate, counted, read, seen = 0, 0, None, []
    for _ in steps:
        read = read or (lambda: (rate, counted))  # noqa: B023
        rate, counted = rate + 1, counted + 2
        seen.append(read())
    return seen


def with_variables_read_by_name(tracker, steps):
    last, steps = 0, [steps]  # The stand-in for the gang's iterator could not be saved.
    for _ in steps.pop():
        last = random.random()  # noqa: F841
    return "{last}".format_map(vars())


@pytest.mark.parametrize("is_sent", [False, True])
@pytest.mark.parametrize("fit", [with_a_late_closure, with_variables_read_by_name])
def test_what_the_frame_shares_comes_back(fit, is_sent):
    def sent():
        """A script's function reaches a worker with globals that are no module's."""
        random.seed(0)
        return (
            types.FunctionType(fit.__code__, {"__name__": "__main__", "random": random}) if is_sent else fit
        )

    run(Tracker(), 3, snapshots := [], sent())
    state, blobs = snapshots[-1]
    for more in 0, 2:
        resumed = run(Tracker(state, {key: bytes(each) for key, each in blobs.items()}), more, [], sent())
        assert resumed == run(Tracker(), 3 + more, [], sent())


def obstacle_of(loop):
    top, found = sys._getframe(), []

    def batches():
        calls = calls_below(top)[:-1]
        found.append(hidden_state(calls, calls, []))
        yield 1, 2

    loop(batches())
    return found[0]


def with_busy_body(batches):
    totals = types.SimpleNamespace()
    with contextlib.nullcontext():
        for totals.first, second in batches:
            try:
                if [each for each in (1, 2) if each > second] or dict.fromkeys((1,), 1):
                    continue
                print(*[1], *tuple(each for each in (1,)), {*"a", 1}, {1: 2})
            except ValueError:
                break


def through_a_generator(batches):
    for batch in (each for each in batches if each):
        print(batch)


def through_a_function(batches):
    for _ in zip(itertools.count(), iter(lambda: next(batches, None), None), strict=False):
        pass


def test_only_a_plain_for_is_taken_to_keep_nothing_on_the_stack():
    assert obstacle_of(with_busy_body) is None and obstacle_of(through_a_generator) is None
    for loop in (
        lambda batches: [each for each in batches],  # noqa: C416
        lambda batches: {each: 1 for each in batches if each},
        lambda batches: [item for each in batches for item in each],
        lambda batches: tuple(each for each in batches),
        lambda batches: list(each for each in batches),  # noqa: C400
        lambda batches: set(each for each in batches),  # noqa: C401
        lambda batches: sum(len(each) for each in batches),
        through_a_function,
    ):
        assert obstacle_of(loop)
