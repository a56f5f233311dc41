"""What has a deadline gets a processor before what has none.

Linux shares processors among sessions first, and only then among a session's processes. So each program that
stands for a machine has a session of its own, and so has each worker. Only root may go before others.
"""

import os
import subprocess
from contextlib import suppress
from pathlib import Path

import pytest

URGENT, ORDINARY = -15, 0


def set_for_session(leader: int, nice: int) -> None:
    """A process that leads no session shares one with others, which are left as they are."""
    with suppress(OSError):
        if os.getsid(leader) == leader:
            Path(f"/proc/{leader}/autogroup").write_text(str(nice))


def start_urgently(command: list, **options) -> subprocess.Popen:
    process = subprocess.Popen(command, start_new_session=True, **options)
    set_for_session(process.pid, URGENT)
    return process


def has_own_session() -> bool:
    return os.getsid(0) == os.getpid()


class Precedence:
    """A plug-in that makes a worker urgent during each test with a deadline, whose faults it times."""

    @pytest.hookimpl(tryfirst=True)
    def pytest_runtest_setup(self, item) -> None:
        has_deadline = not item.get_closest_marker("offline")
        if has_deadline and hasattr(item.config, "workerinput") and not has_own_session():
            os.setsid()
        set_for_session(os.getpid(), URGENT if has_deadline else ORDINARY)
