"""The log says why a vehicle has no weight, in a word that the manual lists."""

import re
from dataclasses import replace

import pytest
from rig import ROOT, Cluster, read_log
from street import Box, Street, cars
from weight import without_weight

TRUCK = Box("truck", (0, 0), heading=0)
PARKED = [Box("car", (-45 + 11 * index, 34 - 68 * (index % 2))) for index in range(9)]
FIRST, *OTHERS = cars((-20, 2), (-6, 18), (16, 11), (17, -10), (-5, -18))
SINCE = 3


def telling(tells):
    return replace(FIRST, tells=lambda second, seen: tells(seen) if second > SINCE else seen)


def misplacing(second, report):
    is_out = report["vehicle"] == FIRST.name and second > SINCE
    return report | {"lat": report["lat"] + 6e-5} if is_out else report


def street(first=FIRST, more=(), **options):
    return Street([first, *OTHERS], [TRUCK, *PARKED, *more], **options)


STREETS = {
    "flagged": street(telling(lambda seen: [one for one in seen if one is not TRUCK])),
    "poor_record": street(telling(lambda seen: [])),
    "lost_position": street(edit=misplacing),
    "blinded": street(telling(lambda seen: []), [Box("truck", FIRST.place, size=(8.5, 2.5, 3.5))]),
    "overdue": street(replace(FIRST, sends=lambda second: second < SINCE or second % 2 < 1.3)),
}


@without_weight("v0", "blinded", "lost_position")
@pytest.mark.parametrize("cause", STREETS)
def test_each_entry_with_no_weight_has_its_cause(tmp_path, cause):
    log = STREETS[cause].replay(tmp_path)
    entries = [entry for scene in log.scenes for entry in scene["vehicles"]]
    assert all(("cause" in entry) == (entry["trust"] is None or entry["trust"] < 0.5) for entry in entries)
    later = [entry for scene in log.between(SINCE) for entry in scene["vehicles"] if "cause" in entry]
    assert {entry["vehicle"] for entry in later} == {FIRST.name}
    assert {entry["cause"] for entry in later} - {"uncommitted"} == {cause}


def test_the_manual_lists_every_cause():
    names = re.search(r"kCauseNames\{(.*?)\}", (ROOT / "src/common/model/cause.h").read_text(), re.DOTALL)[1]
    section = (ROOT / "docs/glossary.md").read_text().split("| cause |")[1].split("\n\n")[0]
    assert set(re.findall(r"^\| `(\w+)`", section, re.MULTILINE)) == set(re.findall(r'"(\w+)"', names))


def test_drive_logs_the_causes_that_the_feed_brings(tmp_path):
    STREETS["lost_position"].write_with_a_region_for_each_road(tmp_path)
    with Cluster(tmp_path, tmp_path / "city.geojson", nodes=3) as cluster:
        cluster.run("drive", "--reports", tmp_path / "sent.jsonl", "--out", tmp_path / "log")
    entries = [entry for scene in read_log(tmp_path / "log")["scene"] for entry in scene["vehicles"]]
    causes = {entry["cause"] for entry in entries if entry["trust"] is None}
    assert "lost_position" in causes and "unknown" not in causes
