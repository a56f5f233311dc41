"""A node that `up` started comes back from a crash, and not from a kill."""

import contextlib
import os
import signal

import convoy
from rig import eventually
from trial import end, has_ended


def crash(cluster, node, number):
    """Returns once it serves again, or has ended."""
    log, pid = cluster.folder(node) / "log", cluster.pid(node)
    cluster.settle()
    starts = log.read_text().count("serving at")
    cluster.signal(node, number)
    eventually(lambda: has_ended(pid) or log.read_text().count("serving at") > starts)


def test_nodes_that_crash_start_again_and_remember_their_liars(trio):
    convoy.catch_liars(trio)
    pids = [trio.pid(node) for node in trio.names]
    for node, number in zip(trio.names, (signal.SIGABRT, signal.SIGSEGV, signal.SIGBUS)):
        crash(trio, node, number)
        assert not any(map(has_ended, pids))
        trio.settle()
        (trio.folder(node) / "log").write_text("")
    convoy.assert_liars_remembered(trio)
    end(trio, "n0")
    trio.run("down")
    assert all(map(has_ended, pids))


def test_a_node_that_keeps_crashing_stays_down(trio):
    pid, crashes = trio.pid("n0"), 0
    while not has_ended(pid):
        assert (crashes := crashes + 1) < 20
        crash(trio, "n0", signal.SIGABRT)
    assert crashes >= 5 and "stays down" in (trio.folder("n0") / "log").read_text()
    (trio.folder("n0") / "log").unlink()


def test_a_node_that_crashes_while_it_hands_over_stays_down(trio):
    trio.settle()
    log, pid = trio.folder("n0") / "log", trio.pid("n0")
    trio.signal("n0", signal.SIGTERM)
    eventually(lambda: "handing over" in log.read_text())
    with contextlib.suppress(ProcessLookupError):  # It goes on relaying for 300 ms.
        os.kill(pid, signal.SIGABRT)
    eventually(lambda: has_ended(pid) or "starts again" in log.read_text())
    assert "starts again" not in log.read_text()
