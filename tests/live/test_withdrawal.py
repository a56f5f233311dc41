"""A withdrawn pseudonym stays out, and so does an erased name."""

import csv
import time

import pytest
import stalls
import test_later_acts
from client_kit import enrol
from releases import released
from rig import PROGRAM, eventually, harborline
from standard_fleet import bind, town, weights_in
from test_after_a_restore import operators_copy
from test_backup import back_up
from test_erasure import files_that_name
from test_open_operators_tools import restore_afresh

SMALL = ("--set", "liars=[]", "--set", "traffic.connected=8", "--duration", 3)


def withdraw(cluster, rows, folder, **ends):
    """The rows are of the list that bound them, with its expiries."""
    lines = [[*rows[0], *ends]] + [[*row.values(), *ends.values()] for row in rows]
    text = "".join(",".join(line) + "\n" for line in lines)
    return cluster.run("withdraw", "--csv", "-", "--out", folder, stdin=text).stdout


def rows_by_vehicle(folder):
    rows = {}
    for row in csv.DictReader((folder / "kit" / "pseudonyms.csv").read_text().splitlines()):
        rows.setdefault(row["vehicle"], []).append(row)
    return rows


def weighed(send):
    time.sleep(1)  # Scenes go on naming a thinned sender for a second.
    return test_later_acts.weighed(send)


@pytest.mark.parametrize("trigger", [False, True])
def test_binding_the_fleets_list_again_revives_no_withdrawn_pseudonym(tmp_path, trigger):
    with town(tmp_path, *SMALL) as (cluster, send):
        bind(cluster)
        whole_list = tmp_path / "kit" / "pseudonyms.csv"
        rows = list(csv.DictReader(whole_list.read_text().splitlines()))
        stolen = rows[0]["vehicle"]
        lines = "".join(f"{stolen},{row['pseudonym']},2020-01-01\n"
                        for row in rows if row["vehicle"] == stolen)
        cluster.run("bind", "--csv", "-", "--out", tmp_path, stdin="vehicle,pseudonym,expires\n" + lines)
        if trigger:
            cluster.run("bind", "--csv", whole_list, "--out", tmp_path, check=False)
        time.sleep(1)  # The gateway looks at its files four times a second.
        vehicles = set(weights_in(send("udp")))
    if not vehicles:
        pytest.fail("no vehicle had weight")
    assert stolen not in vehicles


def test_nodes_stop_just_the_withdrawn_pseudonyms_at_their_end_though_the_ledger_lost_them(tmp_path):
    with town(tmp_path, *SMALL) as (cluster, send):
        before, _ = back_up(cluster)
        bind(cluster)
        restore_afresh(cluster, before)
        signing, rows = weighed(send), rows_by_vehicle(tmp_path)
        stolen, sold, leased, careless = sorted(signing & set(rows))[:4]
        undeployed = tmp_path / "elsewhere"
        assert f"Withdrew {len(rows[stolen])} of" in withdraw(cluster, rows[stolen], undeployed)
        withdraw(cluster, rows[sold], undeployed, ends=time.strftime("%FT%TZ", time.gmtime(time.time() + 2)))
        withdraw(cluster, rows[leased], undeployed, ends=time.strftime("%F", time.gmtime(time.time() + 2e5)))
        withdraw(cluster, [rows[careless][0] | {"pseudonym": "00000000000000a1"}], undeployed)
        assert weighed(send) == signing - {stolen, sold}
        assert cluster.run("audit").stdout.count("withdraw") == 4


def test_a_withdrawal_holds_at_each_step_of_an_upgrade_and_on_the_way_back(tmp_path):
    old = released()
    with town(tmp_path, *SMALL, program=old) as (cluster, send):
        bind(cluster)
        signing, rows = weighed(send), rows_by_vehicle(tmp_path)
        first, second, third = sorted(signing & set(rows))[:3]
        whole_list = ("bind", "--csv", tmp_path / "kit" / "pseudonyms.csv", "--out", tmp_path)
        cluster.program = PROGRAM
        withdraw(cluster, rows[first], tmp_path / "elsewhere")
        assert weighed(send) == signing - {first}, "the old nodes take the new command's word"

        cluster.program = old
        cluster.run(*whole_list)
        past = "".join(f"{second},{row['pseudonym']},2020-01-01\n" for row in rows[second])
        cluster.run("bind", "--csv", "-", "--out", tmp_path, stdin="vehicle,pseudonym,expires\n" + past)
        cluster.program = PROGRAM
        cluster.run("nodes restart")
        cluster.run(*whole_list)
        cluster.run("upgrade")
        assert weighed(send) == signing - {first, second}, "the old gateway goes on"

        withdraw(cluster, rows[third], tmp_path / "elsewhere")
        assert weighed(send) == signing - {first, second, third}


@pytest.mark.parametrize("trigger", [False, True])
def test_a_late_erasure_takes_the_name_with_no_publication(trio, tmp_path, trigger):
    enrol(trio, tmp_path, "the-mayors-car")
    backup, _ = back_up(trio)
    trio.run("erase", "the-mayors-car")
    maria = operators_copy(trio)
    restore_afresh(trio, backup, *([] if trigger else ["--cluster", maria / "cluster"]))
    harborline("status", "--dir", maria, "--wait", 30)
    eventually(lambda: harborline("status", "--dir", maria) and "mayors" not in trio.run("audit").stdout)
    stalls.sleep(2)
    assert files_that_name("the-mayors-car", trio.dir) == []
    trio.run("down")
    trio.run("up")
