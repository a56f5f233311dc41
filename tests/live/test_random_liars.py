"""Plain liars in the random streets of bench/adversary, and honest sensors there that lose their sight."""

import sys

import pytest
from open_bug import open_bug
from rig import PROGRAM, ROOT

sys.path.insert(0, str(ROOT))
from bench.adversary.plain import flags_in, play  # noqa: E402
from bench.adversary.streets import TRAFFIC, street_of  # noqa: E402

CAUGHT = {
    "its farthest truck, with more out of sight": 60,
    "a far car among few witnesses": 6,
    "a far person among few witnesses": 151,
    "a far rider, hidden by a bus": 260,
    "a rider just beside a car's shadow": 1100,
    "a person whom a third witness could hardly see": 811,
    "a phantom person far from both witnesses": 207,
    "a phantom rider far from both witnesses": 299,
    "a phantom truck in the next lane": 994,
    "a phantom truck far from its inventor": 190,
}
OPEN = {
    "G19: a few short slips give back every allowance for distance": 366,
    "G19: no witness is seen to detect a person or rider so far off": 959,
}


@pytest.mark.parametrize("seed", [
    *(pytest.param(seed, id=name) for name, seed in CAUGHT.items()),
    *(pytest.param(seed, marks=open_bug(reason)) for reason, seed in OPEN.items()),
])
def test_a_plain_liar_is_caught_in_time(seed):
    outcome = play(str(PROGRAM), seed)
    assert outcome.in_time and not outcome.accused


@pytest.mark.parametrize("seed", [100322, 100406, 101330, 102842])
def test_a_good_record_convicts_nobody_as_night_falls(seed):
    street = street_of(seed)
    street.liar, street.honest_s, by_day = "", 12, street.seen_by

    def seen_by(name, time):
        here, reach_m = street.bodies[name].at(time).place, max(22, 26 - 4 * time)
        return [body for body in by_day(name, time)
                if body.kind in TRAFFIC or abs(body.at(time).place - here) < reach_m]

    street.seen_by = seen_by
    assert not flags_in(str(PROGRAM), street)
