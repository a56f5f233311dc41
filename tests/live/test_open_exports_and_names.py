"""Open bugs in which an export lacks a flag, a file is written over, or an erased name comes back."""

import json
import shutil
import signal
import subprocess

import convoy
from open_bug import require, with_control
from rig import PROGRAM, eventually, harborline
from test_archive import archiving
from test_backup import flags_of
from test_open_operators_acts import with_clock
from trial import end


@with_control("OC14: the audit has rows only for flags that have a record")
def test_the_audit_has_every_flag_that_is_in_force(trio, tmp_path, trigger):
    convoy.catch_liars(trio)
    trio.run(*(["erase"] if trigger else ["revoke", "--vehicle"]), "hider")
    trio.run("rekey", "hider", "--out", tmp_path)
    require(flags_of(trio)["hider-1"]["open"], "the flag is not listed")
    assert "hider-1" in trio.run("audit").stdout


@with_control("OC7: the age of what is kept goes by the keeper's clock alone")
def test_one_start_with_a_wrong_date_empties_no_archive(trio, tmp_path, trigger):
    def kept():
        said = harborline("archive", "holes", path, "--json", check=False).stdout
        return said and json.loads(said)["kept"]

    path, clock = tmp_path / "archive", with_clock(tmp_path, 30 * 86400 if trigger else 0)
    with archiving(trio, path):
        convoy.drive_honestly(trio).finish()
    began = eventually(kept)["from"]
    with subprocess.Popen([PROGRAM, "archive", "keep", path, "--dir", trio.dir], env=clock,
                          stderr=subprocess.PIPE) as keeper:
        keeper.stderr.readline()
        keeper.send_signal(signal.SIGINT)
    assert kept()["from"] == began


@with_control("OC15: only a silent region makes an export incomplete")
def test_an_audit_under_the_alarm_leaves_the_export_that_it_says_to_compare_with(trio, tmp_path, trigger):
    export = ("audit", "--out", tmp_path / "audit.csv", "--evidence", tmp_path / "evidence")
    convoy.catch_liars(trio)
    trio.run(*export)
    end(trio, *trio.names)
    for node in trio.names:
        shutil.rmtree(trio.folder(node) / "data")
    trio.run("up", "--timeout", 3, check=False)
    if trigger:
        trio.run("vouch", "--all-stuck", "--reason", "the disks are lost")
        require("Compare with your last audit export" in trio.run("status", check=False).stdout, "no alarm")
    trio.run(*export, check=False)
    assert all("hider-1" in (tmp_path / name).read_text() for name in ("audit.csv", "evidence"))
