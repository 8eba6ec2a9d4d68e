"""What a module fills for its own process stays there, and what the program puts into it travels."""

MODULE = """
import os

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


MANY_IMPORTS = """
import importlib
import drumline as dl
import caches
from drumline.runtime.imports import sources, unloaded

readings, reach = [], sources.Reach
sources.Reach = lambda *given: readings.append(1) or reach(*given)
caches.OPTIONS["rate"] = 2
for number in range(30):
    importlib.import_module(f"part_{number}")
assert len(readings) == 1, len(readings)
assert not list(unloaded.sources_behind([("drumline", None)]))
assert dl.get(dl.remote(lambda: importlib.import_module("part_29").RATE).remote()) == 2
"""


def test_a_programs_code_is_not_read_again_at_each_import(shared_cluster):
    shared_cluster.write(MODULE, "caches.py")
    for number in range(30):
        shared_cluster.write("import caches\nRATE = caches.OPTIONS['rate']", f"part_{number}.py")
    shared_cluster.run(MANY_IMPORTS)
