"""Arrays and tensors that share memory in the program share it on workers."""

import pickle

import numpy as np
import pandas as pd
import pytest
import torch

from drumline.runtime.variables.pickling import NotingPickler
from tests.runtime.test_as_the_program import run, run_sent


def copied(*values):
    return pickle.loads(NotingPickler().pickled(values).data)


@pytest.mark.parametrize(
    ("whole", "view"),
    [
        (np.arange(12.0), lambda a: a[2:8].reshape(2, 3).T),
        (np.arange(12), lambda a: a[::-2]),
        (np.arange(12), lambda a: a.view("u1")),
        (np.arange(12), lambda a: np.broadcast_to(a, (2, 12))),
        (np.arange(12).astype("M8[D]"), lambda a: a[3:]),
        (np.arange(12).astype(object), lambda a: a[::-2]),
        (np.arange(12).reshape(3, 4)[:, 1], lambda a: a[1:]),
        (np.asfortranarray(np.arange(12).reshape(3, 4)), lambda a: a[1]),
        (np.ma.masked_equal(np.arange(5), 2), lambda a: a[1:]),
        (np.arange(12.0), lambda a: torch.from_numpy(a[4:])),
        (torch.arange(12.0), lambda a: a[4:].view(2, 4)),
        (torch.arange(12.0), lambda a: a.view(torch.int32)),
        (torch.arange(12.0), lambda a: a.numpy()[4:]),
    ],
)
def test_a_write_shows_in_a_view(whole, view):
    part, copy = copied(view(whole), whole)
    assert (type(part), part.tolist(), copy.tolist()) == (
        type(view(whole)),
        view(whole).tolist(),
        whole.tolist(),
    )
    assert len({NotingPickler().pickled((part, copy)).digest for _ in range(5)}) == 1
    copy += 1
    assert part.tolist() == view(copy).tolist() != view(whole).tolist()


def test_the_rest_of_an_array_does_not_travel_with_its_views():
    column = np.ones((1000, 1000))[:, 0]
    assert len(NotingPickler().pickled((column, column[:500])).data) < 20_000


def test_frames_that_share_until_a_write_stay_apart():
    frame = pd.DataFrame({"a": [1, 2], "b": [3, 4]})
    first, second, column = copied(frame, frame.copy(deep=False), frame["a"])
    first.iloc[0, 0] = 9
    assert second["a"][0] == column[0] == 1


def check(cluster, module, script, whole, part):
    program = f"""
    import numpy as np, drumline as dl, m
    {script}
    def write():
        {whole}[...] += 1
        return int({part}[0])
    task, seen = dl.remote(write), []
    for {whole}[...] in 0, 4:
        trained = dl.train(lambda _: write(), workers=1).values
        seen.append({{*dl.get([task.remote() for _ in range(12)]), *trained}})
    print(*seen)
    """
    assert run_sent(cluster, program, m=f"import numpy as np\n{module}") == ["{1} {5}"]


TEXTS = "np.array(list('abcd'), np.dtypes.StringDType())"


@pytest.mark.parametrize(
    ("script", "written", "read"),
    [
        ("a = np.zeros(4); m.B = a[2:]", "a", "m.B"),
        ("a = np.zeros(4); m.B = a[2:]", "m.B", "a"),
        ("import torch; a = torch.zeros(4); m.B = a[2:]", "a", "m.B"),
        ("a = np.zeros(4); b = pl.DataFrame({'a': a})", "a", "b"),
        ("import pandas; a = np.zeros((4, 2)); b = pandas.DataFrame(a, copy=False)", "a", "b"),
        ("import pandas; a = np.zeros(4); b = pandas.Series(a, copy=False)", "a", "b"),
        ("m.A = np.zeros(4); m.B = pl.Series(m.A)", "m.A", "m.B"),
        ("m.B = m.HELD[0][2:]", "m.HELD[0]", "m.B"),
        (f"a = {TEXTS}; b = a[2:]", "a", "b"),
    ],
)
def test_memory_that_cannot_stay_shared_is_read_but_never_written_unnoticed(
    shared_cluster, script, written, read
):
    program = f"""
    import numpy as np, drumline as dl, m
    {script}
    def ask(writes):
        if writes:
            {written}[...] = 1
        return str(np.asarray({read}).ravel().tolist())
    print(set(every_way(lambda: ask(False))) == {{ask(False)}})
    answers = []
    for call in lambda: dl.get(dl.remote(ask).remote(True)), lambda: dl.train(ask, workers=1).values[0]:
        try:
            answers.append(call())
        except Exception as error:
            assert "share memory in the program" in str(error), error
    print(set(answers) <= {{ask(True)}})
    """
    module = "import sqlite3, numpy\nHELD = [numpy.zeros(4), sqlite3.connect('')]"
    assert run(shared_cluster, program, m=module) == ["True", "True"]


