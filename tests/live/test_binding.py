"""`gateways` and `bind`, on a running cluster."""

import csv
import io
import json
import shutil

import pytest


def add(cluster, name, rows, *options, check=True):
    senders = cluster.dir.parent / "senders.csv"
    senders.write_text("name,format,group,topic,address\n" + rows)
    options = (name, "--senders", senders, "--out", cluster.dir.parent / "keys", *options)
    return cluster.run("gateways add", *options, check=check)


def bind(cluster, rows, *options, header="vehicle,pseudonym,expires\n", check=True):
    options = ("--csv", "-", "--out", cluster.dir.parent / "keys", "--json", *options)
    done = cluster.run("bind", *options, stdin=header + rows, check=check)
    return done.stderr if done.returncode else json.loads(done.stdout)["changed"]


def acts(cluster, kind):
    rows = csv.DictReader(io.StringIO(cluster.run("audit").stdout))
    return [(row["subject"], row["detail"]) for row in rows if row["type"] == kind]


def groups(cluster):
    return {name: detail.split('"')[1] for name, detail in acts(cluster, "enrol")}


def test_a_fleet_is_one_group_until_an_audited_act_says_otherwise(trio, tmp_path):
    add(trio, "depot", "a,sdsm\nb,sdsm\n")
    add(trio, "city", "a,sdsm\nc,sdsm\n", "--independent")
    add(trio, "city", "a,sdsm\nd,sdsm\n")
    assert groups(trio) == {"a": "depot", "b": "depot", "c": "", "d": ""}
    assert acts(trio, "gateway_narrowed") == [("city", "c")]
    escape = trio.run("rekey", "a", "--group", "own", "--out", tmp_path, check=False)
    assert 'all vehicles of the gateway depot are of "depot"' in escape.stderr
    assert "another group" in add(trio, "city", "a,sdsm,own\n", check=False).stderr

    add(trio, "depot", "a,sdsm\nb,sdsm\n", "--independent")
    assert set(groups(trio).values()) == {""}
    assert acts(trio, "gateway_independent") == [("city", ""), ("depot", "")]
    trio.run("gateways revoke", "depot")
    listed = json.loads(trio.run("gateways list", "--json").stdout)["gateways"]
    assert [(one["name"], one["revoked"]) for one in listed] == [("city", False), ("depot", True)]


def test_a_list_that_could_bind_the_wrong_vehicle_is_refused(trio, tmp_path):
    for rows, cause in [
        ("a,sdsm,,in\nb,sdsm,,in\n", "share a topic"),
        ("a,sdsm,,in/#\n", ":2: the topic"),
        ("a,sdsm,,,depot.example\n", "not an IP address"),
        ("a,sdsm,one\nb,sdsm,two\n", "--independent"),
    ]:
        assert cause in add(trio, "depot", rows, check=False).stderr
    assert not groups(trio) and not (tmp_path / "keys").exists()


@pytest.fixture
def depot(trio):
    add(trio, "depot", "a,sdsm\nb,sdsm\n")
    return trio


def test_a_pseudonym_binds_once_even_after_it_expires(depot, tmp_path):
    size = (depot.dir / "cluster").stat().st_size
    many = "".join(f"a,{number:016x},2200-01-01\n" for number in range(1, 100_001))
    assert bind(depot, many + f"a,{0:016x},2020-01-01T00:00:00Z\n") == 100_001
    assert (depot.dir / "cluster").stat().st_size < size + 200
    handed = (tmp_path / "keys" / "depot.bindings").read_bytes()

    new = f"b,{'f' * 16},2200-01-01\n"
    for row, cause in [
        (f"b,{0:016x},2200-01-01", 'is bound to "a"'),
        (f"a,{'f' * 16},2200-01-01", 'is bound to "b"'),
        (f"c,{'e' * 16},2200-01-01", 'no vehicle named "c"'),
        ("a,1.23457E+15,2200-01-01", "not 16 hexadecimal digits"),
        (f"a,{'e' * 16},3/1/2200", "expires is"),
        (f"a,{1:016x},2199-01-01", "harborline withdraw"),
    ]:
        refusal = bind(depot, new + row, check=False)
        assert ":3: " in refusal and cause in refusal
    as_excel_saves = "\ufeffExpires;Vehicle;Note;Pseudonym\r\n"
    assert bind(depot, f"2200-01-01;a;;{10:016X}\r\n\r\n", header=as_excel_saves) == 0
    assert (tmp_path / "keys" / "depot.bindings").read_bytes() == handed
    assert acts(depot, "bind") == [("", "100001 pseudonyms of 1 vehicle")]


def test_an_old_ledger_binds_nothing_until_its_loss_is_on_the_record(depot, tmp_path):
    ledger = depot.dir / "pseudonyms.db"
    backup = shutil.copy(ledger, tmp_path)
    bind(depot, f"a,{1:016x},2200-01-01\n")
    shutil.copy(backup, ledger)
    assert "Restore the latest copy" in bind(depot, f"b,{1:016x},2200-01-01\n", check=False)
    assert bind(depot, f"b,{2:016x},2200-01-01\n", "--force") == 1
    assert len(acts(depot, "ledger_restored")) == 1
