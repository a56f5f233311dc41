"""What the commands that make keys and folders have confirmed survives a power cut."""

import re
import subprocess

from rig import BASE_PORT, PROGRAM


def assert_synced(*arguments):
    """Each folder's parent after it is made, and each file that is written."""
    command = ["strace", "-f", "-y", "-z", "-e", "trace=mkdir,fsync,sendfile", PROGRAM, *map(str, arguments)]
    trace = subprocess.run(command, capture_output=True, text=True, timeout=60, check=True).stderr
    made = list(re.finditer(r'mkdir\("(.*)/[^/]+"', trace))
    assert made
    for call in [*made, *re.finditer(r"sendfile\(\d+<(.*?)>", trace)]:
        assert re.search(rf"fsync\(\d+<{re.escape(call[1])}>", trace[call.end():]), call[0]


def test_new_folders_and_copies_are_synced(tmp_path, city):
    pilot = ("--dir", tmp_path / "new" / "pilot")
    (tmp_path / "senders.csv").write_text("name,format,topic\ntram,sdsm,v2x/tram\n")
    assert_synced("init", *pilot, "--city", city, "--nodes", 3, "--base-port", BASE_PORT)
    assert_synced("nodes", "replace", "n2", *pilot, "--force")
    for command in (["enrol", "bus"], ["rekey", "bus"], ["operators", "add", "maria"], ["bind"],
                    ["gateways", "add", "depot", "--senders", tmp_path / "senders.csv"]):
        assert_synced(*command, *pilot, "--out", tmp_path / command[0] / "out")
