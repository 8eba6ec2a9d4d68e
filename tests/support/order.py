"""The slowest test files start first and in parts, so that none is left to run alone at the end."""

import itertools
import json
import math
from collections import Counter
from pathlib import Path

import pytest

DURATIONS = Path(__file__).with_name("durations.json")
USUAL_S = 20  # For a file that is not listed. Quicker ones are left out.
LONGEST_PART_S = 300  # Each part of a slower file has a process, and a shared cluster, of its own.


class SlowestFirst:
    def __init__(self, saves):
        self._saves, self._seconds = saves, Counter()
        self._known = json.loads(DURATIONS.read_text())

    def divide(self, tests):
        """A file's tests go to its parts in turn, since slow cases tend to stand together."""
        for file, group in itertools.groupby(tests, _file_of):
            own, count = list(group), math.ceil(self._known.get(file, USUAL_S) / LONGEST_PART_S)
            yield from (own[first::count] for first in range(min(count, len(own))))

    @pytest.hookimpl(trylast=True)
    def pytest_collection_modifyitems(self, items):
        items.sort(key=lambda item: (-self._known.get(_file_of(item), USUAL_S), _file_of(item)))

    def pytest_runtest_logreport(self, report):
        self._seconds[_file_of(report)] += report.duration

    def pytest_terminal_summary(self):
        if self._saves:
            slow = {file: round(each) for file, each in sorted(self._seconds.items()) if each > USUAL_S}
            DURATIONS.write_text(json.dumps(slow, indent=0) + "\n")


def _file_of(test):
    return test.nodeid.partition("::")[0]
