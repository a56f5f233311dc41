"""A shift at the console: two operators work through the flags of several convoys.

The tests share the cluster, and run in this order: they decide its flags, revoke an operator, and stop nodes.
"""

import csv
import io
import json
import time

import convoy
import pytest
from browser import console, open_page
from rig import Cluster, eventually, harborline
from selenium.webdriver import Keys
from selenium.webdriver.support.ui import Select

# Each convoy's prefix, the road that it drives, and its make.
CONVOYS = {"a": (0, "acme"), "b": (1, "acme"), "c": (2, "borealis"), "d": (3, "borealis"), "e": (4, "acme")}


def catch_liars(cluster, prefixes):
    folder = cluster.dir.parent
    lines = convoy.write_reports(folder / "one.jsonl", (0, 8)).read_text().splitlines()
    with open(folder / "many.jsonl", "w") as out:
        for report in (report for report in map(json.loads, lines) if report["vehicle"] != "loner"):
            for prefix in prefixes:
                road, make = CONVOYS[prefix]
                lon = report["lon"] + (road * convoy.SEGMENT_M - 200) / convoy.METRES_PER_LON
                moved = {"vehicle": f"{prefix}-{report['vehicle']}", "lon": lon, "make": make}
                print(json.dumps(report | moved), file=out)
    log = cluster.drive(folder / "many.jsonl", folder / "log.jsonl").finish()
    assert len(log["flag"]) == 2 * len(prefixes)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("review")
    with Cluster(folder, convoy.write_city(folder / "city.geojson"), 3) as running:
        running.run("operators add", "bo", "--out", folder / "bo")
        catch_liars(running, "abcd")
        yield running


@pytest.fixture(scope="module")
def address(cluster):
    with console(cluster.dir) as printed:
        yield printed


@pytest.fixture
def page(address, tmp_path):
    """So low that the list scrolls."""
    with open_page(address, "1400,620", tmp_path) as opened:
        opened.find(".row")
        yield opened


def as_bo(cluster, command, *arguments):
    return harborline(*command.split(), "--dir", cluster.dir.parent / "bo", *arguments, check=False)


def flags(cluster, *filters):
    answer = json.loads(cluster.run("flags list", "--json", *filters).stdout)
    return {flag["id"]: flag for flag in answer["flags"]}


def listed(page):
    return [text.split(" · ")[0] for text in page.texts(".flag > .muted")]


def is_in_sight(page, selector):
    script = """const box = arguments[0].getBoundingClientRect();
                return arguments[0].contains(document.elementFromPoint(box.left + 9, box.bottom - 3))"""
    return page.browser.execute_script(script, page.find(selector))


def test_the_list_keeps_its_search_filter_and_place_through_a_look_at_a_flag(page):
    page.press("/", "road", Keys.ESCAPE)
    page.click("All")
    order = listed(page)
    page.press("j" * 7)
    scrolled = page.find(".body").get_property("scrollTop")
    assert scrolled > 0 and len(order) == 8

    page.press(Keys.ENTER)
    page.shows("panel", "7 of 8")
    page.press("j")
    page.shows("panel", "8 of 8")
    assert page.browser.current_url.endswith(f"#/flag?id={order[7]}")
    page.browser.back()
    page.shows("panel", "7 of 8")
    page.browser.back()

    assert page.find("[type=search]").get_property("value") == "road"
    assert "All" in page.texts("#panel [aria-pressed=true]")
    assert page.find(".body").get_property("scrollTop") == scrolled
    assert listed(page) == order and order[6] in page.browser.switch_to.active_element.text


def test_a_flags_address_opens_it_in_another_tab_with_its_curves_explained(address, page):
    page.browser.switch_to.new_window("tab")
    page.browser.get(address.split("#")[0] + "#/flag?id=c-hider-1")
    for text in ("Hidden truck", "borealis", "Nothing there"):
        page.shows("panel", text)
    assert any("adds evidence" in text for text in page.texts(".key"))


