"""A flag for one short episode is worked off by ten minutes of witnessed agreement, in real time."""

import csv
import json
import os

import convoy
import pytest
from browser import console, open_page

pytestmark = pytest.mark.skipif("HARBORLINE_SLOW" not in os.environ, reason="set HARBORLINE_SLOW: 11 minutes")

PARKS_AT_S = 12
PARKED_FOR_S = 630


def write_lies_and_then_a_long_stop(path):
    convoy.write_reports(path, (1, PARKS_AT_S))
    reports = [json.loads(line) for line in path.read_text().splitlines()]
    with open(path, "a") as out:
        for tick in range(1, 10 * PARKED_FOR_S):
            for last in reports[-len(convoy.CONNECTED) - 1:]:
                still = [each | {"v_east": 0} for each in last["objects"]]
                print(json.dumps(last | {"t": last["t"] + tick / 10, "speed": 0, "objects": still}), file=out)
    return path


def test_an_open_flag_is_worked_off_on_the_record_and_a_held_one_is_not(trio, tmp_path):
    def flags():
        listed = json.loads(trio.run("flags list", "--json").stdout)["flags"]
        return {flag["vehicle"]: flag for flag in listed}

    def dossier(name):
        return json.loads(trio.run("dossier", name, "--json").stdout)

    drive = trio.drive(write_lies_and_then_a_long_stop(tmp_path / "sent.jsonl"), tmp_path / "log.jsonl")
    drive.wait_until(30)
    trio.run("flags hold", "--vehicle", "inventor", "--reason", "seen on camera")
    trio.kill(trio.segment("road-1")["leader"])
    drive.wait_until(590)
    assert flags()["hider"]["state"] == "open" and dossier("hider")["down_weighted"]
    log = drive.finish()

    [event] = [each for each in log["flag_event"] if each["event"] == "worked_off"]
    [raised] = [flag["t"] for flag in log["flag"] if flag["vehicle"] == "hider"]
    assert event["vehicle"] == "hider" and event["t"] - raised >= 600
    trio.run("down")
    trio.run("up")
    assert (flags()["hider"]["state"], flags()["inventor"]["state"]) == ("worked_off", "held")
    assert not dossier("hider")["down_weighted"] and dossier("inventor")["down_weighted"]
    rows = csv.DictReader(trio.run("audit").stdout.splitlines())
    assert [row["id"] for row in rows if row["type"] == "worked_off"] == ["hider-1"]
    with console(trio.dir) as address, open_page(address) as page:
        page.find(".row")
        assert "hider-1" not in page.find("#panel").text
        page.click("All")
        page.shows("panel", "Worked off")
