"""A script that gave no verdict is counted apart, since it showed neither its bug nor the right outcome."""

import pytest

NOT_JUDGED = "not judged"


@pytest.hookimpl(tryfirst=True)
def pytest_report_teststatus(report):
    if report.when == "call" and NOT_JUDGED in dict(report.user_properties):
        return NOT_JUDGED, "?", "NOT JUDGED"


def pytest_terminal_summary(terminalreporter):
    for report in terminalreporter.stats.get(NOT_JUDGED, []):
        terminalreporter.line(f"NOT JUDGED {report.nodeid}: {dict(report.user_properties)[NOT_JUDGED]}")
