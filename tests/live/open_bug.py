"""Marks for tests that show a bug of docs/known-issues.md."""

import pytest


def open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def with_control(reason):
    """Runs a test twice. With `trigger` false it must pass, and with it true it shows the bug."""
    cases = [pytest.param(False, id="control"), pytest.param(True, id="trigger", marks=open_bug(reason))]
    return pytest.mark.parametrize("trigger", cases)
