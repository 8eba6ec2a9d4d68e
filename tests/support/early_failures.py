"""A failure is shown when it happens: the summary comes late, and never if pytest itself fails."""

LINES = 40


class EarlyFailures:
    def __init__(self, config):
        self._config = config

    def pytest_runtest_logreport(self, report):
        if report.failed and any(map(self._config.pluginmanager.has_plugin, ("dsession", "leader"))):
            errors = [line[:300] for line in report.longreprtext.splitlines() if line.startswith((">", "E "))]
            terminal = self._config.pluginmanager.get_plugin("terminalreporter")
            terminal.write_line("\n".join([f"\nFailed in {report.when}: {report.nodeid}", *errors[-LINES:]]))
