"""Lists the waits that used over half of their time, since those tests will be the next to fail."""

import pytest

from tests.support.waiting import close_calls

SHOWN = 40


class CloseCalls:
    def __init__(self):
        self._calls = []

    @pytest.hookimpl(wrapper=True)
    def pytest_runtest_makereport(self):
        report = yield
        report.close_calls, close_calls[:] = list(close_calls), []  # A report's attributes reach the leader.
        return report

    def pytest_runtest_logreport(self, report):
        self._calls += [(*each, report.nodeid) for each in getattr(report, "close_calls", ())]

    def pytest_terminal_summary(self, terminalreporter):
        if self._calls:
            terminalreporter.write_sep("=", "waits that used over half of their time")
        for _, text, test in sorted(self._calls, reverse=True)[:SHOWN]:
            terminalreporter.write_line(f"{text}: {test}")
