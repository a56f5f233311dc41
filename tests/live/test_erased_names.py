"""No tab of the console shows an erased vehicle's name or places, whatever it had open."""

import json
import urllib.parse
import urllib.request

from browser import console, open_page
from liars import catch
from rig import DIRECT
from test_archive import archiving

WITNESS = "witness-0v1"
ALL_IT_HOLDS = """return [document.documentElement.outerHTML, location.href, JSON.stringify(sessionStorage),
    ...[...document.querySelectorAll("input, textarea")].map((each) => each.value)].join()"""
# The map's labels are on a canvas.
NOTE_LABELS = """const draw = CanvasRenderingContext2D.prototype.fillText;
    CanvasRenderingContext2D.prototype.fillText = function (text, ...rest) {
        (window.labels ??= new Set()).add(text);
        return draw.call(this, text, ...rest);
    };"""


def forgets(page, name):
    page.until(lambda browser: name not in browser.execute_script(ALL_IT_HOLDS))
    page.shows("operator", "Signed in")
    assert name not in page.browser.execute_script(ALL_IT_HOLDS)


def open_tab(page, address, route, text):
    page.browser.switch_to.new_window("tab")
    page.browser.get(f"{address.partition('#')[0]}#/{route}")
    page.shows("panel", text)
    return page.browser.current_window_handle


def ask(address, path, **query):
    root, _, secret = address.partition("#")
    request = urllib.request.Request(
        f"{root}api/{path}?{urllib.parse.urlencode(query)}", headers={"Authorization": f"Bearer {secret}"}
    )
    return DIRECT.open(request, timeout=10).read().decode()


def test_every_tab_forgets_the_erased_and_keeps_the_others(trio):
    catch(trio, ["tanker", "ferry"])
    with console(trio.dir) as address, open_page(address) as page:
        page.shows("panel", "tanker-1")
        tabs = {
            "list": page.browser.current_window_handle,
            "flag": open_tab(page, address, "flag?id=tanker-1", "IT CLAIMED"),
            "vehicle": open_tab(page, address, "vehicle?name=tanker", "Their ids"),
            "witness": open_tab(page, address, f"vehicle?name={WITNESS}", "Their ids"),
            "search": open_tab(page, address, "flags?search=tanker", "DOSSIERS"),
            "part": open_tab(page, address, "flags?search=tank", "DOSSIERS"),
            "other": open_tab(page, address, "flag?id=ferry-1", "IT CLAIMED"),
        }
        trio.run("erase", "tanker", WITNESS)
        for kind, tab in tabs.items():
            page.browser.switch_to.window(tab)
            forgets(page, "tanker")
            forgets(page, WITNESS)
            if kind != "other":
                assert "IT CLAIMED" not in page.find("#panel").text
                assert not page.find("textarea").is_displayed()
        page.shows("panel", "IT CLAIMED")
        assert "ferry-1" in page.browser.current_url


def test_the_back_button_and_a_new_search_bring_no_erased_name_back(trio):
    catch(trio, ["tanker"])
    with console(trio.dir) as address, open_page(address) as page:
        page.click("tanker-1")
        page.shows("panel", "IT CLAIMED")
        page.click("Nodes")
        trio.run("erase", "tanker")
        page.until(lambda browser: browser.execute_script("return sessionStorage.erasures") != "0")
        page.shows("panel", "n2")
        page.browser.back()
        forgets(page, "tanker")
        assert ask(address, "vehicles", search="tanker") == "[]"
        assert "tanker" not in ask(address, "flags")


def test_the_archives_map_has_no_erased_vehicle_even_once_it_is_admitted_again(trio, tmp_path):
    path = tmp_path / "archive"
    with archiving(trio, path):
        catch(trio, ["tanker", "ferry"])
    then = max(flag["t"] for flag in json.loads(trio.run("flags list", "--json").stdout)["flags"]) + 1

    def labels(page):
        page.browser.execute_script(NOTE_LABELS)
        page.until(lambda _: page.find("#past").is_displayed())
        move = "arguments[0].value = arguments[1]; arguments[0].dispatchEvent(new Event('input'))"
        page.browser.execute_script(move, page.find("#past [type=range]"), then)
        drawn = "return [...window.labels ?? []].join()"
        page.until(lambda browser: "ferry" in browser.execute_script(drawn))
        return page.browser.execute_script(drawn)

    with console(trio.dir, "--archive", path) as address, open_page(address, size="2400,1000") as page:
        page.click("ferry-1")
        assert "tanker" in labels(page)
        said = trio.run("erase", "tanker").stdout
        page.until(lambda browser: browser.execute_script("return !window.labels"))
        page.shows("panel", "IT CLAIMED")
        assert "tanker" not in labels(page) and "archives" in said
        trio.run("rekey", "tanker", "--out", tmp_path)
        page.until(lambda _: "tanker" in ask(address, "vehicles", search="tank"))
        past = ask(address, "past", regions="0", time=then)
        assert "ferry" in past and "tanker" not in past


def test_no_script_fails_while_a_page_is_hidden_to_forget(trio):
    catch(trio, ["tanker"])
    with console(trio.dir) as address, open_page(address) as page:
        page.click("tanker-1")
        slider = page.find("#panel [type=range]")
        draw_hidden = "document.body.hidden = true; arguments[0].dispatchEvent(new Event('input'))"
        page.browser.execute_script(draw_hidden, slider)
        assert page.browser.execute_script("return document.querySelector('.plan').clientWidth") == 0
        assert [entry for entry in page.browser.get_log("browser") if entry["source"] != "network"] == []
