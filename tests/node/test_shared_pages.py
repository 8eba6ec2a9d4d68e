"""A worker looks for the user's modules only among those that its parent had not loaded."""

import sys
from types import ModuleType, SimpleNamespace

from drumline.runtime.variables import recording


def test_it_passes_over_the_parents_modules_unless_one_has_gone(monkeypatch):
    loaded, seen = {name: sys.modules[name] for name in ("sys", "os", "types")}, []
    monkeypatch.setattr(recording, "sys", SimpleNamespace(modules=loaded))
    (record := recording.Record()).note_libraries()
    monkeypatch.setattr(recording, "is_own", lambda name, _: seen.append(name))
    loaded["first"] = ModuleType("first")
    record.catch_up()
    assert seen == ["first"]
    del loaded["os"]
    loaded |= {name: ModuleType(name) for name in ("second", "third")}
    record.catch_up()
    assert seen == ["first", "sys", "types", "second", "third"]
