"""The holder of a dossier enforces decisions, however old the view of whoever gives them."""

import contextlib
import csv
import io
import json
import signal

import convoy
import liars
import pytest
from browser import console, open_page
from liars import states
from rig import Cluster

CROWD = [f"cab{index}" for index in range(8)]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("decisions")
    with Cluster(folder, convoy.write_city(folder / "city.geojson"), 3) as running:
        liars.catch(running, ["twice"], liars.hides_and_then_invents, seconds=12)
        liars.catch(running, ["bus", "van", "held", "open", "muddy", *CROWD])
        yield running


@pytest.fixture
def page(cluster):
    with console(cluster.dir) as address, open_page(address) as opened:
        opened.find(".row")
        yield opened


@contextlib.contextmanager
def paused(cluster, node):
    cluster.signal(node, signal.SIGSTOP)
    try:
        yield
    finally:
        cluster.signal(node, signal.SIGCONT)
    cluster.settle()


def decide(page, button, *flags):
    for flag in flags:
        page.find(f"[aria-label='Choose {flag}']").click()
    page.find("textarea").send_keys("as it looks")
    page.click(button)


def test_a_clear_spares_a_confirmed_flag_whose_region_has_just_fallen_silent(cluster):
    cluster.run("flags confirm", "twice-1", "--reason", "on camera")
    segment = json.loads(cluster.run("flags show", "twice-1", "--json").stdout)["segment"]
    with paused(cluster, cluster.segment(segment)["leader"]):
        result = cluster.run("flags clear", "twice-2", "--reason", "mud", "--timeout", 30, check=False)
    assert result.returncode == 2 and "twice-1 was not chosen though it is confirmed" in result.stderr
    assert states(cluster)["twice-1"] == "confirmed"


def test_a_decision_is_recorded_once_however_often_it_is_sent(cluster):
    flags = [f"{name}-1" for name in CROWD]
    with paused(cluster, "n2"):
        cluster.run("flags confirm", *flags, "--reason", "on camera", "--timeout", 30)
    cluster.run("flags confirm", *flags, "--reason", "on camera")
    rows = csv.DictReader(io.StringIO(cluster.run("audit").stdout))
    assert sorted(row["id"] for row in rows if row["type"] == "confirmation" and row["id"] in flags) == flags


def test_a_page_that_has_not_heard_of_a_confirmation_does_not_clear_the_flag(cluster, page):
    page.browser.execute_cdp_cmd("Network.enable", {})
    page.browser.execute_cdp_cmd("Network.setBlockedURLs", {"urls": ["*/api/flags*"]})
    # Once a request has failed, none is under way to bring the news, and the alert has moved the rows.
    cluster.run("flags hold", "twice-2", "--reason", "so that the page asks again")
    page.shows("alert", "Not live")
    cluster.run("flags confirm", "bus-1", "--reason", "on camera")
    decide(page, "Clear 2", "bus-1", "van-1")
    page.shows("panel", "Cleared ")
    assert (states(cluster)["bus-1"], states(cluster)["van-1"]) == ("confirmed", "cleared")
    page.shows("panel", "it is confirmed as a real lie")


def test_a_hold_leaves_no_tick_for_the_next_clear(cluster, page):
    cluster.run("flags hold", "held-1", "--reason", "seen before")
    page.find(".row.held [aria-label='Choose held-1']")
    decide(page, "Hold", "held-1", "open-1")
    page.find(".row.held [aria-label='Choose open-1']")
    page.shows("panel", "Held 1 flag")
    decide(page, "Clear", "muddy-1")
    page.shows("panel", "Cleared ")
    assert (states(cluster)["held-1"], states(cluster)["muddy-1"]) == ("held", "cleared")
