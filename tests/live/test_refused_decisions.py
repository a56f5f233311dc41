"""A decision is authorised where it is committed, and none escapes the audit."""

import json
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import convoy
import pytest
from browser import console
from liars import states
from rig import DIRECT, PROGRAM, Cluster, eventually, harborline
from trial import paused


def clear_in_console(address, flag):
    page, secret = address.split("#")
    order = {"decision": "cleared", "flags": [flag], "reason": "a favour", "seen": {flag: "confirmed"}}
    headers = {"Authorization": f"Bearer {secret}"}
    request = urllib.request.Request(f"{page}api/decide", json.dumps(order).encode(), headers)
    try:
        return DIRECT.open(request, timeout=60).read().decode()
    except urllib.error.HTTPError as error:
        return error.read().decode()


@pytest.mark.parametrize("name", ["harborline", "harborline-lax"])
def test_a_node_that_slept_through_a_change_of_role_passes_on_no_viewers_clear(tmp_path, city, name):
    """The lax console leaves it to the nodes to refuse her."""
    program = PROGRAM.with_name(name)
    with Cluster(tmp_path, city, nodes=3) as cluster:
        convoy.catch_liars(cluster)
        cluster.run("operators add", "maria", "--role", "reviewer", "--out", tmp_path / "maria")
        with console(tmp_path / "maria", program=program) as address:
            assert "no such flag" in clear_in_console(address, "nobody-1")
            with paused(cluster, "n2"), ThreadPoolExecutor(4) as pool:
                eventually(lambda: cluster.run("flags list", check=False).returncode == 0)
                cluster.run("operators role", "maria", "viewer")
                # Each goes first to a node that is drawn by lot.
                told = list(pool.map(lambda _: clear_in_console(address, "hider-1"), range(12)))
                assert any("takes the role of reviewer" in each for each in told)
            cluster.settle()
            assert json.loads(cluster.run("dossier", "hider", "--json").stdout)["flags"] == 1
        assert "cleared" not in states(cluster).values()
        order = ("flags", "hold", "hider-1", "--reason", "a favour", "--dir", tmp_path / "maria")
        assert "takes the role of reviewer" in harborline(*order, program=program, check=False).stderr


def test_an_erased_vehicles_flag_is_cleared_only_once_the_audit_can_show_that(trio, tmp_path):
    convoy.catch_liars(trio)
    trio.run("erase", "hider")
    refused = trio.run("flags clear", "hider-1", "--reason", "a favour", check=False)
    assert refused.returncode == 2 and "erased" in refused.stderr
    assert json.loads(trio.run("dossier", "hider", "--json").stdout)["flags"] == 1

    trio.run("rekey", "hider", "--out", tmp_path / "keys")
    trio.run("flags clear", "hider-1", "--reason", "a new sensor")
    assert "a new sensor" in trio.run("audit").stdout
