"""A `flags list` that waits for the nodes to start is as whole as one that finds them running."""

import json
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import convoy
import pytest
from rig import eventually, harborline
from test_directory_rows import copy_disks, put_back


def state_of(node, directory):
    status = json.loads(harborline("status", "--json", "--dir", directory, check=False).stdout)
    return next(entry["state"] for entry in status["nodes"] if entry["node"] == node)


@pytest.mark.parametrize("one_runs_without_rows", [False, True])
def test_it_has_the_flags_that_only_rows_tell_of(trio, tmp_path, one_runs_without_rows):
    maria = tmp_path / "maria"
    trio.run("operators add", "maria", "--role", "reviewer", "--out", maria)
    copies = copy_disks(trio, trio.names)
    convoy.catch_liars(trio)
    trio.run("flags list")
    put_back(trio, copies)
    assert trio.run("flags list").stdout.count("no record") == 2
    trio.run("down")
    if one_runs_without_rows:
        for file in (trio.folder(trio.names[0]) / "data").glob("rows.db*"):
            file.unlink()
        command = [trio.program, "node", "--dir", trio.dir, "--name", trio.names[0]]
        subprocess.Popen(command, stderr=subprocess.DEVNULL)
        eventually(lambda: state_of(trio.names[0], maria) != "silent")

    with ThreadPoolExecutor() as pool:
        listing = pool.submit(harborline, "flags", "list", "--json", "--timeout", 40, "--dir", maria)
        time.sleep(3)
        trio.run("up")
    listed = json.loads(listing.result().stdout)["flags"]
    assert {(flag["id"], flag["open"]) for flag in listed} == {("hider-1", True), ("inventor-1", True)}
