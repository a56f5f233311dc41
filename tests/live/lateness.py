"""A test that could not stage its fault shows nothing. A full run may have only so many of those."""

import os

import pytest

MARK = "not staged: "
# Unlimited unless it is set, since a small or busy machine is often late. A run that sets it must also have
# all that the tests need, such as namespaces and the earlier releases.
MOST = os.environ.get("HARBORLINE_MOST_UNSTAGED")
# The reason for leaving out a long test names the variable that asks for it.
LEFT_OUT = "HARBORLINE_SLOW"


def give_up(reason):
    pytest.skip(MARK + reason)


class Limit:
    """A plug-in that fails a run in which too many tests gave up, or any lacked what it needs."""

    def __init__(self):
        self.unstaged, self.lacking = [], []

    def pytest_runtest_logreport(self, report):
        if report.skipped and not hasattr(report, "wasxfail"):
            *_, reason = report.longrepr
            if LEFT_OUT not in reason:
                (self.unstaged if MARK in reason else self.lacking).append(f"{report.nodeid}: {reason}")

    pytest_collectreport = pytest_runtest_logreport

    def pytest_sessionfinish(self, session):
        if MOST is None:
            return
        for tests, most, what in (
            (self.unstaged, int(MOST), f"More than {MOST} tests could not stage their faults"),
            (self.lacking, 0, "These tests lacked what they need"),
        ):
            if len(tests) > most:
                print(f"\n{what}:", *tests, sep="\n  ")
                session.exitstatus = pytest.ExitCode.TESTS_FAILED
