"""An order that was plainly refused is never carried out, though a paused node keeps all that it is sent."""

import itertools
import json
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import convoy
import liars
import pytest
from browser import console
from machines import Machines
from rig import Cluster, eventually
from test_after_operators import dossier
from test_open_vouched_forks import home_of
from test_refused_decisions import clear_in_console
from trial import paused

# A question goes first to one of three nodes that is drawn by lot, and a console answers one at a time.
CONSOLES, CLEARS_IN_EACH = 12, 3


def failure_of_a_clear(address, name="hider"):
    return json.loads(clear_in_console(address, f"{name}-1"))["outcomes"][0]["failure"]


@pytest.mark.parametrize("trigger", [False, True])
def test_a_clear_that_was_refused_is_not_carried_out_once_the_cause_has_passed(trio, tmp_path, trigger):
    liars.catch(trio, ["hider"])
    trio.run("flags confirm", "hider-1", "--reason", "on camera")
    trio.run("erase", "hider")
    with ExitStack() as stack, ThreadPoolExecutor(CONSOLES) as pool:
        consoles = [stack.enter_context(console(trio.dir)) for _ in range(CONSOLES)]
        list(pool.map(clear_in_console, consoles, ["nobody-1"] * CONSOLES))
        with paused(trio, *["n2"] * trigger):
            eventually(lambda: trio.run("flags list", check=False).returncode == 0)
            told = list(pool.map(failure_of_a_clear, consoles * CLEARS_IN_EACH))
            assert all("is erased" in one and "may or may not" not in one for one in told), told
            trio.run("rekey", "hider", "--out", tmp_path / "keys")
            assert dossier(trio, "hider")["flags"] == 1
        trio.settle()
        time.sleep(2)
        assert dossier(trio, "hider")["flags"] == 1


def clear_while_a_node_stalls_after_its_answer(cluster, asleep, stalls, name="hider"):
    """A clear reads the dossier, waits a while for the node that is asleep, and then gives its order."""
    with ExitStack() as stack, ThreadPoolExecutor(CONSOLES) as pool:
        consoles = [stack.enter_context(console(cluster.dir)) for _ in range(CONSOLES)]
        cluster.signal(asleep, signal.SIGSTOP)
        time.sleep(2)  # Others take over its regions.
        told = pool.map(failure_of_a_clear, consoles, [name] * CONSOLES)
        time.sleep(1.2)
        cluster.signal(stalls, signal.SIGSTOP)
        return list(told)


def test_nor_is_one_whose_node_stalls_between_the_question_and_the_order(tmp_path, city):
    with Cluster(tmp_path, city, nodes=5) as cluster:
        liars.catch(cluster, ["hider"])
        cluster.run("flags confirm", "hider-1", "--reason", "on camera")
        cluster.run("erase", "hider")
        told = clear_while_a_node_stalls_after_its_answer(cluster, "n3", "n4")
        cluster.run("rekey", "hider", "--out", tmp_path / "keys")
        for node in ("n3", "n4"):
            cluster.signal(node, signal.SIGCONT)
        cluster.settle()
        time.sleep(2)
        assert all("is erased" in one and "may or may not" not in one for one in told), told
        assert dossier(cluster, "hider")["flags"] == 1 and dossier(cluster, "hider")["down_weighted"]


def test_a_clear_after_a_power_cut_is_not_refused_and_its_stalled_copy_takes_no_later_flag(tmp_path):
    with Machines(tmp_path, convoy.write_city(tmp_path / "city.geojson", 12), nodes=9) as cluster:
        members = {one["region"]: set(one["replicas"]) for one in cluster.status()["regions"]}
        up, off = members["r0"], set(cluster.names) - members["r0"]
        name = next(f"bus{number}" for number in itertools.count() if home_of(f"bus{number}") == "r0")
        liars.catch(cluster, [name])
        cluster.run("flags confirm", f"{name}-1", "--reason", "on camera")
        cluster.stop(*cluster.names)
        cluster.start(*up)
        eventually(lambda: cluster.run("dossier", name, check=False).returncode == 0)
        assert not all(one["leader"] for one in cluster.status()["regions"])
        asleep, stalls = sorted(up)[:2]
        told = clear_while_a_node_stalls_after_its_answer(cluster, asleep, stalls, name)
        assert [one for one in told if one and "may or may not" not in one] == [] and None in told
        cluster.start(*off)
        liars.catch(cluster, [name])
        for node in (asleep, stalls):
            cluster.signal(node, signal.SIGCONT)
        cluster.settle()
        time.sleep(2)
        held = dossier(cluster, name)
        assert (held["open_flags"], held["down_weighted"]) == ([f"{name}-2"], True)
