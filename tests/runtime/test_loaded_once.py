"""A model that a task loads into an empty variable stays on its worker, until variables change."""

import textwrap

import pytest

from tests.runtime.test_as_the_program import run

LOAD = """
import os, uuid, numpy as np
RATE, COUNT, OVERRIDE = 1, 0, None
def load(): return {"weights": np.full(10**5, RATE), "id": uuid.uuid4().hex}
"""
CACHES = {
    "variable": "M = None\ndef get():\n    global M\n    M = M or load()\n    return M",
    "dict": "ALL = {}\ndef get():\n    if 'a' not in ALL:\n        ALL['a'] = load()\n    return ALL['a']",
    "attribute": "class Service:\n    def __init__(self): self.model = None\nS = Service()\n"
    "def get():\n    S.model = S.model or load()\n    return S.model",
    "library": "import io\nM = None\ndef get():\n    global M\n"
    "    M = M or {**load(), 'weights': [RATE], 'file': io.StringIO()}\n    return M",
    "layer": "class SkipConnection:\n    def forward(self): pass\nM = None\ndef get():\n    global M\n"
    "    M = M or {**load(), 'layer': SkipConnection()}\n    return M",
    "class": "class One:\n    it = None\ndef get():\n    One.it = One.it or load()\n    return One.it",
}
CASES = [(case, "m") for case in CACHES] + [(case, "__main__") for case in CACHES if case != "class"]


@pytest.mark.parametrize(("case", "home"), CASES)
def test_a_worker_loads_a_model_once_and_again_for_other_variables(shared_cluster, case, home):
    source = f"{LOAD}{CACHES[case]}\ndef use(): return os.getpid(), get()['id'], get()['weights'][0]\n"
    program = f"""
    import drumline as dl, {home} as m
    task, other = dl.remote(m.use), dl.remote(lambda: 0)
    for m.RATE in 1, 2:
        found = dl.get([task.remote() for _ in range(100)])
        found += [dl.get(other.remote()) or dl.get(task.remote()) for _ in range(20)]
        workers, loads, rates = map(set, zip(*found))
        print(len(loads) == len(workers), *rates)
    """
    top = textwrap.indent(source, "    ") if home == "__main__" else ""
    assert run(shared_cluster, top + program, m=source) == ["True 1", "True 2"]


def test_a_scripts_model_follows_a_modules_variable(shared_cluster):
    program = """
    import drumline as dl, m
    model = None
    def use():
        global model
        model = model or m.load()
        return int(model["weights"][0])
    task, other = dl.remote(use), dl.remote(lambda: 0)
    print([dl.get(other.remote()) or dl.get(task.remote()) for m.RATE in (1, 1, 2, 2, 3)])
    """
    assert run(shared_cluster, program, m=LOAD) == ["[1, 1, 2, 2, 3]"]


@pytest.mark.parametrize("change", ["m.OVERRIDE = {'rate': 2}", "m.COUNT += 1", "seen.append(1)"])
def test_other_changes_do_not_stay_beside_a_model(shared_cluster, change):
    program = f"""
    import drumline as dl, m
    seen = []
    def task(turn):
        is_fresh = m.get() and not (m.OVERRIDE or m.COUNT or seen)
        if turn % 7 == 0:
            {change}
        return is_fresh
    task = dl.remote(task)
    print(all(dl.get([task.remote(turn) for turn in range(200)])))
    """
    assert run(shared_cluster, program, m=LOAD + CACHES["variable"]) == ["True"]


def test_a_model_goes_with_what_its_load_has_changed(shared_cluster):
    module = "M, LABELS = None, []\ndef labels():\n    global M\n    if M is None:\n"
    module += "        M = load()\n        LABELS.append('a')\n    return len(LABELS)"
    program = """
    import drumline as dl, m
    print({*dl.get([dl.remote(m.labels).remote() for _ in range(50)])})
    """
    assert run(shared_cluster, program, m=LOAD + module) == ["{1}"]