def test_evidence_that_failed_to_load_is_fetched_again(page):
    page.browser.execute_cdp_cmd("Network.enable", {})
    page.browser.execute_cdp_cmd("Network.setBlockedURLs", {"urls": ["*/api/evidence*"]})
    page.press("j", Keys.ENTER)
    page.shows("panel", "Trying again")
    page.browser.execute_cdp_cmd("Network.setBlockedURLs", {"urls": []})
    page.shows("panel", "IT CLAIMED")


def test_a_new_flag_moves_no_row_and_takes_neither_the_focus_nor_the_reason(cluster, page):
    page.press("j", "x")
    page.find("textarea").send_keys("half a rea")
    before = listed(page), page.find(".row").location
    catch_liars(cluster, "e")
    page.shows("news", "Show 2 new")
    page.press("son")
    assert (listed(page), page.find(".row").location) == before
    assert page.find("textarea").get_property("value") == "half a reason"
    page.click("Show 2 new")
    assert len(listed(page)) == 10


def test_a_long_reason_is_refused_in_words_and_never_cut(cluster, page):
    page.press("j", Keys.ENTER)
    page.shows("panel", "IT CLAIMED")
    page.find("textarea").click()
    page.browser.execute_cdp_cmd("Input.insertText", {"text": "é" * 1001})
    page.shows("panel", "Too long: 2,002 of 2,000 bytes")
    assert not page.find("[name=cleared]").is_enabled()
    refusal = cluster.run("flags hold", "a-hider-1", "--reason", "é" * 1001, check=False)
    assert refusal.returncode == 2 and "2002 bytes" in refusal.stderr


def test_the_command_line_counts_holds_and_confirms_by_make_and_place(cluster):
    groups = json.loads(cluster.run("flags list", "--by", "make", "--json").stdout)["groups"]
    assert {group["make"]: group["vehicles"] for group in groups} == {"acme": 6, "borealis": 4}
    assert "filters" in cluster.run("flags clear", "--reason", "all of them", check=False).stderr

    assert list(flags(cluster, "--vehicle", "a-hider")) == ["a-hider-1"]
    other = cluster.run("flags hold", "--vehicle", "A-Hider", "--reason", "another vehicle", check=False)
    assert other.returncode == 2 and "no vehicle named 'A-Hider'" in other.stderr
    assert not flags(cluster, "--make", "default") and not flags(cluster, "--segment", "ROAD-5")
    for field in ("make", "group", "segment", "region"):
        typo = cluster.run("flags list", f"--{field}", "acmee", check=False)
        assert typo.returncode == 2 and f"no {field} named 'acmee'" in typo.stderr

    cluster.run("flags hold", "--make", "Borealis", "--reason", "new firmware")
    cluster.run("flags confirm", "--segment", "road-3", "--kind", "hidden", "--reason", "on camera")
    chosen = ("--segment", "road-3", "--kind", "hidden")
    sweep = cluster.run("flags clear", *chosen, "--reason", "a sweep", check=False)
    assert sweep.returncode == 1 and "d-hider-1  not cleared: it is confirmed" in sweep.stdout
    states = {name: flag["state"] for name, flag in flags(cluster, "--make", "borealis").items()}
    assert states.pop("d-hider-1") == "confirmed" and list(states.values()) == ["held"] * 3
    assert json.loads(cluster.run("dossier", "d-hider", "--json").stdout)["held"]
    assert "held" in cluster.run("flags list").stdout.splitlines()[1]
    rows = csv.DictReader(io.StringIO(cluster.run("audit").stdout))
    acts = {(row["type"], row["id"] or row["subject"]) for row in rows}
    assert {("confirmation", "d-hider-1"), ("operator_added", "bo")} <= acts


def test_the_browser_puts_held_flags_first_and_clears_a_place_at_once(cluster, page):
    page.until(lambda _: page.browser.refresh() or page.find(".row.confirmed"))
    states = page.texts(".row .pill")
    assert states[0] == "Held" and states == sorted(states, key=["Held", "Open", "Confirmed"].index)
    Select(page.find("select")).select_by_value("place")
    page.find("[aria-label='Choose road-2']").click()
    page.find("textarea").send_keys("a wall is missing from the map")
    page.click("Clear 2")
    page.shows("panel", "Cleared 2 flags")
    cleared = {name for name, flag in flags(cluster).items() if flag["cleared"]}
    assert cleared == {"c-hider-1", "c-inventor-1"}


