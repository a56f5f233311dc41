"""An order that was plainly refused is never carried out, though a paused node keeps all that it is sent."""

import json
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import liars
import pytest
from browser import console
from rig import eventually
from test_after_operators import dossier
from test_refused_decisions import clear_in_console
from trial import paused

# A question goes first to one of three nodes that is drawn by lot, and a console answers one at a time.
CONSOLES, CLEARS_IN_EACH = 12, 3


def failure_of_a_clear(address):
    return json.loads(clear_in_console(address, "hider-1"))["outcomes"][0]["failure"]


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