@pytest.mark.parametrize(
    ("module", "script", "whole", "part"),
    [
        ("", "a = np.zeros(4); b = a[2:]", "a", "b"),
        ("", "import torch; a = torch.zeros(4); b = a[2:]", "a", "b"),
        ("A = np.zeros(10**5); B = A[2:]", "", "m.A", "m.B"),
        ("import torch; A = torch.zeros(4); B = [A[2:]]", "", "m.A", "m.B[0]"),
        ("A = np.zeros(4)", "b = m.A[2:]", "m.A", "b"),
        ("A = np.zeros(4)", "a, b = m.A, m.A[2:]", "a", "b"),
        ("class C: A = {'w': np.zeros(4)}", "b = m.C.A['w']", "m.C.A['w']", "b"),
        ("import torch; N = torch.nn.Linear(2, 2)", "b = m.N.bias.data[1:]", "m.N.bias.data", "b"),
        ("import torch; N = torch.nn.Linear(2, 2)", "b = m.N.bias", "b.data", "m.N.bias.data"),
        (
            "import sqlite3; A = [np.zeros(4), sqlite3.connect('')]",
            "b = m.A[0][2:]",
            "m.A[0]",
            "b",
        ),
    ],
)
def test_a_write_on_a_worker_shows_in_a_view(shared_cluster, module, script, whole, part):
    check(shared_cluster, module, script, whole, part)


def test_a_view_keeps_its_values_when_the_module_gets_another_array(shared_cluster):
    program = """
    import drumline as dl, m
    part = m.ALL[2:]
    task = dl.remote(lambda: part[0] + m.ALL[0])
    print(*dl.get([task.remote() for m.ALL in (m.ALL, m.ALL + 1, m.ALL + 2, m.ALL)]))
    """
    assert run(shared_cluster, program, m="import numpy as np\nALL = np.arange(4)") == ["2 3 4 2"]


def test_a_view_joins_an_array_that_a_module_gets_later(shared_cluster):
    program = """
    import numpy as np, drumline as dl, m
    part = (whole := np.zeros(4, int))[2:]
    task = dl.remote(lambda: m.ALL.fill(1) or part[0])
    print(*dl.get([task.remote() for m.ALL in (whole.copy(), whole)]))
    """
    assert run(shared_cluster, program, m="") == ["0 1"]


@pytest.mark.parametrize("name", ["rates", "held[0]", "box.config['rates']", "closed()"])
def test_the_scripts_name_for_a_list_inside_a_modules_variable_stays_that_list(shared_cluster, name):
    program = f"""
    import types, drumline as dl, m
    held = [rates := m.CONFIG["rates"]]
    box, closed = types.SimpleNamespace(config=m.CONFIG), (lambda kept: lambda: kept)(rates)
    task = dl.remote(lambda: {name}.append(1) or len(m.CONFIG["rates"]))
    print({{*dl.get([task.remote() for _ in range(50)])}})
    m.CONFIG["rates"] = []
    box.config = {{"rates": rates}}
    print(dl.get(task.remote()))
    """
    assert run(shared_cluster, program, m="CONFIG = {'rates': []}") == ["{1}", "0"]


def test_a_list_joins_a_module_that_gets_it_later(shared_cluster):
    program = """
    import drumline as dl, m
    own = []
    task = dl.remote(lambda: own.append(1) or sum(map(len, m.LISTS[:1])))
    print(*dl.get([task.remote() for m.LISTS[:] in ([[]], [own], [[], own], [own], [])]))
    """
    assert run_sent(shared_cluster, program, m="LISTS = []") == ["0 1 0 1 0"]