def test_the_second_operator_to_clear_a_flag_is_told_who_was_first(cluster, address, page):
    page.browser.get(address.split("#")[0] + "#/flag?id=b-hider-1")
    page.shows("panel", "IT CLAIMED")
    page.find("textarea").send_keys("mud")
    page.browser.execute_cdp_cmd("Network.enable", {})
    page.browser.execute_cdp_cmd("Network.setBlockedURLs", {"urls": ["*/api/flags*"]})  # So it can't hear.
    assert as_bo(cluster, "flags clear", "b-hider-1", "--reason", "frost").returncode == 0
    page.click("Clear")
    page.shows("panel", "already cleared by bo")
    assert is_in_sight(page, ".outcome [role=alert]")

    late = cluster.run("flags clear", "b-hider-1", "b-inventor-1", "--reason", "mud", check=False)
    assert late.returncode == 1 and "already cleared by bo" in late.stdout
    assert flags(cluster)["b-inventor-1"]["state"] == "cleared"


def test_a_second_operator_finds_a_new_vehicle_by_name_until_revoked(cluster, tmp_path):
    with console(cluster.dir.parent / "bo") as printed, open_page(printed) as page:
        page.shows("operator", "bo")
        cluster.run("enrol", "a-hider-too", "--make", "acme", "--out", tmp_path)
        page.shows("panel", "a-hider-1 · acme")
        page.press("/", "a-hid")
        page.until(lambda _: listed(page) == ["a-hider-1"] and "a-hider-too" in page.texts("a.link"))
        assert "a-hider-1" in as_bo(cluster, "flags list").stdout

        cluster.run("revoke", "--operator", "bo")
        page.shows("alert", "revoked")
        assert "a-hider" not in page.browser.find_element("tag name", "body").text
        export = """fetch("api/audit", {headers: {Authorization: `Bearer ${localStorage.secret}`}})
                      .then(({status}) => arguments[0](status))"""
        assert page.browser.execute_async_script(export) == 403
    for command in ("status", "audit", "flags list"):
        refusal = as_bo(cluster, command)
        assert refusal.returncode == 2 and "revoked" in refusal.stderr and refusal.stdout == ""


def test_status_and_the_browser_say_since_when_a_node_is_dead_and_what_to_do(cluster, page):
    killed = time.time()
    cluster.kill("n2")
    node = eventually(lambda: (entry := cluster.node("n2"))["state"] == "silent" and entry)
    assert killed - 5 < node["last_heard"] < time.time()
    assert cluster.node("n0")["software"] == harborline("--version").stdout.strip()
    text = cluster.run("status").stdout
    page.click("Nodes")
    for words in ("last heard it at", "no spare node", "harborline up"):
        assert words in text
        page.shows("panel", words)


def test_in_an_outage_the_load_is_unknown_and_an_export_says_that_it_is_incomplete(cluster, page, tmp_path):
    cluster.kill("n1")
    page.shows("panel", "may be incomplete")
    page.click("Export")
    page.shows("panel", "That export is incomplete")
    saved = tmp_path / "harborline-audit-incomplete.csv"
    eventually(saved.exists)
    for text in (saved.read_text(), cluster.run("audit", "--timeout", 1, check=False).stdout):
        assert next(csv.DictReader(io.StringIO(text)))["type"] == "incomplete"
    sweep = cluster.run("flags clear", "--make", "acme", "--reason", "all", "--timeout", 1, check=False)
    assert sweep.returncode == 2 and "not known which flags are confirmed" in sweep.stderr

    page.click("Regions")
    page.until(lambda _: ["unknown" in row for row in page.texts("tbody tr")] == [True] * 6)
    page.shows("figures", "REPORTS\nunknown")
    page.shows("figures", "NULL TRUST\nunknown")
    page.click("r2")
    page.shows("scene-note", "Traffic unknown in r2")
