"""The incident archive gives back what vehicles sent and were told, and says what it lacks."""

import json
import os
import re
import shutil
import signal
import sqlite3
import subprocess
import tempfile
import time
from contextlib import closing, contextmanager
from pathlib import Path
from types import SimpleNamespace

import convoy
from browser import console, open_page
from rig import PROGRAM, Cluster, eventually, harborline, read_log
from test_record import Recorder
from trial import end


@contextmanager
def archiving(cluster, path, *limits, program=PROGRAM):
    command = [program, "archive", "keep", path, "--dir", cluster.dir, *limits]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        try:
            assert process.stderr.readline() == "archiving\n"
            yield process
        finally:
            process.send_signal(signal.SIGINT)


def holes_in(path):
    return json.loads(harborline("archive", "holes", path, "--json").stdout)["holes"]


def test_an_export_is_what_was_recorded_and_replays_to_the_same_flags(trio, tmp_path):
    path, reports, city, log = (tmp_path / name for name in ("archive", "reports", "map", "log"))
    recorder = Recorder(trio, tmp_path / "recorded.jsonl")
    with archiving(trio, path) as keeper:
        convoy.catch_liars(trio)
    recorded = [report for report in recorder.stop() if report["vehicle"] != "loner"]
    assert keeper.returncode == 0
    live = read_log(tmp_path / "lies.log")["scene"]
    segment = next(one["segment"] for one in reversed(live) if any(each["flags"] for each in one["vehicles"]))

    files = ("--out", log, "--reports", reports, "--city", city)
    shown = harborline("archive", "show", path, "--segment", segment, *files, check=False)
    assert shown.returncode == ("A hole" in shown.stderr), shown.stderr
    exported = [json.loads(line) for line in reports.read_text().splitlines()]
    names = {(report["vehicle"], report["t"]): report for report in exported}
    assert len(recorded) > 300 and all(names[each["vehicle"], each["t"]] == each for each in recorded)
    assert path.stat().st_size < recorder.path.stat().st_size / 10 + 65536

    kept = {scene["frame"]: scene for scene in read_log(log)["scene"]}
    for scene in (one for one in live if one["segment"] == segment):
        assert kept[scene["frame"]]["vehicles"] == scene["vehicles"]
        assert [(one["id"], one["status"]) for one in kept[scene["frame"]]["objects"]] == [
            (one["id"], one["status"]) for one in scene["objects"]]

    harborline("replay", "--city", city, "--reports", reports, "--out", tmp_path / "again")
    assert {flag["vehicle"] for flag in read_log(tmp_path / "again")["flag"]} == {"hider", "inventor"}


def test_a_failover_and_a_crash_of_the_archive_are_holes(trio, tmp_path):
    path = tmp_path / "archive"
    with archiving(trio, path):
        drive = trio.drive(convoy.write_reports(tmp_path / "sent", (0, 6)), tmp_path / "log")
        drive.wait_until(2)
        trio.kill(trio.segment("road-0")["leader"])
        drive.process.communicate()
    with archiving(trio, path) as keeper:
        crashed = time.time()
        keeper.kill()
    with archiving(trio, path):
        pass
    holes = holes_in(path)
    assert "its leader changed" in {hole["cause"] for hole in holes}
    assert any(hole["from"] < crashed < hole["to"] and hole["region"] is None for hole in holes)
    assert harborline("archive", "show", path, "--segment", "road-0", check=False).returncode == 1


def test_a_silence_is_a_hole_only_until_the_same_leader_answers(tmp_path, city):
    path = tmp_path / "archive"
    with Cluster(tmp_path, city, nodes=1) as cluster:
        with archiving(cluster, path):
            cluster.signal("n0", signal.SIGSTOP)
            time.sleep(3)
            cluster.signal("n0", signal.SIGCONT)
            cluster.settle()
        assert holes_in(path) == []
        with archiving(cluster, path):
            cluster.kill("n0")
            eventually(lambda: any(hole["region"] for hole in holes_in(path)))
            cluster.run("up")
    assert "no node within reach served it" in {hole["cause"] for hole in holes_in(path)}


def test_a_handover_between_two_running_nodes_is_no_hole(tmp_path, city):
    path = tmp_path / "archive"
    with Cluster(tmp_path, city, nodes=4) as cluster, archiving(cluster, path):
        leader = cluster.segment("road-0")["leader"]
        drive = cluster.drive(convoy.write_reports(tmp_path / "sent", (0, 4)), tmp_path / "log")
        drive.wait_until(0.5)
        cluster.run("nodes drain", leader)
        drive.process.communicate()
        eventually(lambda: cluster.segment("road-0")["leader"] != leader)
    assert "its leader changed" not in {hole["cause"] for hole in holes_in(path)}


