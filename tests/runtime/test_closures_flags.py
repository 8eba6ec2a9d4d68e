"""A flag in a closure never hides that a worker's library lacks its set-up."""

import pytest

from tests.runtime.test_as_the_program import run

ONCE = """
import logging, mimetypes, pathlib
from mimetypes import add_type
ROWS = []
def once(function):
    has_run = False
    def call(*given):
        nonlocal has_run
        if not has_run:
            has_run = True
            return function(*given)
    return call
def kind(): return mimetypes.guess_type("a.trip")[0]
"""
WRAPPING = "import functools" + ONCE.replace("    def call", "    @functools.wraps(function)\n    def call")
PROGRAM = """
    import drumline as dl, m
    m.ask()
    print(dl.get(dl.remote(lambda: len(m.__name__)).remote()))
    for _ in range(3):
        try:
            print(dl.get(dl.remote(m.ask).remote()))
        except dl.Error as error:
            print("m.up" in str(error) and "__per_process__" in str(error) and "refused")
"""
DIRECT = "up = once(add_type)\ndef ask(): return up('2', '.trip') or kind()\n"
LIBRARYS = {
    "its function": DIRECT,
    "a statement": "@once\ndef up(): mimetypes.add_type('2', '.trip')\ndef ask(): return up() or kind()",
    "a helper": "def add(): add_type('2', '.trip')\nup = once(lambda: add())\nask = lambda: up() or kind()",
    "an entry": "@once\ndef up(): mimetypes.types_map['.trip'] = '2'\ndef ask(): return up() or kind()",
}
RIGHT = {
    "listed": DIRECT + "__per_process__ = ['up']",
    "run by the import": DIRECT + "ask()",
    "variables": "@once\ndef up(): ROWS.extend('ab')\ndef ask(): return up() or len(ROWS)",
    "messages": "@once\ndef up(): logging.basicConfig(); logging.info('a')\ndef ask(): return up() or 2",
    "files": "@once\ndef up(): pathlib.Path('once').touch()\ndef ask(): return up() or 2",
}


@pytest.mark.parametrize("once", [ONCE, WRAPPING], ids=["plain", "wraps"])
@pytest.mark.parametrize("case", LIBRARYS)
def test_a_task_that_would_skip_a_librarys_set_up_is_refused(shared_cluster, case, once):
    assert run(shared_cluster, PROGRAM, m=once + LIBRARYS[case]) == ["1", *["refused"] * 3]


@pytest.mark.parametrize("case", RIGHT)
def test_any_other_gets_the_programs_answer(shared_cluster, case):
    assert run(shared_cluster, PROGRAM, m=ONCE + RIGHT[case]) == ["1", *["2"] * 3]


def test_the_script_may_hold_the_closure(shared_cluster):
    program = f"import drumline as dl{ONCE}{DIRECT}ask()\ndl.get(dl.remote(ask).remote())"
    assert "skip a library's set-up" in shared_cluster.run(program, check=False).stderr
