"""An operator's program sends an order to one node after another, and reports only the last one's answer."""

import json
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import liars
from browser import console
from open_bug import require, with_control
from rig import eventually
from test_after_operators import dossier
from test_refused_decisions import clear_in_console
from trial import paused

# An order goes first to one of three nodes that is drawn by lot, and a console answers one at a time.
CONSOLES, CLEARS_IN_EACH = 12, 3


def failure_of_a_clear(address):
    return json.loads(clear_in_console(address, "hider-1"))["outcomes"][0]["failure"]


@with_control("RH1: a node that was paused passes on its copy of an order that has been refused")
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
            require(all("is erased" in one for one in told), f"not all were plainly refused: {told}")
            trio.run("rekey", "hider", "--out", tmp_path / "keys")
            require(dossier(trio, "hider")["flags"] == 1, "it was cleared at once")
        trio.settle()
        time.sleep(2)
        assert dossier(trio, "hider")["flags"] == 1
