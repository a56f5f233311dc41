"""`diagnose` names a fleet's integration faults, and passes nothing that it did not examine."""

import math
from collections import Counter

import pytest
from recordings import Desk
from rig import ROOT, harborline


@pytest.fixture(scope="module")
def town(tmp_path_factory):
    return Desk(tmp_path_factory.mktemp("town")).town(seconds=60, vehicles=30)


@pytest.fixture
def desk(tmp_path):
    return Desk(tmp_path)


def most_travelled(reports, count):
    travel = Counter()
    for report in reports:
        travel[report["vehicle"]] += report["speed"]
    return [vehicle for vehicle, _ in travel.most_common(count)]


def with_objects(reports, vehicles, change):
    """Changes each object that the vehicles list, or drops it where the change gives None."""
    def changed(report):
        return report | {"objects": list(filter(None, map(change, report["objects"])))}

    return [changed(one) if one["vehicle"] in vehicles else one for one in reports]


def scaled(factor, *keys):
    return lambda one: one | {key: factor * one[key] for key in keys if key in one}


def test_a_sound_fleet_has_no_fault(town, desk):
    assert desk.diagnose(town).returncode == 0


@pytest.mark.parametrize("no_fix", [False, True])
def test_a_first_report_without_a_fix_hides_no_fault(town, desk, no_fix):
    reports = with_objects(town, ["v7"], lambda one: one | {"east": one["north"], "north": one["east"]})
    first = [town[0] | {"vehicle": "cold", "lat": 0, "lon": 0}] * no_fix
    assert desk.faults(first + reports).get("v7") == "axes"


@pytest.mark.parametrize("count", [3, 30])
@pytest.mark.parametrize(
    "change, check",
    [*((scaled(factor, "east", "north"), "ranges") for factor in (3.28, 1.05)), (lambda _: None, "reach")],
    ids=["feet", "long", "empty"],
)
def test_a_fault_is_named_however_many_share_it(town, desk, count, change, check):
    faults = desk.faults(with_objects(town, most_travelled(town, count), change))
    assert Counter(faults.values())[check] >= count / 2


@pytest.mark.parametrize("factor", [1, 3.6, 0])
def test_objects_velocities_must_fit_their_motion(town, desk, factor):
    faulty = most_travelled(town, 3)
    faults = desk.faults(with_objects(town, faulty, scaled(factor, "v_east", "v_north")))
    assert faults == dict.fromkeys(faulty if factor != 1 else [], "object velocities")


SIDES = ("length", "width", "height")


@pytest.mark.parametrize("count", [3, 30])
@pytest.mark.parametrize(
    "change",
    [scaled(0.5, *SIDES), scaled(3.28, *SIDES),
     lambda one: one | {"length": one["width"], "width": one["length"]}],
    ids=["extents", "feet", "swapped"],
)
def test_wrong_sizes_are_named_however_many_share_them(town, desk, count, change):
    faulty = most_travelled(town, count)
    faults = desk.faults(with_objects(town, faulty, change))
    assert faults.items() <= dict.fromkeys(faulty, "sizes").items() and len(faults) >= 0.9 * count


def test_one_wrong_side_and_a_wrong_size_of_its_own_are_named(town, desk):
    short, small = most_travelled(town, 2)
    halved = {"length": 2.25, "width": 0.9, "height": 0.75}
    reports = [one | halved if one["vehicle"] == small else one for one in town]
    faults = desk.faults(with_objects(reports, [short], scaled(0.5, "length")))
    assert faults == {short: "sizes", small: "sizes"}


def test_mirrored_headings_of_objects_are_named_though_most_traffic_agrees_with_the_mirror(desk):
    mirrored = {f"v{number}" for number in range(0, 61, 3)}
    faults = desk.faults(with_objects(desk.town(15, 60, "--seed", 1), mirrored, scaled(-1, "heading")))
    assert faults.items() <= dict.fromkeys(mirrored, "object headings").items() and len(faults) >= 14


@pytest.mark.parametrize("kind", ["car", None])
def test_a_vehicle_that_gives_everything_one_class_is_named(town, desk, kind):
    faulty = most_travelled(town, 3)
    faults = desk.faults(with_objects(town, faulty, lambda one: one | {"class": kind}))
    assert faults == dict.fromkeys(faulty, "classes")


@pytest.mark.parametrize("slow_s", [1, 18, -3600])
def test_a_wrong_clock_is_found_with_no_arrivals(town, desk, slow_s):
    [faulty] = most_travelled(town, 1)
    reports = [one | {"t": one["t"] - slow_s * (one["vehicle"] == faulty), "arrives": None} for one in town]
    assert desk.faults(reports) == {faulty: "clock"}


def test_a_recording_with_too_little_in_it_does_not_pass(town, desk):
    said = desk.diagnose([one | {"arrives": None} for one in town[:60]])
    assert said.returncode == 2 and "too little" in said.stderr


def test_a_heading_in_tenths_of_a_degree_is_named(town, desk):
    [faulty] = most_travelled(town, 1)
    reports = [one | {"heading": 10 * one["heading"]} if one["vehicle"] == faulty else one for one in town]
    assert desk.faults(reports) == {faulty: "heading"}


def with_ids(report, id_at):
    nearest_first = sorted(report["objects"], key=lambda one: math.hypot(one["east"], one["north"]))
    return report | {"objects": [one | {"id": id_at(index)} for index, one in enumerate(nearest_first)]}


@pytest.mark.parametrize("trigger", [False, True])
@pytest.mark.parametrize("id_at", [lambda index: index, lambda _: 0, lambda _: -1.0],
                         ids=["place-in-list", "zero", "minus-one-point-zero"])
def test_ids_that_are_no_tracks_do_not_make_right_velocities_a_fault(tmp_path, id_at, trigger):
    desk = Desk(tmp_path)
    reports = desk.town(seconds=30, vehicles=30)
    assert desk.faults([with_ids(one, id_at if trigger else lambda _: -1) for one in reports]) == {}


def test_dates_in_whole_seconds_are_named(desk, town):
    [vehicle] = most_travelled(town, 1)
    spoilt = [one | {"arrives": None, "t": int(one["t"]) if one["vehicle"] == vehicle else one["t"]}
              for one in town]
    assert desk.faults(spoilt) == {vehicle: "clock"} and "whole seconds" in desk.diagnose(spoilt).stdout


@pytest.mark.parametrize("vehicles, seed", [(30, 3), (60, 4), (120, 6)])
def test_an_honest_fleet_has_no_fault(tmp_path, vehicles, seed):
    desk = Desk(tmp_path)
    assert desk.faults(desk.town(40, vehicles, "--seed", seed)) == {}


@pytest.mark.parametrize("seconds, seed", [(60, 5), (10, 1), (10, 3), (10, 6), (10, 22)])
def test_the_stock_town_has_no_fault(desk, seconds, seed):
    harborline("simulate", "--scenario", ROOT / "scenarios" / "town.toml", "--duration", seconds,
               "--seed", seed, "--reports", desk.reports)
    harborline("diagnose", "--reports", desk.reports)


def test_an_error_that_may_be_a_drift_is_named_as_a_doubt(desk):
    harborline("simulate", "--scenario", ROOT / "scenarios" / "town.toml", "--duration", 10,
               "--seed", 6, "--reports", desk.reports)
    said = harborline("diagnose", "--reports", desk.reports).stderr
    assert 'doubt about the reference point: "v53"' in said
