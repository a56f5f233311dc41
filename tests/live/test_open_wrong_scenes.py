"""What is left of wrong scenes that no mark warns of."""

from dataclasses import replace

import pytest
from open_bug import require, with_control
from street import Box, Car, Street, accused, cars
from test_guessed_matches import PARKED
from test_matching import LORRY, ROUND_THE_LORRY, TRACTOR
from test_open_parties import shown
from test_parties import PERSON, instead


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_no_scene_has_a_whole_lorry_where_its_tractor_is(tmp_path, trigger):
    first = cars(*ROUND_THE_LORRY[:2], tells=instead(LORRY, lambda second: TRACTOR if trigger else LORRY))
    log = Street([*first, *cars(*ROUND_THE_LORRY[2:], prefix="w")], [LORRY, *PARKED], 5).replay(tmp_path)
    whole = [(scene, one) for scene in log.scenes for one in log.find(scene, LORRY, 9) if one["length"] > 17]
    out_of_place = [scene["second"] for scene, one in whole if one not in log.find(scene, LORRY, 1.5)]
    require(len(whole) > 20 and len(out_of_place) <= 5, out_of_place)
    assert not out_of_place


@with_control("FA12: a sighting within the sensors' noise of a person counts as hers")
def test_one_that_sees_only_her_neighbour_is_not_a_persons_third_witness(tmp_path, trigger):
    """The two stand 1 m apart, and each hides the other. Sensors with little noise tell them apart."""
    neighbour = Box("pedestrian", (1, 0))

    def without(person):
        return lambda second, seen: [one for one in seen if one is not person]

    two = cars((-24, -1), (-30, 1.5), tells=without(neighbour))
    third = Car("third", (25, 0), tells=without(PERSON))
    street = Street([*two, third], [PERSON, neighbour, *PARKED], 6, noise_m=0.3 if trigger else 0.08)
    log = street.replay(tmp_path)
    scenes = shown(log, PERSON, 3)
    require(scenes and all(scenes) and not accused(log), "she is missing, or somebody is accused")
    assert not any("verified" in statuses for statuses in scenes)


@with_control("SG1: two that misplace her alike pass for the witnesses of a second person")
@pytest.mark.parametrize("apart_m", [1.1, 6])
def test_two_liars_add_no_person_beside_a_real_one_unflagged(tmp_path, trigger, apart_m):
    sighting = replace(PERSON, place=(apart_m, 0)).told(sigma=0.1)
    liars = cars((-14, -9), (13, -10), prefix="liar", tells=instead(PERSON, lambda second: sighting))
    liars = liars[: 1 + trigger]
    honest = cars((11, 5), (-10, 7), (-2, -12), (2, 14))
    log = Street([*honest, *liars], [PERSON, *PARKED], 12).replay(tmp_path)
    names = {liar.name for liar in liars}
    require(accused(log) <= names, "an honest vehicle is accused")
    require(all(each.count("verified") == 1 for each in shown(log, PERSON, 7)), "only she is verified")
    assert accused(log) == names or shown(log, PERSON, 7) == {("verified",)}
