"""A command whose output can't be written says so."""

import subprocess

import convoy
from rig import PROGRAM, harborline


def assert_fails_on_a_full_disk(*arguments):
    with open("/dev/full", "w") as full:
        done = subprocess.run([PROGRAM, *arguments], stdout=full, stderr=subprocess.PIPE, text=True)
    assert done.returncode == 2 and "No space left" in done.stderr


def test_status(trio):
    assert_fails_on_a_full_disk("status", "--dir", trio.dir)
    assert_fails_on_a_full_disk("status", "--dir", trio.dir, "--json")


def test_check(tmp_path, city):
    reports, log = convoy.write_reports(tmp_path / "day.jsonl", (0, 1)), tmp_path / "log.jsonl"
    harborline("replay", "--city", city, "--reports", reports, "--out", log)
    assert_fails_on_a_full_disk("check", "--city", city, "--log", log)
