"""A worker opens its own connection where the program has opened one on first use."""

import pytest

from tests.runtime.test_as_the_program import run

MODULE = """
import functools, sqlite3, types
def connect(): return sqlite3.connect(":memory:")

class Store:
    @functools.cached_property
    def db(self): return connect()
store = Store()
def in_property(): return store.db

clients = {}
def in_dict(name="main"):
    if name not in clients: clients[name] = connect()
    return clients[name]

def in_get():
    if (found := clients.get("other")) is None: found = clients["other"] = connect()
    return found

def if_wanted(is_wanted):
    if "main" in clients: return "has it"
    if is_wanted: clients["main"] = connect()

idle = []
def in_list():
    if not idle: idle.append(connect())
    return idle[0]

class Single:
    one = None
    def __new__(cls):
        if cls.one is None:
            cls.one = super().__new__(cls)
            cls.one.db = connect()
        return cls.one
def in_singleton(): return Single().db
"""
REFUSED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="its place is not left empty")


@pytest.mark.parametrize("way", ["property", "dict", "get", "singleton", pytest.param("list", marks=REFUSED)])
def test_a_worker_opens_its_own(shared_cluster, way):
    program = f"""
    import drumline as dl, m
    def ask(gang=None): return m.in_{way}().execute("select ?", [m.store.rate]).fetchone()[0]
    for m.store.rate in 1, 1, 2:
        print("outcome:", ask(), dl.get(dl.remote(ask).remote()), *dl.train(ask, workers=1).values)
    """
    lines = [line for line in run(shared_cluster, program, m=MODULE) if line.startswith("outcome:")]
    assert lines == ["outcome: 1 1 1", "outcome: 1 1 1", "outcome: 2 2 2"]


@pytest.mark.parametrize(
    "use",
    ["m.if_wanted(False)", "[each.commit() for each in m.clients.values()]", "bool(m.clients.get('main'))"],
)
def test_a_call_that_goes_on_without_a_client_is_refused(shared_cluster, use):
    program = f"""
    import drumline as dl, m
    m.in_dict()
    try:
        dl.get(dl.remote(lambda: {use}).remote())
    except Exception as error:
        print("refused:", "m.clients" in str(error))
    """
    assert "refused: True" in run(shared_cluster, program, m=MODULE)
