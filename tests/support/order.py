"""The slowest test files start first, so that no worker is left alone with one at the end."""

import json
from collections import Counter
from pathlib import Path

import pytest

DURATIONS = Path(__file__).with_name("durations.json")
USUAL_S = 20  # For a file that is not listed. Quicker ones are left out.


class SlowestFirst:
    def __init__(self, saves):
        self._saves, self._seconds = saves, Counter()

    @pytest.hookimpl(trylast=True)
    def pytest_collection_modifyitems(self, items):
        known = json.loads(DURATIONS.read_text())
        items.sort(key=lambda item: -known.get(_file_of(item), USUAL_S))

    def pytest_runtest_logreport(self, report):
        self._seconds[_file_of(report)] += report.duration

    def pytest_terminal_summary(self):
        if self._saves:
            slow = {file: round(each) for file, each in sorted(self._seconds.items()) if each > USUAL_S}
            DURATIONS.write_text(json.dumps(slow, indent=0) + "\n")


def _file_of(test):
    return test.nodeid.partition("::")[0]
