"""Shares out the machine's cores among tests that tie processes to them.

A tied process can't move to an idle core, so two busy ones on one core each run at half speed.
"""

import fcntl
import os
import time
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import cycle
from pathlib import Path
from tempfile import gettempdir

# Seven nodes, and one core to start them on.
SHARE = 8


@contextmanager
def reserved_cores() -> Iterator[list[int]]:
    """Waits for a share that no other test has. A smaller machine is one share."""
    cores = sorted(os.sched_getaffinity(0))
    for first in cycle(range(0, max(1, len(cores) - SHARE + 1), SHARE)):
        with open(Path(gettempdir()) / f"harborline-{os.getuid()}-core-{cores[first]}", "w") as lock:
            try:
                fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                time.sleep(0.1)
                continue
            yield cores[first:first + SHARE]
            return
