"""The operator's commands and console, against a live cluster that has caught two liars.

The tests share the cluster, and run in this order: they clear its flags, and then stop its nodes.
"""

import csv
import io
import json
import signal
import urllib.error
import urllib.request

import convoy
import pytest
from browser import console, open_page
from rig import DIRECT, Cluster, harborline
from selenium.webdriver.common.by import By

# The convoy's inventor goes by this name here.
MARKUP = "<img src=x onerror=alert(1)>"


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    return tmp_path_factory.mktemp("operators")


def play(cluster, folder, span):
    reports = convoy.write_reports(folder / "reports.jsonl", span)
    reports.write_text(reports.read_text().replace('"inventor"', json.dumps(MARKUP)))
    return cluster.drive(reports, folder / "log.jsonl")


@pytest.fixture(scope="module")
def cluster(folder):
    with Cluster(folder, convoy.write_city(folder / "city.geojson"), 3) as running:
        play(running, folder, (0, 9)).finish()
        yield running


@pytest.fixture(scope="module")
def address(cluster):
    with console(cluster.dir) as printed:
        yield printed


@pytest.fixture
def page(address):
    with open_page(address) as opened:
        yield opened


def answer(cluster, *arguments):
    return json.loads(cluster.run(*arguments, "--json").stdout)


def latest_flag(cluster, vehicle):
    return answer(cluster, "flags list", "--vehicle", vehicle)["flags"][0]


def test_a_flag_shows_what_was_claimed_and_what_witnesses_saw(cluster):
    flag = answer(cluster, "flags show", latest_flag(cluster, "hider")["id"])
    first, last = flag["evidence"][0], flag["evidence"][-1]
    assert (flag["kind"], last["claimed"], last["reference"]["class"]) == ("hidden", None, "truck")
    assert sum(witness["saw"] for witness in last["witnesses"]) >= 2
    assert (round(last["heading"]), last["range"], last["fov"]) == (90, 80, 360)
    assert last["sum"] > first["sum"] and last["trust"] < 0.5
    assert "truck" in cluster.run("flags show", flag["id"]).stdout


def test_clearing_needs_a_reason_and_the_latest_flag_and_goes_on_the_record(cluster):
    flag = latest_flag(cluster, "hider")["id"]
    assert "reason" in cluster.run("flags clear", flag, "--reason", " ", check=False).stderr
    assert "latest" in cluster.run("flags clear", "hider-99", "--reason", "guess", check=False).stderr
    assert answer(cluster, "dossier", "hider")["down_weighted"]

    for _ in range(2):
        assert answer(cluster, "flags clear", flag, "--reason", "Mud, on the lidar")["flags"] == 0
    assert not answer(cluster, "dossier", "hider")["down_weighted"]
    assert {entry["vehicle"] for entry in answer(cluster, "flags list", "--open")["flags"]} == {MARKUP}
    rows = csv.DictReader(io.StringIO(cluster.run("audit").stdout))
    [act] = [row for row in rows if row["type"] == "clearance"]
    assert (act["id"], act["reason"]) == (flag, "Mud, on the lidar") and act["by"]


def test_asking_about_a_stranger_says_so(cluster):
    assert "no vehicle named 'nobody'" in cluster.run("dossier", "nobody", check=False).stderr
    assert "no flag 'nobody-1'" in cluster.run("flags show", "nobody-1", check=False).stderr


@pytest.mark.parametrize("path", "city overview scenes flags evidence dossier audit vehicles decide".split())
@pytest.mark.parametrize("headers", [{}, {"Authorization": "Bearer " + "0" * 48}])
def test_the_console_gives_nothing_without_its_secret(address, path, headers):
    assert address.startswith("http://127.0.0.1:")
    body = b"why" if path == "decide" else None
    request = urllib.request.Request(f"{address.split('#')[0]}api/{path}", body, headers)
    with pytest.raises(urllib.error.HTTPError, match="401"):
        DIRECT.open(request)


