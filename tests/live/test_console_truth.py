"""A page that is open states nothing that the console no longer knows."""

import json
import signal

import convoy
from browser import console, open_page
from convoy import START
from liars import catch
from test_archive import archiving


def text_of(page):
    return page.browser.page_source + page.browser.current_url


def test_an_open_page_forgets_an_erased_witness_and_then_an_erased_liar(trio):
    catch(trio, ["tanker"])
    witness = json.loads(trio.run("flags show", "tanker-1", "--json").stdout)["witnessed_by"][0]
    with console(trio.dir) as address, open_page(address) as page:
        page.click("tanker-1")
        page.until(lambda _: witness in text_of(page))
        trio.run("erase", witness)
        page.until(lambda _: witness not in text_of(page))
        assert "tanker" in text_of(page)
        trio.run("erase", "tanker")
        page.until(lambda _: "tanker" not in text_of(page))


def test_an_open_page_follows_its_flag_when_the_vehicles_name_is_published(trio, tmp_path):
    trio.run("operators add", "maria", "--out", tmp_path / "maria")
    # `drive` publishes the names of those that join late only at its end.
    sent = convoy.write_reports(tmp_path / "sent", (-5, 12))
    lines = sent.read_text().splitlines(keepends=True)
    sent.write_text("".join(line for line in lines if "loner" in line or json.loads(line)["t"] >= START))
    with console(tmp_path / "maria") as address, open_page(address) as page:
        drive = trio.drive(sent, tmp_path / "log")
        page.click("Hidden truck")
        drive.process.send_signal(signal.SIGSTOP)
        try:
            page.find("textarea").send_keys("on camera")
            assert "hider" not in text_of(page)
        finally:
            drive.process.send_signal(signal.SIGCONT)
        drive.process.communicate()
        page.shows("panel", "hider")
        page.click("Confirm")
        page.shows("panel", "CONFIRMED BY MARIA")


def test_a_viewer_is_offered_no_decision_and_a_silent_city_is_not_called_clean(trio, tmp_path):
    trio.run("operators add", "vera", "--role", "viewer", "--out", tmp_path / "vera")
    catch(trio, ["tanker"])
    with console(tmp_path / "vera") as address, open_page(address) as page:
        page.click("Hidden truck")
        page.shows("panel", "flag 1")
        assert not page.find("textarea").is_displayed()
    trio.kill("n0", "n1")
    with console(tmp_path / "vera") as address, open_page(address) as page:
        page.click("Held")
        page.shows("panel", "No known held flags")
        page.click("r0")
        page.shows("panel", "n0 missing")
        assert "n2 missing" not in text_of(page)


def test_the_past_has_no_live_pins_and_no_note_covers_the_way_back(trio, tmp_path):
    path = tmp_path / "archive"
    with archiving(trio, path):
        convoy.catch_liars(trio)
    with console(trio.dir, "--archive", path) as address, open_page(address, size="1280,800") as page:
        page.click("Hidden truck")
        page.until(lambda _: page.find("#map .pin").is_displayed() and page.find("#past").is_displayed())
        move = "arguments[0].value = '2020-01-01T00:00'; arguments[0].dispatchEvent(new Event('change'))"
        page.browser.execute_script(move, page.find("#past [type=datetime-local]"))
        page.shows("scene-note", "A hole")
        assert not page.find("#map .pin").is_displayed()
        controls = page.find("#past").rect
        assert page.find("#scene-note").rect["y"] >= controls["y"] + controls["height"]
        page.click("Live")
        page.until(lambda _: page.find("#map .pin").is_displayed())


def test_a_flag_that_has_no_record_can_be_decided(trio, tmp_path):
    catch(trio, ["tanker"])
    trio.run("erase", "tanker")
    trio.run("rekey", "tanker", "--out", tmp_path)
    assert all("no record" in trio.run(*each).stdout for each in (["flags list"], ["flags show", "tanker-1"]))
    trio.run("audit", "--evidence", tmp_path / "evidence")
    with console(trio.dir) as address, open_page(address) as page:
        page.click("Flag with no record")
        page.shows("panel", "No evidence is kept")
        page.find("textarea").send_keys("on camera")
        page.click("Confirm")
        page.shows("panel", "CONFIRMED BY")
