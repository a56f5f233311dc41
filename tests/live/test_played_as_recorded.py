"""`replay` and `drive` accuse nobody for what only a live sender or its gateway can tell the nodes."""

import json
from dataclasses import replace

import pytest
from rig import Cluster, read_log
from sketch import START
from square import PARKED, TRUCK, WITNESSES, lying
from street import Box, Car, Street, accused, cars
from test_spared_witnesses import PARKED as BY_THE_STREET
from weight import without_weight


def drive(folder, reports, piped=False):
    """The flags, as vehicle and kind, and who had a trust near the end. No gateway may be left."""
    text = "".join(json.dumps(one) + "\n" for one in reports)
    (folder / "sent.jsonl").write_text(text)
    source = "-" if piped else folder / "sent.jsonl"
    with Cluster(folder, folder / "city.geojson", nodes=1) as cluster:
        cluster.run("drive", "--reports", source, "--out", folder / "log", stdin=text if piped else "")
        assert all(line.endswith("revoked") for line in cluster.run("gateways list").stdout.splitlines())
    log = read_log(folder / "log")
    last = max(one["t"] for one in reports)
    weighed = {one["vehicle"] for scene in log["scene"] if scene["t"] > last - 2
               for one in scene["vehicles"] if one["trust"] is not None}
    assert len(log["delivery"]) == len(reports)
    return {(flag["vehicle"], flag["kind"]) for flag in log["flag"]}, weighed


@pytest.mark.parametrize("piped", [False, True], ids=["file", "pipe"])
@pytest.mark.parametrize("range_m, flags", [(10, set()), (60, {("narrow", "hidden")})], ids=["off", "on"])
def test_a_sender_answers_for_its_declared_ground_alone(tmp_path, piped, range_m, flags):
    """It declares that ground from its third second, and then stops listing a truck at 20 m."""
    street = Street([replace(lying(lacks=[TRUCK]), name="narrow"), *WITNESSES], [TRUCK, *PARKED], 10)
    reports = street.reports()
    declared = {"range": range_m, "partial_sector": True}
    reports = [one | declared if one["vehicle"] == "narrow" and one["t"] >= reports[0]["t"] + 2 else one
               for one in reports]
    assert street.replay(tmp_path, reports).flagged == flags
    flagged, weighed = drive(tmp_path, reports, piped)
    assert flagged == flags and "narrow" in weighed


def thinned_street(out, hides=False):
    """It lists a truck in the second tenth of each second, and the rest in the eighth. Its radio
    loses the reports of the tenths in `out`."""
    things = [Box("truck", (0, 0), heading=0), *BY_THE_STREET]

    def tells(second, seen):
        tick = round(10 * second) % 10
        lists_truck = tick == 1 and not (hides and second > 4)
        return [one for one in seen if (lists_truck if one is things[0] else tick == 7)]

    def is_lost(report):
        second = report["t"] - START
        return report["vehicle"] == "thinned" and second > 4 and round(10 * second) % 10 in out

    thinned = Car("thinned", (-20, 0), fields={"thinned": True}, tells=tells)
    street = Street([thinned, *cars((-6, 15), (14, 12), (16, -9))], things, 16)
    return street, [report for report in street.reports() if not is_lost(report)]


# A hider that pauses whenever the truck is due sends the very same reports.
MAY_BE_A_HIDER = without_weight("thinned", "lost_reports", "overdue")


@MAY_BE_A_HIDER
@pytest.mark.parametrize("out", [(0, 1, 2, 3), (1,), (8, 9, 0, 1, 2), (1, 6), (1, 3, 5)])
def test_a_replay_of_a_failing_radio_accuses_no_thinned_sender(tmp_path, out):
    street, reports = thinned_street(out)
    assert not accused(street.replay(tmp_path, reports))


def test_a_thinned_hider_whose_radio_is_sound_is_still_flagged(tmp_path):
    street, reports = thinned_street((), hides=True)
    assert street.replay(tmp_path, reports).flagged == {("thinned", "hidden")}


@MAY_BE_A_HIDER
def test_nor_does_a_drive_of_a_failing_radio_accuse_one(tmp_path):
    street, reports = thinned_street(range(4))
    street.replay(tmp_path, reports)  # It writes the city.
    flagged, _ = drive(tmp_path, reports)
    assert not flagged