def test_a_second_console_cannot_share_the_port(cluster, address):
    port = address.split(":")[2].split("/")[0]
    assert "can't listen" in cluster.run("console", "--port", port, check=False).stderr


def test_the_browser_shows_the_live_scene_of_a_region(cluster, folder, page):
    page.shows("figures", "6\nof 6")
    drive = play(cluster, folder, (10, 55))  # It outlasts the page's patience, and is stopped sooner.
    page.click("Regions")
    page.click("r1")
    page.shows("panel", "Region r1")
    verified = (By.CSS_SELECTOR, "#scene-note .good")
    page.until(lambda browser: int(browser.find_element(*verified).text.split()[0]) > 5)
    drive.wait_until(12)
    drive.process.terminate()
    said = drive.process.communicate()[1]
    assert drive.process.returncode in (0, -signal.SIGTERM), said


def test_the_browser_opens_evidence_and_clears_a_flag_and_text_stays_text(cluster, page):
    page.click("Phantom pedestrian")
    for text in (MARKUP, "Pedestrian, 0.6", "Nothing there", "Cumulative sum", "Pair score"):
        page.shows("panel", text)
    assert not page.browser.find_element(By.CSS_SELECTOR, "[name=cleared]").is_enabled()

    page.browser.find_element(By.TAG_NAME, "textarea").send_keys("<b>a reflection</b> & all")
    page.click("Clear")
    page.shows("panel", "CLEARED BY")
    page.shows("panel", "<b>a reflection</b> & all")
    assert page.browser.find_elements(By.CSS_SELECTOR, "main img, .receipt b") == []
    assert latest_flag(cluster, MARKUP)["cleared"]["reason"] == "<b>a reflection</b> & all"


def test_with_a_node_paused_the_answers_are_whole_and_the_browser_says_so(cluster, page):
    before = answer(cluster, "flags list")
    leader = cluster.segment("road-0")["leader"]
    cluster.signal(leader, signal.SIGSTOP)
    try:
        assert answer(cluster, "flags list", "--timeout", 30) == before
        assert answer(cluster, "flags show", before["flags"][0]["id"], "--timeout", 30)["evidence"]
        page.shows("troubles", f"No answer from\n{leader}")
        page.click(leader)
        page.shows("panel", "No answer")
        page.click("Regions")
        page.shows("panel", "Replica missing")
    finally:
        cluster.signal(leader, signal.SIGCONT)
    page.until(lambda browser: not browser.find_element(By.ID, "troubles").is_displayed())


def test_with_every_node_gone_the_silent_regions_are_named(cluster, page):
    page.click("All")
    page.shows("panel", "Hidden truck")
    cluster.kill(*cluster.names)
    result = cluster.run("flags list", "--json", "--timeout", 0.5, check=False)
    assert result.returncode == 1 and "did not answer" in result.stderr
    assert len(json.loads(result.stdout)["silent_regions"]) == 6
    page.shows("panel", "may be incomplete")
    page.shows("panel", "Hidden truck")


def test_diagnose_names_swapped_axes(tmp_path):
    recording = convoy.write_reports(tmp_path / "reports.jsonl", (0, 10)).read_text()
    assert "No faults" in harborline("diagnose", "--reports", "-", stdin=recording).stdout
    reports = [json.loads(line) for line in recording.splitlines()]
    for seen in (seen for report in reports if report["vehicle"] == "w1" for seen in report["objects"]):
        seen.update(east=seen["north"], north=seen["east"], v_east=seen["v_north"], v_north=seen["v_east"])
    spoilt = "\n".join(map(json.dumps, reports))
    result = harborline("diagnose", "--reports", "-", "--json", stdin=spoilt, check=False)
    [fault] = json.loads(result.stdout)["faults"]
    assert result.returncode == 1 and fault["vehicle"] == "w1" and "swapped" in fault["fault"]
