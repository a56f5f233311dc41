"""What a sender's perception regions cost, and a stranger's object beside a passing track."""

import random
from collections import Counter
from dataclasses import replace

import pytest
from carried_street import carried, play
from open_bug import require
from square import BYSTANDERS, LIAR, PARKED, PERSON, SINCE, TRUCK, WITNESSES, lying
from street import Box, Car, Street, cars, statuses
from test_open_gateway_lists import CAUGHT, ORANGE, as_orange, tick_of
from test_open_gateway_pacing import ALL_ROUND, NO_HEADING, facing
from test_translation import others

COLLUDERS = [lying(adds=[PERSON], liar=car) for car in cars((-20, 0), (-17, -12), (5, 22), prefix="liar")]
CARRIED = [replace(car, fields=ORANGE) for car in WITNESSES]


def blind(places, radius_m):
    def region(east_m, north_m):
        centre = {"x_coordinate": 100 * east_m, "y_coordinate": 100 * north_m}
        shape = {"circular": {"radius": 10 * radius_m, "shape_reference_point": centre}}
        return {"perception_region_confidence": 10, "perception_region_shape": shape}

    return {"perception_region_container": [region(*place) for place in places]}


def by_part(containers):
    """Makes a function of a tick from one of a message's number among that tick's."""
    sent = Counter()

    def of_tick(tick):
        sent[tick] += 1
        return containers(sent[tick] - 1)

    return of_tick


def with_late_regions(folder, street, every):
    """One list in so many is followed by a CPM of its date, which has only a blind region far off."""
    reports = [part for one in street.reports() if "format" in one
               for part in [one, one | {"objects": []}][: 1 if tick_of(one) % every else 2]]
    containers = by_part(lambda part: blind([(-70, 0)], 3) if part % 2 else ALL_ROUND)
    with carried(folder, street) as exchange:
        events = as_orange(exchange, street, lambda tick: ALL_ROUND if tick % every else containers(tick),
                           reports)
        return play(exchange, street, others(street), events)


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_creeping_hider_with_no_heading_and_a_blind_region_behind_it_is_flagged(tmp_path, trigger):
    def containers(tick):
        return facing(NO_HEADING) | blind([(-25, 0)], 15) | ({} if tick % 10 else ALL_ROUND)

    liar = replace(LIAR, place=(-26, 0), velocity=(1 if trigger else 0, 0), fields=ORANGE)
    street = Street([lying(lacks=[TRUCK], liar=liar), *WITNESSES], [TRUCK, *PARKED], seconds=9)
    with carried(tmp_path, street) as exchange:
        log = play(exchange, street, others(street), as_orange(exchange, street, containers))
    assert log.flagged >= CAUGHT


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_witnesses_with_no_heading_and_a_blind_region_elsewhere_verify_no_phantom(tmp_path, trigger):
    dice, wander_m = random.Random(3), 0.2 if trigger else 0
    places = {car.name: car.place for car in CARRIED}

    def wandering(second, report):
        if "format" not in report:
            return report
        at = street.ground.under(*(metres + dice.gauss(0, wander_m) for metres in places[report["vehicle"]]))
        return report | {"lat": at.lat, "lon": at.lon}

    def containers(tick):
        return facing(NO_HEADING) | blind([(24, 0)], 9) | ({} if tick % 10 else ALL_ROUND)

    street = Street([*COLLUDERS, *CARRIED], BYSTANDERS, seconds=7, edit=wandering)
    with carried(tmp_path, street) as exchange:
        log = play(exchange, street, others(street), as_orange(exchange, street, containers))
    require("unverified" in statuses(log, PERSON, SINCE), "the phantom is in no scene")
    assert "verified" not in statuses(log, PERSON, SINCE)


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_hider_that_sends_a_region_after_each_third_list_is_flagged_in_time(tmp_path, trigger):
    liar = lying(lacks=[TRUCK], liar=replace(LIAR, fields=ORANGE))
    street = Street([liar, *WITNESSES], [TRUCK, *PARKED], seconds=SINCE + 4)
    assert with_late_regions(tmp_path, street, 3 if trigger else 1).flagged >= CAUGHT


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_witnesses_that_send_a_region_after_each_third_list_verify_no_phantom(tmp_path, trigger):
    street = Street([*COLLUDERS, *CARRIED], BYSTANDERS, seconds=7)
    log = with_late_regions(tmp_path, street, 3 if trigger else 1)
    require("unverified" in statuses(log, PERSON, SINCE), "the phantom is in no scene")
    assert "verified" not in statuses(log, PERSON, SINCE)


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_parts_that_each_give_their_own_regions_leave_their_objects_or_a_mark(tmp_path, trigger):
    def containers(part):
        return ALL_ROUND | blind([(3 * place - 60, -20 - 4 * part * trigger) for place in range(40)], 1)

    people = [Box("pedestrian", (8 * place - 50, 20)) for place in range(8)]
    street = Street([Car("honest", (-20, 0), fields=ORANGE), Car("far", (200, 0))], people, seconds=4)
    reports = [one | {"objects": one["objects"][part::8]}
               for one in street.reports() if "format" in one for part in range(8)]
    with carried(tmp_path, street) as exchange:
        events = as_orange(exchange, street, by_part(containers), reports)
        log = play(exchange, street, others(street), events)
    require("unverified" in statuses(log, people[0], 2), "the first part is in no scene")
    assert None not in statuses(log, people[-1], 2)


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_thinned_strangers_parked_car_stays_when_another_car_passes_it(tmp_path, trigger):
    parked = Box("car", (0, 2.2 if trigger else 3))
    stranger = Car("stranger", (-10, 25), tells=lambda second, _: [parked] * (round(10 * second) % 10 == 0))
    passing = Car("passing", (-48, 0), velocity=(12, 0), tells=lambda second, seen: [])
    street = Street([passing, stranger, Car("far", (200, 0))], [parked], seconds=6)
    with carried(tmp_path, street, ["stranger"]) as exchange:
        log = play(exchange, street)
    require("unverified" in statuses(log, parked, 2), "the car is in no scene")
    assert log.always_shows(parked, since=2, within=3.6)
