"""A test that could not stage its fault in time shows nothing. A run may have only so many of those."""

import os

import pytest

MARK = "not staged: "
# Unlimited unless it is set, since a small or busy machine is often late.
MOST = os.environ.get("HARBORLINE_MOST_UNSTAGED")


def give_up(reason):
    pytest.skip(MARK + reason)


class Limit:
    """A plug-in that fails a run in which too many tests gave up."""

    def __init__(self):
        self.unstaged = []

    def pytest_runtest_logreport(self, report):
        if report.skipped and MARK in str(report.longrepr):
            self.unstaged.append(report.nodeid)

    def pytest_sessionfinish(self, session):
        if MOST is not None and len(self.unstaged) > int(MOST):
            print(f"\nMore than {MOST} tests could not stage their faults:", *self.unstaged, sep="\n  ")
            session.exitstatus = pytest.ExitCode.TESTS_FAILED
