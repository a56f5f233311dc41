"""Liars that are caught late or never, each beside a like one that is caught in time."""

import math
import random
from dataclasses import replace

import pytest
from open_bug import with_control
from sketch import START
from street import Box, Car, Street, accused, cars, retelling
from test_open_harm_to_the_honest import parked, polar
from test_plain_lies import LIAR, PARKED, PERSON, SINCE, TRUCK, WITNESSES
from test_plain_lies import flashing, liar, seconds_to_catch, street
from test_thinned_movers import seconds_to_catch_mover
from test_visibility import AGAINST_THE_SUN, FACING_EAST, FACING_WEST, dazzled, lying
from weight import without_weight

CAR = Box("car", (0, 0))


def tenth(report):
    return int((report["t"] - START) * 10 + 0.001) % 10


def slipping(names, share):
    """An `edit` in which those vehicles drop that share of their true sightings."""
    draw = random.Random(1)

    def drop(second, report):
        *rest, last = report["objects"]
        kept = [one for one in rest if report["vehicle"] not in names or draw.random() >= share]
        return report | {"objects": [*kept, last]}

    return drop


@with_control("JA2: a noisy sensor's other misses, on any side, slow its run")
def test_a_noisy_hider_that_also_omits_people_is_caught(tmp_path, trigger):
    angles = [0.9 + turn / 3.1 for turn in range(15)]
    people = [Box("pedestrian", (-20 + 9 * math.cos(angle), 9 * math.sin(angle))) for angle in angles]
    lie = liar(hides=TRUCK)

    def tells(second, seen):
        return lie.tells(second, [one for one in seen if one.kind != "pedestrian"])

    witnesses = WITNESSES + cars((-33, 10), (-33, -10), prefix="w")
    noise_m = 0.25 if trigger else 0.08
    scene = street(replace(LIAR, tells=tells), TRUCK, *people, witnesses=witnesses, noise_m=noise_m)
    assert seconds_to_catch(tmp_path, scene) <= 3


@with_control("JA8: late votes don't count against a sensor that slips")
def test_a_sensor_that_slips_flashes_a_car_among_slow_witnesses(tmp_path, trigger):
    inventor = replace(LIAR, tells=lambda second, seen: seen + [CAR] * flashing(second))
    scene = street(inventor, edit=slipping({"liar"}, 0.02 * trigger))
    sent = [one for one in scene.reports() if one["vehicle"] == "liar" or tenth(one) == 7]
    assert seconds_to_catch(tmp_path, scene, sent) <= 3.3


@without_weight("v0 v1", "overdue")
@with_control("VB6: a whole list's vote stands for the shorter of its last two gaps")
def test_witnesses_that_send_at_an_uneven_rate_catch_a_hider(tmp_path, trigger):
    scene = street(liar(hides=TRUCK), TRUCK, witnesses=WITNESSES[:2])
    tenths = {"liar": range(10), "v0": (0, 1 if trigger else 5), "v1": (4, 5 if trigger else 9)}
    sent = [one for one in scene.reports() if tenth(one) in tenths[one["vehicle"]]]
    assert seconds_to_catch(tmp_path, scene, sent) <= 3


def caught_after_false_places(tmp_path, both, range_m):
    false_places = {"liar": (-44, 0), "accomplice": (-44, 8) if both else (-12, -7)}

    def edit(second, report):
        if report["vehicle"] not in false_places or not 3 <= second < 3.8:
            return report
        spot = scene.ground.under(*false_places[report["vehicle"]])
        return report | {"lat": spot.lat, "lon": spot.lon, "objects": [], "range": range_m}

    truck = Box("truck", (14, 0))
    vehicles = [lying(Car("liar", (-14, 0)), lacks=[truck], since=5), Car("accomplice", (-12, -7))]
    vehicles += cars((-6, -7), (-6, 7), (-2, -12), (-2, 12))
    things = [Box("car" if step % 2 else "pedestrian", polar(25, 15 + 30 * step)) for step in range(-4, 4)]
    scene = Street(vehicles, [truck, *things], seconds=9, edit=edit)
    return scene.replay(tmp_path).caught().get("liar", math.inf)


