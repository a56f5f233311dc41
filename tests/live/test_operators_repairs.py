"""Hard cases of the archive's clock, erasures, the ledger and `nodes replace`."""

import json
import subprocess
import time

import convoy
import pytest
from open_bug import require
from releases import released, start_upgraded
from rig import PROGRAM, Cluster, eventually, harborline
from test_after_operators import dossier
from test_archive import archiving
from test_backup import back_up, flags_of
from test_binding import add, bind
from test_exports_and_samples import with_clock
from test_open_operators_tools import restore_afresh
from trial import end

MONTH_S = 30 * 86400
THREE_WATCHES_S = 17
PARKED_AFTER_S = 14


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_one_node_with_a_wrong_date_empties_no_archive(trio, tmp_path, trigger):
    def kept_from():
        said = harborline("archive", "holes", path, "--json", check=False).stdout
        return said and json.loads(said)["kept"]["from"]

    path, clock = tmp_path / "archive", with_clock(tmp_path, MONTH_S if trigger else 0)
    with archiving(trio, path):
        convoy.drive_honestly(trio).finish()
    began = eventually(kept_from)
    with archiving(trio, path):
        end(trio, *trio.names)
        with subprocess.Popen([PROGRAM, "node", "--dir", trio.dir, "--name", "n0"], env=clock) as first_up:
            time.sleep(THREE_WATCHES_S)
            first_up.kill()
        trio.run("up")
    assert kept_from() == began


@pytest.fixture
def upgraded(tmp_path, city):
    """Three nodes that can still go back to the last release."""
    with Cluster(tmp_path, city, nodes=3, program=released()) as cluster:
        cluster.run("down")
        start_upgraded(cluster)
        yield cluster


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_an_erasure_in_a_mixed_cluster_opens_no_cleared_flag(upgraded, tmp_path, trigger):
    def leaders():
        return {one["region"]: one["leader"] for one in trio.status()["regions"]}

    old, trio = released(), upgraded
    convoy.catch_liars(trio)
    time.sleep(PARKED_AFTER_S)
    trio.settle()
    before = leaders()
    at_home = before[dossier(trio, "inventor")["holder"]]
    require(at_home != before[flags_of(trio)["inventor-1"]["region"]], "one node leads both regions")
    trio.run("flags clear", "inventor-1", "--reason", "a false flag")
    end(trio, at_home)
    harborline("up", "--dir", trio.dir, program=old if trigger else PROGRAM)
    trio.settle()
    eventually(lambda: leaders() == before)
    trio.run("erase", "inventor")
    trio.run("rekey", "inventor", "--out", tmp_path)
    require(dossier(trio, "inventor")["open_flags"] == [], "the dossier has the flag again")
    assert [name for name, flag in flags_of(trio).items() if flag["open"]] == ["hider-1"]


@pytest.mark.parametrize("trigger", [False, True])
def test_a_restore_withdraws_no_pseudonym_that_was_extended(tmp_path, city, trigger):
    old = released()
    extended = "a,0000000000000001,2200-01-01\n"
    with Cluster(tmp_path, city, nodes=3, program=old if trigger else PROGRAM) as cluster:
        add(cluster, "depot", "a,sdsm\n")
        first_expiry = time.time() + 10
        soon = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(first_expiry))
        bind(cluster, f"a,0000000000000001,{soon}\na,0000000000000002,2200-01-01\n")
        bind(cluster, "a,0000000000000002,2020-01-01\n")
        backup, _ = back_up(cluster)
        bind(cluster, extended)
        cluster.run("down")
        time.sleep(max(0, first_expiry - time.time()))
        cluster.program = PROGRAM
        cluster.run("restore", "--from", backup)
        cluster.run("up")
        rows = "vehicle,pseudonym,expires\n" + extended
        said = cluster.run("bind", "--csv", "-", "--out", tmp_path, stdin=rows).stdout
    assert "withdrawn" not in said


@pytest.mark.parametrize("trigger", [False, True])
def test_expired_rows_do_not_swell_the_cluster_file(trio, trigger):
    add(trio, "depot", "a,sdsm\n")
    if trigger:
        restore_afresh(trio, back_up(trio)[0])
    before = (trio.dir / "cluster").stat().st_size
    rows = "".join(f"a,{number:016x},2020-01-01\n" for number in range(1, 20_001))
    rows += f"a,{0:016x},2200-01-01\n"
    assert "--skip-expired" in bind(trio, rows, check=False)
    assert bind(trio, rows, "--skip-expired") == 1
    assert (trio.dir / "cluster").stat().st_size < before + 20_000


@pytest.mark.parametrize("trigger", [True, False])
def test_a_running_node_is_replaced_while_a_fourth_is_down(trio, trigger):
    trio.run("nodes add", "n3")
    if not trigger:
        trio.run("up")
        trio.settle()
    assert trio.run("nodes replace", "n1", check=False).returncode == 0
