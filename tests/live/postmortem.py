"""Ends a run that failed with a few lines on each failure: its assertion, the stalls and the elections."""

import re
import time
from contextlib import suppress
from datetime import datetime
from pathlib import Path

import pytest
import stalls

MOST_LINES, WIDTH = 8, 200
# Nodes are stopped one by one, so the logs end in elections that tell nothing.
STOPPING_S = 0.5
LINE = re.compile(r"^(\d{4}-\d\d-\d\dT[\d:.]+Z) (.*)", re.MULTILINE)


def longest_stalls(began: float) -> str:
    longest = sorted(((last - first, first - began) for first, last in stalls.logged(began)), reverse=True)
    listed = (f"{seconds:.2f} s at {at:.1f} s" for seconds, at in longest[:MOST_LINES])
    return f"{len(longest)} stalls: " + ", ".join(listed)


def last_elections(folder: Path, began: float) -> list[str]:
    lines = sorted(
        (datetime.fromisoformat(date).timestamp() - began, line)
        for log in folder.glob("**/log")
        if log.is_file()
        for date, line in LINE.findall(log.read_text(errors="replace"))
    )
    stopped = lines[-1][0] - STOPPING_S if lines else 0
    found = [(at, line) for at, line in lines if "stands for epoch" in line and at < stopped]
    listed = (f"{at:.1f} s: {line}" for at, line in found[-MOST_LINES:])
    return [f"{len(found)} elections, of which the last are:", *listed]


class Postmortem:
    """A plug-in. Its times count from the start of the test, or of the fixture's step that failed."""

    @pytest.hookimpl(hookwrapper=True)
    def pytest_runtest_makereport(self, item, call):
        report = (yield).get_result()
        if call.excinfo and not call.excinfo.errisinstance(pytest.skip.Exception):
            lines = call.excinfo.exconly().splitlines()[:MOST_LINES]
            lines += [f"at {Path(one.path).name}:{one.lineno + 1}" for one in call.excinfo.traceback[-1:]]
            lines.append(longest_stalls(time.monotonic() - (time.time() - call.start)))
            if folder := item.funcargs.get("tmp_path"):
                lines.append(f"kept in {folder}")
                with suppress(OSError):  # Nodes may still be changing it.
                    lines += last_elections(folder, call.start)
            report.postmortem = [line[:WIDTH] for line in lines]

    @pytest.hookimpl(hookwrapper=True, tryfirst=True)
    def pytest_terminal_summary(self, terminalreporter):
        yield
        for report in terminalreporter.getreports("failed") + terminalreporter.getreports("error"):
            terminalreporter.write_sep("-", report.nodeid)
            terminalreporter.write_line("\n".join(getattr(report, "postmortem", [])))