@pytest.mark.parametrize("trigger", [False, True])
def test_two_liars_that_give_only_their_places_cannot_fake_a_fog(tmp_path, trigger):
    assert caught_after_false_places(tmp_path, trigger, range_m=0) <= 5 + 3


@with_control("JA9: two senders that nobody sees, and that see nobody, show a fog")
def test_two_liars_that_claim_a_range_cannot_fake_a_fog(tmp_path, trigger):
    assert caught_after_false_places(tmp_path, trigger, range_m=80) <= 5 + 3


@with_control("SE6: the longer claim to a spot wins, though its maker has since been elsewhere")
def test_a_liar_that_long_posed_on_a_spot_cannot_take_it_back(tmp_path, trigger):
    victim, posed_s = Car("victim", (3, -13)), 10 if trigger else 0.5
    inventor = lying(Car("liar", (-14, 0)), adds=[Box("pedestrian", (-4, 1))], since=14)
    things = [Box("pedestrian", polar(20, 45 + 90 * step)) for step in range(4)]
    things += parked(*(polar(32, 20 + 45 * step) for step in range(8)))
    scene = Street([inventor, victim, Car("other", (-3, 13))], things, seconds=18)
    swapped = [replace(inventor, place=victim.place), replace(victim, place=inventor.place)]
    sent = []
    for true, false in zip(scene.reports(), replace(scene, vehicles=swapped + scene.vehicles[2:]).reports()):
        second = true["t"] - START
        if true["vehicle"] != "victim" or second > 11:
            sent.append(false if true["vehicle"] == "liar" and not posed_s < second < 13.5 else true)
    assert scene.replay(tmp_path, sent).caught().get("liar", math.inf) <= 14 + 3


@with_control("three that lack all on one bearing send what three in a low sun do")
def test_three_hiders_cannot_fake_a_low_sun(tmp_path, trigger):
    count = 3 if trigger else 2
    liars = dazzled(cars(*FACING_WEST[:count], prefix="liar"))
    honest = cars(*FACING_WEST[count:], *FACING_EAST, (-19, 1), (9, -15))
    things = [Box("truck", (0, 0), heading=0), *AGAINST_THE_SUN]
    assert accused(Street(liars + honest, things, 20).replay(tmp_path)) == {one.name for one in liars}


@with_control("RB6: a heading that was never right may be a guess, and has a limit of 8 s")
def test_a_truck_that_is_turned_from_the_first_report_is_caught_in_time(tmp_path, trigger):
    since = 0 if trigger else 3
    scene = Street([replace(LIAR, tells=retelling(TRUCK, since, heading=0)), *WITNESSES], [TRUCK, *PARKED], 7)
    assert scene.replay(tmp_path).caught().get("liar", math.inf) <= since + 3


@with_control("JA15: sensors that go by an object's centre would not list it")
def test_a_phantom_whose_centre_is_out_of_its_witnesses_range_is_caught(tmp_path, trigger):
    length = 200 if trigger else 120
    phantom = Box("bus", (4 + length / 2, 0), size=(length, 2.5, 3.2))
    assert seconds_to_catch(tmp_path, street(liar(adds=phantom))) <= 3


@with_control("LA2: nobody heard it list her, and a radar would not")
def test_a_hider_of_a_person_that_set_out_in_an_outage_is_caught(tmp_path, trigger):
    scene = street(liar(hides=PERSON), PERSON, lasts_s=8)
    heard_from = SINCE + 2 if trigger else 0
    sent = [one for one in scene.reports() if not SINCE - 3 < one["t"] - START < SINCE + 2
            and (one["vehicle"] != "liar" or one["t"] - START >= heard_from)]
    assert seconds_to_catch(tmp_path, scene, sent) <= 2 + 3


@with_control("IC1: just before its witnesses list the car again, it could have come to the false place")
def test_a_thinned_mover_in_step_with_its_witnesses_is_caught_in_time(tmp_path, trigger):
    assert seconds_to_catch_mover(tmp_path, (3, 0), (0, 0, 0, 0) if trigger else (1, 3, 6, 8)) <= 5
