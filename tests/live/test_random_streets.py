"""Random honest streets, in which nothing may be refuted and nobody accused."""

import json
import sys
from dataclasses import replace

import pytest
from open_bug import with_control
from rig import PROGRAM, ROOT

sys.path.insert(0, str(ROOT))
from bench.streets import layout  # noqa: E402
from bench.streets.__main__ import play, read_log  # noqa: E402
from bench.streets.recording import LAT, LON, START_S, Street  # noqa: E402


def harms_in(seed):
    outcome, = play([str(PROGRAM)], seed)
    assert outcome.counts["objects"] > 0
    return [*outcome.refuted.values(), *outcome.accused.values()]


@pytest.mark.parametrize("seed", [*range(4), 808])
def test_an_honest_street_comes_to_no_harm(seed):
    assert not harms_in(seed)


@with_control("FA1: lines of sight begin at a car's middle, and never at a vehicle's back")
@pytest.mark.parametrize("seed", [918, 1745])
def test_a_sensor_at_the_end_of_its_vehicle_does_no_harm(monkeypatch, seed, trigger):
    """In the control, every sensor is in the middle."""
    drawn = layout._sensor
    if not trigger:
        monkeypatch.setattr(layout, "_sensor", lambda *given: replace(drawn(*given), ahead_m=0))
    assert not harms_in(seed)


@pytest.mark.parametrize(
    "status, trust, harms", [("verified", 0.5, 0), ("refuted", 0.9, 1), ("verified", 0.4, 1)]
)
def test_a_planted_harm_is_found(status, trust, harms):
    car = {"id": "1", "class": "car", "lat": LAT, "lon": LON, "status": status}
    scene = {"type": "scene", "t": START_S, "objects": [car], "vehicles": [{"vehicle": "v0", "trust": trust}]}
    outcome = read_log(Street(0), json.dumps(scene, separators=(",", ":")))
    assert len(outcome.refuted) + len(outcome.accused) == harms
