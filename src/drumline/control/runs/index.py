"""The cluster's runs, with the indices that spare a request from going through all of them."""

from collections import defaultdict
from collections.abc import Iterable

from drumline.control.machine.schema import RunRecord
from drumline.control.runs.generations import GangRun


class RunIndex(dict[str, GangRun]):
    """By id. It hears of each record that is saved."""

    def __init__(self, records: Iterable[RunRecord]) -> None:
        super().__init__((record.id, GangRun(record)) for record in records)
        self._named: dict[str, dict[str, None]] = defaultdict(dict)
        self._children: dict[str, dict[str, None]] = defaultdict(dict)
        self._unconfirmed: dict[str, None] = {}
        self.changed_names: dict[str, None] = {}  # The latest last. The backup takes out what it has seen to.
        for gang in self.values():
            self.note(gang.record)
        self.changed_names.clear()

    def note(self, record: RunRecord) -> None:
        if record.name is not None:
            self._named[record.name][record.id] = None
            self.touch(record.name)
        if record.parent:
            self._children[record.parent][record.id] = None
        if record.is_unconfirmed:
            self._unconfirmed[record.id] = None

    def touch(self, name: str) -> None:
        self.changed_names.pop(name, None)
        self.changed_names[name] = None

    def remove(self, record: RunRecord) -> None:
        del self[record.id]
        if record.name is not None:
            self.touch(record.name)
        for index, key in (self._named, record.name), (self._children, record.parent):
            if key is not None and key in index:
                index[key].pop(record.id, None)
                if not index[key]:
                    del index[key]

    def names(self) -> list[str]:
        return list(self._named)

    def named(self, name: str | None) -> list[GangRun]:
        return [gang for gang in self._among(self._named.get(name or "", ())) if gang.record.name == name]

    def children_of(self, job: str) -> list[GangRun]:
        """Those that its child processes began."""
        return [gang for gang in self._among(self._children.get(job, ())) if gang.record.parent == job]

    def unconfirmed(self) -> list[GangRun]:
        found = [gang for gang in self._among(self._unconfirmed) if gang.record.is_unconfirmed]
        self._unconfirmed = {gang.record.id: None for gang in found}
        return found

    def _among(self, ids: Iterable[str]) -> list[GangRun]:
        return [self[id] for id in ids if id in self]
