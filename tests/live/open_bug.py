"""Marks for tests that show a known issue.

Only a test's verdict may fail as expected. That is its last assertion, with those that directly precede it,
or the call that ends it, if that is `eventually` or it has no assertion. A helper named `assert_...` is an
assertion too. Anything else that fails, such as a cluster that never starts, fails the test.
"""

import ast
import inspect
import traceback
from itertools import dropwhile, takewhile

import pytest


def open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def with_control(reason):
    """Runs a test twice. With `trigger` false it must pass, and with it true it shows the bug."""
    cases = [pytest.param(False, id="control"), pytest.param(True, id="trigger", marks=open_bug(reason))]
    return pytest.mark.parametrize("trigger", cases)


def require(holds, what):
    """Demands what must hold even while the bug is open, such as today's figure."""
    if not holds:
        pytest.fail(f"worse than the known issue: {what}")


def _callee(statement):
    is_call = isinstance(statement, ast.Expr) and isinstance(statement.value, ast.Call)
    return ast.unparse(statement.value.func) if is_call else ""


def _asserts(statement):
    return isinstance(statement, ast.Assert) or "assert_" in _callee(statement)


def _verdict(tree):
    cleanups = [last for one in ast.walk(tree) if isinstance(one, ast.Try) for last in one.finalbody]
    nodes = set(ast.walk(tree)).difference(*map(ast.walk, cleanups))
    backwards = sorted((one for one in nodes if isinstance(one, ast.stmt)), key=lambda one: -one.lineno)
    if _callee(backwards[0]) == "eventually" or not any(map(_asserts, backwards)):
        return backwards[:1]
    return list(takewhile(_asserts, dropwhile(lambda one: not _asserts(one), backwards)))


def _is_verdict(test, trace):
    lines, first = inspect.getsourcelines(test)
    verdict, helpers = _verdict(ast.parse("".join(lines))), set()
    for frame in reversed(traceback.extract_tb(trace)):
        line = frame.lineno - first + 1
        if frame.filename == test.__code__.co_filename and 1 <= line <= len(lines):
            return any(one.lineno <= line <= one.end_lineno and helpers <= {_callee(one)} for one in verdict)
        if "assert_" not in frame.name:
            helpers.add(frame.name)
    return False


class OnlyVerdicts:
    """A plug-in that fails a test whose expected failure came from its staging."""

    @pytest.hookimpl(hookwrapper=True, tryfirst=True)
    def pytest_runtest_makereport(self, item, call):
        report = (yield).get_result()
        if call.excinfo and hasattr(report, "wasxfail") and not _is_verdict(item.function, call.excinfo.tb):
            report.sections.append(("not the open bug", f"It failed before its verdict: {report.wasxfail}"))
            report.outcome = "failed"
            del report.wasxfail
