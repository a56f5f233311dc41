"""Restarts that end in a known state, so that no test turns on an election or the epoch that it reaches."""

import time
from contextlib import ExitStack, contextmanager

import pytest
import stalls
from precedence import start_urgently
from rig import PROGRAM, eventually

# More epochs than one start can use up in elections, alarms and handovers.
HEADROOM = 10
MOST_STARTS = 5 * HEADROOM

# Old disks go on without a member that has later commits. When it returns, either may have the higher epoch.
whichever_is_ahead = pytest.mark.parametrize("ahead", ["unforced", "member", "old-disks"])


def restart(cluster):
    """Starts what is not running. No change of leader is still to come."""
    cluster.run("up")
    cluster.settle()
    cluster.await_preferred_leaders()


def up_within(cluster, seconds):
    """Gives the nodes so long of a machine that runs. Some may stay away."""
    began = time.monotonic()
    cluster.run("up", "--timeout", seconds, check=False)
    time.sleep(stalls.lost_since(began))


def epochs(cluster):
    """Each region's, once all are led."""

    def ask():
        regions = cluster.status()["regions"]
        return all(one["leader"] for one in regions) and [one["epoch"] for one in regions]

    return eventually(ask)


def outrun_old_disks(cluster):
    """Takes every region to an epoch that no copy of today's disks reaches in one start."""
    beyond = max(epochs(cluster)) + HEADROOM
    for _ in range(MOST_STARTS):
        if min(epochs(cluster)) > beyond:
            return restart(cluster)
        cluster.run("down")
        cluster.run("up")
    pytest.fail("restarts don't raise the epochs")


@contextmanager
def started(cluster, nodes):
    with ExitStack() as running:
        for node in nodes:
            command = [PROGRAM, "node", "--dir", cluster.dir, "--name", node]
            running.callback(running.enter_context(start_urgently(command)).kill)
        eventually(lambda: all(cluster.node(node)["state"] != "silent" for node in nodes))
        yield


@contextmanager
def led_by_old_disks(cluster, nodes, ahead, members_epochs):
    """Only these run, and they lead every region. `ahead` is as in `whichever_is_ahead`."""
    for _ in range(MOST_STARTS):
        with started(cluster, nodes):
            reached = epochs(cluster)
            assert ahead != "member" or max(reached) < min(members_epochs)
            if ahead != "old-disks" or min(reached) > max(members_epochs):
                yield
                return
    pytest.fail("restarts don't raise the epochs")
