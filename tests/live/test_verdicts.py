"""A test that was never staged can't pass for an open bug, or go unnoticed in a full run."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

HEAD = """
import pytest
from lateness import give_up
from open_bug import open_bug
from rig import eventually

def stage(works):
    assert works

def assert_right():
    assert False

@pytest.fixture
def broken():
    stage(False)

"""
OPEN = "@open_bug('it is wrong')\ndef test({}):\n    "


def passes(folder, test):
    (folder / "test_it.py").write_text(HEAD + test)
    settings = {"PYTHONPATH": str(Path(__file__).parent), "HARBORLINE_MOST_UNSTAGED": "1"}
    settings["PYTEST_ADDOPTS"] = ""  # It would empty this run's folders, if it were given the same.
    command = [sys.executable, "-m", "pytest", "-p", "conftest", "test_it.py"]
    done = subprocess.run(command, cwd=folder, env=os.environ | settings, capture_output=True, text=True)
    assert done.returncode in (0, 1), done.stdout + done.stderr
    return done.returncode == 0


@pytest.mark.parametrize("lines, is_the_bug", [
    (["stage(True)", "assert False"], True),
    (["assert False", "assert True", "print()"], True),
    (["assert_right()"], True),
    (["eventually(lambda: False, timeout=0)"], True),
    (["stage(False)", "assert False"], False),
    (["assert stage(False)"], False),
    (["assert False", "stage(True)", "assert False"], False),
    (["eventually(lambda: False, timeout=0)", "assert False"], False),
    (["eventually(lambda: stage(False))"], False),
], ids=str)
def test_only_a_verdict_may_fail_as_expected(tmp_path, lines, is_the_bug):
    assert passes(tmp_path, OPEN.format("") + "\n    ".join(lines)) == is_the_bug


def test_a_fixture_that_fails_is_not_the_open_bug(tmp_path):
    assert not passes(tmp_path, OPEN.format("broken") + "assert False")


@pytest.mark.parametrize("line, times, is_allowed", [
    ("give_up('late')", 1, True),
    ("give_up('late')", 2, False),
    ("pytest.skip('set HARBORLINE_SLOW')", 2, True),
    ("pytest.skip('no namespace')", 1, False),
])
def test_a_full_run_limits_its_skips(tmp_path, line, times, is_allowed):
    test = f"@pytest.mark.parametrize('turn', range({times}))\ndef test(turn):\n    {line}"
    assert passes(tmp_path, test) == is_allowed
