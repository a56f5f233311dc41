"""The last word of a vehicle that falls silent keeps a majority, and no tie."""

from dataclasses import replace

import pytest
from open_bug import with_control
from sketch import Sketch, Thing, lying, ring
from weight import without_weight

SINCE = 6
LIES = {"phantom": {"adds": Thing("pedestrian", (0, 0))}, "hidden": {"hides": Thing("truck", (0, 0))}}
# Those who see no people at all may be cameras in the dark.
PEOPLE = [Thing("pedestrian", place) for place in ((9, 0), (-5, 8), (-4, -8))]
SPEAKS = {
    "once": lambda second: second < SINCE + 0.5,
    "now and then": lambda second: second < SINCE or (second - SINCE) % 4 < 0.5,
}


def play(folder, lie, liars, others, silent, sends, people=PEOPLE):
    """The first of the ring lie. Those with the indices in `silent` then send only at times."""
    vehicles = ring(liars + others)
    vehicles[:liars] = [lying(one, when=lambda at: at > SINCE, **LIES[lie]) for one in vehicles[:liars]]
    vehicles = [replace(one, sends=sends) if index in silent else one for index, one in enumerate(vehicles)]
    things = [LIES[lie]["hides"]] if lie == "hidden" else []
    return Sketch(vehicles, things + people, SINCE + 6).replay(folder)


@pytest.mark.parametrize("lie", LIES)
@pytest.mark.parametrize("speaks", SPEAKS)
@pytest.mark.parametrize("side", [2, 3])
def test_accomplices_that_tie_the_votes_and_fall_silent_delay_no_catch(tmp_path, lie, speaks, side):
    caught = play(tmp_path, lie, side, side, range(1, side), SPEAKS[speaks]).caught()
    assert caught.keys() == {"v0"} and caught["v0"] <= SINCE + 3


@without_weight("v0 v1 v2", "in_doubt")
@pytest.mark.parametrize("lie", LIES)
def test_one_of_a_majority_whose_radios_fail_is_not_outvoted(tmp_path, lie):
    assert "v3" not in play(tmp_path, lie, 3, 4, range(4, 7), SPEAKS["once"]).caught()


@without_weight("v0", "in_doubt")
@with_control("WD2: the silent keep a majority for 10 s")
def test_accomplices_that_outnumber_the_witnesses_and_fall_silent_delay_no_catch(tmp_path, trigger):
    caught = play(tmp_path, "hidden", 4, 3 if trigger else 4, range(1, 4), SPEAKS["once"]).caught()
    assert caught.keys() == {"v0"}


@with_control("WD2: witnesses that lacked a person whom two saw pass for cameras at night")
def test_a_silent_accomplice_delays_no_catch_in_a_street_without_people(tmp_path, trigger):
    caught = play(tmp_path, "phantom", 2, 2, [1], SPEAKS["once"], [] if trigger else PEOPLE).caught()
    assert caught.keys() == {"v0"} and caught["v0"] <= SINCE + 3