def test_the_consoles_slider_shows_traffic_that_has_gone(trio, tmp_path):
    path = tmp_path / "archive"
    with archiving(trio, path):
        convoy.catch_liars(trio)
    flagged = json.loads(trio.run("flags list", "--json").stdout)["flags"][0]["t"]
    with console(trio.dir, "--archive", path) as address, open_page(address) as page:
        page.find(".row a").click()
        page.shows("scene-note", "Live · 0 verified")
        move = "arguments[0].value = arguments[1]; arguments[0].dispatchEvent(new Event('input'))"
        page.browser.execute_script(move, page.find("#past [type=range]"), flagged)
        page.until(lambda _: re.match(r"Archive, .* [1-9]\d* verified", page.find("#scene-note").text))
        page.find("#past button").click()
        page.shows("scene-note", "Live · 0 verified")


def shows_as_whole(path, drive_began):
    period = ("--since", drive_began, "--until", drive_began + 2)
    return harborline("archive", "show", path, "--segment", "road-0", *period, check=False).returncode == 0


def test_what_a_leader_lost_while_the_archive_was_stalled_is_a_hole(trio, tmp_path):
    path = tmp_path / "archive"
    with archiving(trio, path) as keeper:
        keeper.send_signal(signal.SIGSTOP)
        drive = trio.drive(convoy.write_reports(tmp_path / "sent", (0, 3)), tmp_path / "log")
        began = time.time()
        drive.finish()
        end(trio, trio.segment("road-0")["leader"])
        trio.run("up")
        keeper.send_signal(signal.SIGCONT)
    assert keeper.returncode == 0 and not shows_as_whole(path, began)


def test_an_archive_whose_operator_loses_the_role_stops_and_says_why(trio, tmp_path):
    trio.run("operators add", "maria", "--role", "reviewer", "--out", tmp_path / "maria")
    with archiving(SimpleNamespace(dir=tmp_path / "maria"), tmp_path / "archive") as keeper:
        trio.run("operators role", "maria", "viewer")
        assert keeper.wait(20) == 2 and "takes the role of reviewer" in keeper.stderr.read()


def test_a_second_keeper_of_one_file_is_refused(trio, tmp_path):
    with archiving(trio, tmp_path / "archive"):
        second = trio.run("archive keep", tmp_path / "archive", check=False, timeout=20)
    assert second.returncode == 2 and "another process" in second.stderr


def test_a_road_that_was_renamed_within_the_time_asked_for_is_not_shown_as_empty(trio, city, tmp_path):
    path, renamed = tmp_path / "archive", tmp_path / "renamed.geojson"
    renamed.write_text(city.read_text().replace("road-0", "quay"))
    with archiving(trio, path):
        pass
    trio.run("publish", "--city", renamed)
    with archiving(trio, path):
        pass
    lon, lat = json.loads(city.read_text())["features"][0]["geometry"]["coordinates"][0]
    show = ("archive", "show", path, "--at", f"{lat},{lon}")
    refused = harborline(*show, check=False)
    assert refused.returncode == 2
    changed = re.search(r"--until ([\d.]+)", refused.stderr)[1]
    for side in ("--until", "--since"):
        assert harborline(*show, side, changed, check=False).returncode < 2


def test_a_finished_archive_needs_no_side_file_and_a_stalled_reader_holds_no_lock(trio, tmp_path):
    path = tmp_path / "archive"
    with archiving(trio, path):
        convoy.catch_liars(trio)
    command = [PROGRAM, "archive", "show", path, "--segment", "road-0", "--reports", "-"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as reader:
        assert reader.stdout.readline() and reader.poll() is None
        assert list(tmp_path.glob("archive?*")) == []
        with closing(sqlite3.connect(path)) as writer:
            writer.execute("BEGIN EXCLUSIVE")


def test_an_unfinished_archive_is_read_where_nothing_can_be_written(trio, tmp_path):
    def kept_in_a_vault(*suffixes):
        with tempfile.TemporaryDirectory(suffix=" 100%?#") as folder:
            program = shutil.copy(PROGRAM, folder)
            for suffix in suffixes:
                Path(shutil.copy(f"{path}{suffix}", folder)).chmod(0o444)
            Path(folder).chmod(0o555)
            said = subprocess.check_output([program, "archive", "holes", f"{folder}/archive", "--json"],
                                           user="nobody" if os.geteuid() == 0 else None)
        return json.loads(said)["kept"]

    path = tmp_path / "archive"
    trio.settle()
    with archiving(trio, path) as keeper:
        eventually(lambda: '"from"' in harborline("archive", "holes", path, "--json", check=False).stdout)
        keeper.kill()
    with_its_log = kept_in_a_vault("", "-wal")
    kept = json.loads(harborline("archive", "holes", path, "--json").stdout)["kept"]  # It takes the log in.
    assert kept and with_its_log == kept_in_a_vault("") == kept
