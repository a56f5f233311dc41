"""What excuses a gateway's sender, and what it takes for a part of a list."""

import random
from dataclasses import replace

import pytest
from carried_street import carried, play, write_senders
from open_bug import require
from square import LIAR, PARKED, TRUCK, WITNESSES, lying
from street import Box, Street, cars, statuses
from test_open_gateway_lists import CAUGHT, ORANGE, as_orange, halves, tick_of
from test_open_gateway_pacing import ALL_ROUND, NO_HEADING, facing, paced
from test_translation import orange_object, others, sensor


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_standing_hider_with_no_heading_and_a_wandering_fix_is_flagged(tmp_path, trigger):
    dice, wander_m = random.Random(3), 0.2 if trigger else 0

    def wandering(second, report):
        if "format" not in report:
            return report
        at = street.ground.under(-20 + dice.gauss(0, wander_m), dice.gauss(0, wander_m))
        return report | {"lat": at.lat, "lon": at.lon}

    def containers(tick):
        return facing(NO_HEADING) | ({} if tick % 10 else {"sensor_information_container": [sensor(0, 1800)]})

    liar = lying(lacks=[TRUCK], liar=replace(LIAR, fields=ORANGE | {"fov": 180}))
    street = Street([liar, *WITNESSES], [TRUCK, *PARKED], seconds=9, edit=wandering)
    with carried(tmp_path, street) as exchange:
        log = play(exchange, street, others(street), as_orange(exchange, street, containers))
    assert log.flagged >= CAUGHT


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_thinned_sender_that_loses_a_part_of_three_lists_is_not_flagged(tmp_path, trigger):
    def parts(report):
        second, tenth = divmod(tick_of(report), 10)
        if tenth != 0:
            return [report | {"objects": []}]
        return halves(report)[: 1 if trigger else 0] if 4 <= second < 7 else halves(report)

    honest = replace(LIAR, name="honest", fields=ORANGE | {"thinned": True})
    street = Street([honest, *WITNESSES], [TRUCK, Box("car", (-50, 0)), *PARKED], seconds=9)
    reports = [part for one in street.reports() if "format" in one for part in parts(one)]
    with carried(tmp_path, street) as exchange:
        events = as_orange(exchange, street, lambda tick: ALL_ROUND, reports)
        log = play(exchange, street, others(street), events)
    assert log.flagged == set()


def test_a_sender_with_a_least_range_is_not_judged_by_half_a_list(tmp_path, monkeypatch):
    def with_least_range(path, *given):
        head, *rows = write_senders(path, *given).read_text().splitlines()
        path.write_text(f"{head},min_range_m\n" + "".join(f"{row},40\n" for row in rows))
        return path

    monkeypatch.setattr("carried_street.write_senders", with_least_range)
    honest = replace(LIAR, name="honest", fields=ORANGE)
    street = Street([honest, *WITNESSES], [PARKED[0], TRUCK, *PARKED[1:]], seconds=8)
    with carried(tmp_path, street) as exchange:
        log = play(exchange, street, others(street), paced(exchange, street, 2, 0.05))
    assert log.flagged == set()


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_person_who_is_listed_twice_under_one_date_is_one_object(tmp_path, monkeypatch, trigger):
    person = Box("pedestrian", (3, 7))
    senders = cars((-20, 0), (-6, 18), (16, 11), fields=ORANGE, tells=lambda second, seen: [person])
    street = Street([*senders, *cars((200, 0), prefix="far")], [person], seconds=5)
    monkeypatch.setattr("test_open_gateway_lists.orange_object",
                        lambda one: orange_object(one) | {"object_id": 7})
    with carried(tmp_path, street) as exchange:
        # Each is dated by its sender's last fix, of which there are five a second.
        events = [(second, lambda at, send=send, age_s=age_s: send(at - age_s))
                  for second, send in as_orange(exchange, street, lambda tick: ALL_ROUND)
                  for age_s in [int(10 * second + 0.01) % 2 / 10 * trigger]]
        log = play(exchange, street, others(street), events)
    require("verified" in statuses(log, person, 2), "she is never verified")
    assert max(len(log.find(scene, person, within=2)) for scene in log.between(2)) == 1