def test_a_modules_object_in_a_closure_is_one_object_in_every_kind_of_call_and_in_a_retry(shared_cluster):
    program = """
    import os, drumline as dl, m
    def main(rows):
        def ask(): return rows.append(1) or str(len(m.ROWS))
        def crash(): return ask() if os.path.exists("died") else (ask(), os.mkdir("died"), os._exit(1))
        rows.append(0)
        print(*every_way(ask), dl.get(dl.remote(crash).remote()))
    main(m.ROWS)
    """
    assert run_sent(shared_cluster, program, m="ROWS = []")[-1] == "2 2 2 2 2 2"


@pytest.mark.parametrize("row", ["[0]", "np.zeros(1, int)"])
def test_the_script_may_hold_thousands_of_a_modules_rows(shared_cluster, row):
    program = """
    import drumline as dl, m
    some = m.ROWS[::2]
    task = dl.remote(lambda: some[1].__setitem__(0, some[1][0] + 1) or int(m.ROWS[2][0]))
    print(*dl.get([task.remote() for _ in range(3)]))
    """
    module = f"import numpy as np\nROWS = [{row} for _ in range(20_000)]"
    assert run(shared_cluster, program, m=module) == ["1 1 1"]


def test_a_module_may_hold_a_querys_parts(shared_cluster):
    module = """
    import drumline as dl, polars as pl
    SCHEMA, SETS = {"id": pl.Int64}, {}
    class Doubler:
        def __call__(self, batch): return batch.with_columns(twice=pl.col("id") * self.by)
    DOUBLE = Doubler()
    """
    program = """
    import drumline as dl, m
    m.SCHEMA["twice"] = pl.Int64
    m.SETS["all"] = dl.range(4).map_batches(m.DOUBLE, schema=m.SCHEMA).sort("id")
    print(*(m.SETS["all"].collect()["twice"].sum() for m.DOUBLE.by in (2, 3)))
    """
    assert run(shared_cluster, program, m=module) == ["12 18"]


BOX = "class Box:\n    def __init__(self, n): self.n, self.rows = n, []\n"
HIDDEN = {
    "closure": "rows = (lambda other, kept: lambda: (other, kept)[1])([], [])",
    "default": "def rows(kept=[]): return kept",
    "set": BOX + "ALL = set(map(Box, range(9)))\ndef rows(): return min(ALL, key=lambda b: b.n).rows",
    "native": "import collections\nALL = collections.deque([[], [], []])\ndef rows(): return ALL[1]",
    "large": "ALL = [bytes(101 * 2**20), []]\ndef rows(): return ALL[1]",
}


@pytest.mark.parametrize("case", HIDDEN)
def test_a_list_stays_the_modules_wherever_that_keeps_it(shared_cluster, case):
    program = """
    import drumline as dl, m
    rows = m.rows()
    def ask(): return rows.append(1) or len(m.rows())
    print(dl.get(dl.remote(ask).remote()), *dl.train(lambda _: ask(), workers=1).values)
    """
    assert run(shared_cluster, program, m=HIDDEN[case]) == ["1 1"]


def test_a_part_of_a_variable_that_workers_lack_arrives_as_a_copy(shared_cluster):
    program = """
    import numpy as np, drumline as dl, m
    m.ALL = [np.ones(101 * 2**20, "u1"), rows := [0]]
    view = m.ALL[0][:2]
    task = dl.remote(lambda: rows[0] + view.sum())
    print(*[dl.get(task.remote()) for rows[0] in (1, 2)])
    """
    assert run(shared_cluster, program, m="ALL = None") == ["3 4"]


def test_a_list_beside_a_connection_stays_the_modules(shared_cluster):
    program = """
    import drumline as dl, m
    rows = m.STATE["rows"]
    print(dl.get(dl.remote(lambda: rows.append(1) or len(m.STATE["rows"])).remote()))
    """
    module = "import sqlite3\nSTATE = {'rows': [], 'db': sqlite3.connect(':memory:')}"
    assert run(shared_cluster, program, m=module) == ["1"]
