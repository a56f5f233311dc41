"""Random honest streets, in which nothing may be refuted and nobody accused."""

import json
import sys

import pytest
from rig import PROGRAM, ROOT

sys.path.insert(0, str(ROOT))
from bench.streets.__main__ import play, read_log  # noqa: E402
from bench.streets.recording import LAT, LON, START_S, Street  # noqa: E402


def harms_in(seed):
    outcome, = play([str(PROGRAM)], seed)
    assert outcome.counts["objects"] > 0
    return [*outcome.refuted.values(), *outcome.accused.values()]


@pytest.mark.parametrize("seed", range(4))
def test_an_honest_street_comes_to_no_harm(seed):
    assert not harms_in(seed)


@pytest.mark.parametrize(
    "status, trust, harms", [("verified", 0.5, 0), ("refuted", 0.9, 1), ("verified", 0.4, 1)]
)
def test_a_planted_harm_is_found(status, trust, harms):
    car = {"id": "1", "class": "car", "lat": LAT, "lon": LON, "status": status}
    scene = {"type": "scene", "t": START_S, "objects": [car], "vehicles": [{"vehicle": "v0", "trust": trust}]}
    outcome = read_log(Street(0), json.dumps(scene, separators=(",", ":")))
    assert len(outcome.refuted) + len(outcome.accused) == harms
