"""Random honest streets, in which nothing may be refuted and nobody accused."""

import json
import sys
from dataclasses import dataclass, replace

import pytest
from rig import PROGRAM, ROOT
from square import BYSTANDERS, lying
from street import Box, Car, accused, cars, statuses
from street import Street as Square

sys.path.insert(0, str(ROOT))
from bench.streets import layout  # noqa: E402
from bench.streets.__main__ import play, read_log  # noqa: E402
from bench.streets.recording import LAT, LON, START_S, Street  # noqa: E402


def harms_in(seed):
    outcome, = play([str(PROGRAM)], seed)
    assert outcome.counts["objects"] > 0
    return [*outcome.refuted.values(), *outcome.accused.values()]


def harms_with(monkeypatch, seed, sensors_at_ends):
    drawn = layout._sensor
    if not sensors_at_ends:
        monkeypatch.setattr(layout, "_sensor", lambda *given: replace(drawn(*given), ahead_m=0))
    return harms_in(seed)


@pytest.mark.parametrize("seed", [*range(4), 808])
def test_an_honest_street_comes_to_no_harm(seed):
    assert not harms_in(seed)


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
@pytest.mark.parametrize("seed", [233, 413, 812, 918, 1049, 1745])
def test_a_sensor_at_the_end_of_its_vehicle_does_no_harm(monkeypatch, seed, trigger):
    """In the control, every sensor is in the middle."""
    assert not harms_with(monkeypatch, seed, trigger)


@dataclass
class Mounted(Car):
    ahead_m: float = 0

    def in_sight(self, second, things):
        return Car(self.name, (self.place[0] + self.ahead_m, self.place[1])).in_sight(second, things)


@pytest.mark.parametrize("ahead_m", [2, -2])
def test_two_cars_whose_ends_are_behind_vans_get_no_lister_accused(tmp_path, ahead_m):
    person, sides = Box("pedestrian", (0, 0)), (-1, 1)
    vans = [Box("truck", (2.35 * ahead_m, 14.5 * side), size=(7, 2.4, 3.6)) for side in sides]
    deniers = [Mounted(f"v{side}", (0, 18 * side), ahead_m=ahead_m) for side in sides]
    log = Square([Car("lister", (-10 * ahead_m, 0)), *deniers], [person, *vans, *BYSTANDERS]).replay(tmp_path)
    assert not accused(log) and statuses(log, person, 1) == {"unverified"}


@pytest.mark.parametrize("shows_its_place", [False, True])
def test_a_hider_has_no_excuse_from_an_end_that_its_own_list_rules_out(tmp_path, shows_its_place):
    """A gap between two trucks shows the people only from its middle. With one person, it may be honest."""
    person, others = Box("pedestrian", (0, 22)), [Box("pedestrian", (east, 15)) for east in (-1.2, 1.2)]
    trucks = [Box("truck", (east, 5)) for east in (-6.3, 6.3)]
    witnesses = cars((-14, 20), (14, 24), (-8, 32), (9, 33))
    vehicles = [lying(lacks=[person], liar=Car("liar", (0, 0))), *witnesses]
    log = Square(vehicles, [person, *trucks, *others * shows_its_place], 14).replay(tmp_path)
    assert accused(log) == ({"liar"} if shows_its_place else set())


@pytest.mark.parametrize(
    "status, trust, harms", [("verified", 0.5, 0), ("refuted", 0.9, 1), ("verified", 0.4, 1)]
)
def test_a_planted_harm_is_found(status, trust, harms):
    car = {"id": "1", "class": "car", "lat": LAT, "lon": LON, "status": status}
    scene = {"type": "scene", "t": START_S, "objects": [car], "vehicles": [{"vehicle": "v0", "trust": trust}]}
    outcome = read_log(Street(0), json.dumps(scene, separators=(",", ":")))
    assert len(outcome.refuted) + len(outcome.accused) == harms
