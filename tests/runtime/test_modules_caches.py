"""What a module lists as its process's own stays there, and what the program puts into it travels."""

import pytest

MODULE = """
import os

__sent__ = ["*"]
__per_process__ = ["_pids", "is_first", "opener"]
_pids, _loads, _is_loaded, is_first, opener = {}, [], False, True, None
OPTIONS, REGISTRY = {}, {}

def cached_pid(key):
    if key not in _pids:
        _pids[key] = os.getpid()
    return _pids[key]

def load():
    global _is_loaded, is_first, opener
    if not _is_loaded:
        _loads.append(1)
        _is_loaded = True
    if is_first:
        is_first, opener = False, os.getpid()
    return len(_loads), opener

def register(name, value):
    REGISTRY[name] = value

def chosen():
    found = []
    found.append(OPTIONS.get("rate"))
    return found, OPTIONS.get("rate"), REGISTRY
"""

PROGRAM = """
import os
import drumline as dl
import caches

def look():
    assert caches.cached_pid("a") == os.getpid() and caches.load() == (1, os.getpid())
    assert caches.chosen() == ([2], 2, {"a": 3})

caches.OPTIONS["rate"] = 2
caches.register("a", 3)
look()
dl.get(dl.remote(look).remote())
"""


def test_caches_stay_and_settings_travel(shared_cluster):
    shared_cluster.write(MODULE, "caches.py")
    shared_cluster.run(PROGRAM)


def test_a_setting_that_one_import_makes_is_there_for_the_next(shared_cluster):
    shared_cluster.write("CONFIG = {'rate': 0}", "defaults.py")
    shared_cluster.write("import defaults\ndefaults.CONFIG['rate'] = 5", "production.py")
    shared_cluster.write("import defaults\nRATE = defaults.CONFIG['rate']", "model.py")
    program = (
        "import drumline as dl, production, model\nprint(dl.get(dl.remote(lambda: model.RATE).remote()))"
    )
    assert shared_cluster.run(program).stdout == "5\n"


IN_THREADS = """
from concurrent.futures import ThreadPoolExecutor
import drumline as dl, polars as pl, lookup

def in_a_query(_):
    return dl.range(1).map_batches(lambda rows: pl.DataFrame({"v": [lookup.first()]})).collect().item()

def in_a_task(_):
    return dl.get(dl.remote(lookup.first).remote())

with dl.connect(), ThreadPoolExecutor(4) as pool:
    for round in range(1, 5):
        lookup.TABLE = dict.fromkeys(range(100_000), round)
        assert list(pool.map(ASK, range(4))) == [round] * 4
"""


@pytest.mark.parametrize("ask", ["in_a_query", "in_a_task"])
def test_calls_from_several_threads_all_get_a_new_value(shared_cluster, ask):
    shared_cluster.write("TABLE = {}\ndef first(): return TABLE.get(0)", "lookup.py")
    shared_cluster.run(IN_THREADS.replace("ASK", ask))


def test_threads_can_add_to_a_modules_dict_while_others_make_calls(shared_cluster):
    shared_cluster.write("__sent__, ENTRIES = ['*'], {}\ndef get(key): return ENTRIES.get(key)", "entries.py")
    shared_cluster.run("""
from concurrent.futures import ThreadPoolExecutor
import sys, drumline as dl, entries

def add(key):
    entries.ENTRIES[key] = key
    return get.remote(key)

get = dl.remote(entries.get)
sys.setswitchinterval(1e-4)
with dl.connect(), ThreadPoolExecutor(8) as pool:
    assert dl.get(list(pool.map(add, range(90)))) == list(range(90))
""")
