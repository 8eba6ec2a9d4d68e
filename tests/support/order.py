"""The slowest test files start first, so that no worker is left alone with one at the end."""

import json
import math
from collections import Counter
from pathlib import Path

import pytest

DURATIONS = Path(__file__).with_name("durations.json")
USUAL_S = 20  # For a file that is not listed. Quicker ones are left out.
LONGEST_PART_S = 300  # A slower file is dealt out to several workers, each with its own shared cluster.


class SlowestFirst:
    def __init__(self, saves):
        self._saves, self._seconds = saves, Counter()
        self._known = json.loads(DURATIONS.read_text())

    @pytest.hookimpl(trylast=True)
    def pytest_collection_modifyitems(self, items):
        items.sort(key=lambda item: -self._known.get(_file_of(item.nodeid), USUAL_S))

    @pytest.hookimpl(optionalhook=True)
    def pytest_xdist_make_scheduler(self, config, log):
        from xdist.scheduler import LoadFileScheduling

        dealer = Dealer(self._known)

        class ByParts(LoadFileScheduling):
            def _split_scope(self, nodeid):
                return dealer.part_of(nodeid)

        return ByParts(config, log) if config.getoption("dist") == "loadfile" else None

    def pytest_runtest_logreport(self, report):
        self._seconds[_file_of(report.nodeid)] += report.duration

    def pytest_terminal_summary(self):
        if self._saves:
            slow = {file: round(each) for file, each in sorted(self._seconds.items()) if each > USUAL_S}
            DURATIONS.write_text(json.dumps(slow, indent=0) + "\n")


class Dealer:
    """Gives a file's tests to its parts in turn, since slow cases tend to stand together."""

    def __init__(self, seconds):
        self._seconds, self._dealt, self._parts = seconds, Counter(), {}

    def part_of(self, test):
        if test not in self._parts:
            file = _file_of(test)
            count = math.ceil(self._seconds.get(file, USUAL_S) / LONGEST_PART_S)
            self._parts[test] = f"{file}, part {self._dealt[file] % count}"
            self._dealt[file] += 1
        return self._parts[test]


def _file_of(test):
    return test.partition("::")[0]
