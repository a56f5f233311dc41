"""The console's page says what is so, and keeps what the operator has done."""

import json
import signal
import subprocess
from dataclasses import replace

import convoy
import liars
import pytest
from browser import console, open_page
from rig import PROGRAM, Cluster

LIARS = ["v10", "v100", *(f"bus{index}" for index in range(9))]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("page")
    with Cluster(folder, convoy.write_city(folder / "city.geojson"), 1) as running:
        liars.catch(running, LIARS)
        yield running


@pytest.fixture
def page(cluster):
    """So low that the list scrolls."""
    with console(cluster.dir) as address, open_page(address, "1400,560") as opened:
        opened.find(".row")
        yield opened


def address_of(page, fragment):
    return page.browser.current_url.split("#")[0] + "#" + fragment


def test_a_decision_that_fails_after_the_operator_has_moved_on_is_shown_until_dismissed(cluster, page):
    page.find(".row a").click()
    page.shows("panel", "IT CLAIMED")
    flag = page.browser.current_url.split("id=")[1]
    page.find("textarea").send_keys("this looks real")
    cluster.signal("n0", signal.SIGSTOP)
    try:
        page.click("Hold")
        page.click("Next")
        page.until(lambda _: f"Not held: {flag}" in page.find("body").text)
    finally:
        cluster.signal("n0", signal.SIGCONT)
    page.click("Nodes")
    page.click("Dismiss")
    assert "Not held" not in page.find("body").text
    cluster.settle()


def test_a_revoked_vehicle_is_not_called_trusted(cluster, page):
    cluster.run("revoke", "--vehicle", "witness-0v1")
    page.browser.get(address_of(page, "/vehicle?name=witness-0v1"))
    page.shows("panel", "Revoked")
    assert json.loads(cluster.run("dossier", "witness-0v1", "--json").stdout)["revoked"]
    assert not json.loads(cluster.run("dossier", "witness-0v2", "--json").stdout)["revoked"]


def test_the_evidence_of_a_false_velocity_shows_both_speeds(cluster, page):
    liars.catch(cluster, ["racer"], lambda truck, second: [replace(truck, fields={"v_east": 12})], seconds=10)
    last = json.loads(cluster.run("flags show", "racer-1", "--json").stdout)["evidence"][-1]
    assert (last["claimed"]["speed"], round(last["claimed"]["course"])) == (12, 90)
    assert last["reference"]["speed"] < 1
    assert "12.0 m/s to 90 deg" in cluster.run("flags show", "racer-1").stdout
    page.browser.get(address_of(page, "/flag?id=racer-1"))
    page.shows("panel", "12.0 m/s to 90")
    page.shows("panel", "Its claim differs in velocity")


def test_a_stalled_console_is_not_live_well_before_its_requests_time_out(cluster):
    command = [PROGRAM, "console", "--dir", cluster.dir, "--port", "0"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            with open_page(process.stdout.readline().strip()) as page:
                page.shows("operator", "admin")
                page.browser.get(address_of(page, "/region?name=r0"))
                page.shows("scene-note", "Live")
                process.send_signal(signal.SIGSTOP)
                assert "slow to answer" in page.until(lambda _: page.find("#alert").text)
                page.shows("scene-note", "Traffic unknown")
                process.send_signal(signal.SIGCONT)
                page.until(lambda _: not page.find("#alert").is_displayed())
        finally:
            process.kill()


def test_a_search_finds_the_name_that_was_typed_and_no_longer_number(cluster, page, tmp_path):
    names = ["tram-7", "\u00c9mile", *(f"a-tram-7{index:02}" for index in range(25))]
    (tmp_path / "fleet.csv").write_text("\n".join(["name", *names]), "utf-8")
    cluster.run("enrol", "--csv", tmp_path / "fleet.csv", "--out", tmp_path / "keys")
    search = page.find("[type=search]")

    def type_in(text):
        script = "arguments[0].value = arguments[1]; arguments[0].dispatchEvent(new Event('input'))"
        page.browser.execute_script(script, search, text)

    for typed, name in (("TRAM-7", "tram-7"), ("e\u0301mile", "\u00c9mile")):
        page.until(lambda _: type_in(typed) or page.texts("#panel .wrapping a")[:1] == [name])
    type_in("v10")
    assert [text.split()[0] for text in page.texts(".flag > .muted")] == ["v10-1"]


def test_a_wrong_secret_in_one_tab_does_not_sign_out_the_others(page):
    first, wrong = page.browser.current_window_handle, address_of(page, "0" * 48)
    page.browser.switch_to.new_window("tab")
    page.browser.get(wrong)
    page.until(lambda _: page.find("#alert").text or page.find("#operator").text)
    page.browser.switch_to.window(first)
    page.browser.refresh()
    page.shows("operator", "admin")


def test_the_list_keeps_its_search_and_place_through_another_tab_and_a_reload(page):
    def where():
        page.find(".row")
        scrolled = page.find(".body").get_property("scrollTop")
        search = page.find("[type=search]").get_property("value")
        return search, page.texts("#panel .switch [aria-pressed=true]"), scrolled

    def open_row(index):
        page.browser.execute_script(f"document.querySelectorAll('.row a')[{index}].click()")
        page.shows("panel", "IT CLAIMED")

    page.find("[type=search]").send_keys("bus")
    page.click("All")
    open_row(0)
    page.find("[aria-label=Back]").click()
    page.find(".row")
    page.browser.execute_script("document.querySelector('.body').scrollTop = 150")
    assert where() == ("bus", ["All"], 150)
    page.click("Nodes")
    page.click("Flags")
    assert where() == ("bus", ["All"], 150)
    open_row(3)
    page.browser.refresh()
    page.shows("panel", "IT CLAIMED")
    page.find("[aria-label=Back]").click()
    assert where() == ("bus", ["All"], 150)


def test_ticks_and_the_keyboards_place_outlast_a_search_and_a_reload(page):
    def ticked():
        script = "return [...document.querySelectorAll('.row input:checked')].map((box) => box.ariaLabel)"
        return page.browser.execute_script(script)

    page.press("j", "j", "x")
    before, current = ticked(), page.texts(".current .flag > .muted")
    assert len(before) == 1
    page.find("[type=search]").send_keys("nobody")
    page.shows("panel", "No open flags match")
    assert "chosen" not in page.find("#panel").text
    page.find("[type=search]").send_keys("\b" * 6)
    assert ticked() == before
    page.browser.refresh()
    page.until(lambda _: (ticked(), page.texts(".current .flag > .muted")) == (before, current))


def test_on_a_phone_the_evidence_has_the_screen_and_lists_its_witnesses(cluster):
    with console(cluster.dir) as address, open_page(address, "400,800") as page:
        page.click("v10-1")
        page.find(".witnesses li")
        assert all(text.startswith("witness-0") for text in page.texts(".witnesses li"))
        assert page.find(".body").size["height"] > page.find("main").size["height"] / 2


def test_a_refusal_to_clear_goes_once_the_flag_is_cleared(cluster, page):
    page.click("bus8-1")
    page.find("textarea").send_keys("mud")
    page.browser.execute_cdp_cmd("Network.enable", {})
    page.browser.execute_cdp_cmd("Network.setBlockedURLs", {"urls": ["*/api/decide*"]})
    page.click("Clear")
    page.shows("panel", "Not cleared")
    cluster.run("flags clear", "bus8-1", "--reason", "frost")
    page.shows("panel", "frost")
    assert "Not cleared" not in page.find("#panel").text
