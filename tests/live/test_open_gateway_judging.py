"""Open bugs in how a gateway's senders are judged."""

import itertools
from dataclasses import dataclass, replace

import pytest
from carried_street import carried, play
from client_kit import enrol, kit
from exchange import BROKER
from sketch import START
from square import LIAR, PARKED, PERSON, TRUCK, WITNESSES, lying
from street import Box, Car, Street, statuses

HIDER = lying(lacks=[TRUCK])
CAUGHT = {("liar", "hidden")}


def thinned(car, ticks, sends_empty_lists):
    """Each standing object is due once a second, at one of these tenths."""
    places = [one.place for one in (TRUCK, LIAR, *WITNESSES, *PARKED)]
    due = dict(zip(places, itertools.cycle(ticks)))

    def tells(second, seen):
        return [one for one in car.tells(second, seen) if due[one.place] == int(second * 10 + 0.001) % 10]

    return replace(car, tells=tells, fields={"thinned": True, "sends_empty_lists": sends_empty_lists})


def sent(street):
    return [one for one in street.reports() if one["objects"] or one.get("sends_empty_lists", True)]


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_thinned_hider_is_flagged_unless_it_sends_only_when_an_object_is_due(tmp_path, trigger):
    """test_whole_lists.py has the honest sender that sends the same, and the loss of weight."""
    hider = thinned(HIDER, (0, 1, 2, 3, 6, 7), not trigger)
    street = Street([hider, *WITNESSES], [TRUCK, *PARKED], seconds=13)
    with carried(tmp_path, street) as exchange:
        assert play(exchange, street, sent(street)).flagged == (set() if trigger else CAUGHT)


@dataclass
class Parking(Box):
    """It drives west for a second, may then back up for one, and stands."""

    backs_m: float = 0

    def at(self, second):
        east = 3 * (1 - min(second, 1)) + self.backs_m * (min(max(second, 1), 2) - 2)
        return [self.place[0] + east, self.place[1]]


@dataclass
class Parker(Car):
    backs_m: float = 0

    def body(self):
        return Parking("car", self.place, heading=270, backs_m=self.backs_m)


@pytest.mark.parametrize("trigger", [False, True])
def test_cars_that_have_backed_up_refute_nobody_behind_them(tmp_path, trigger):
    parkers = [Parker(f"parker{index}", place, fields={"format": "sdsm", "fov": 120}, facing=(-1, 0),
                      backs_m=2.5 * trigger) for index, place in enumerate([(-14, 6), (-16, -7)])]
    street = Street([*parkers, Car("honest", (16, 3))], [PERSON, Box("pedestrian", (-40, 5))], seconds=8)
    with carried(tmp_path, street) as exchange:
        log = play(exchange, street)
    assert (statuses(log, PERSON, 3), log.flagged) == ({"unverified"}, set())


@pytest.mark.parametrize("trigger", [False, True])
def test_restarts_of_an_unused_broker_free_no_hider_on_udp(tmp_path, trigger):
    street = Street([thinned(HIDER, (0,), False), *WITNESSES], [TRUCK, *PARKED], seconds=13)
    with carried(tmp_path, street) as exchange:
        def restart(_):
            exchange.brokers[-1].kill()
            exchange.brokers[-1].wait()
            exchange.brokers.append(exchange.start(*exchange.brokers[0].args))

        restarts = [(second + 0.3, restart) for second in range(1, 13) if trigger]
        other_fleet = f'[[mqtt]]\nbroker = "{BROKER}"\ntopics = ["other-fleet/#"]'
        assert play(exchange, street, sent(street), restarts, other_fleet).flagged == CAUGHT


@pytest.mark.parametrize("trigger", [False, True])
def test_a_list_in_two_sdsms_loses_no_object_and_frames_nobody(tmp_path, trigger):
    person = Box("pedestrian", (-95, 0))
    honest = replace(LIAR, name="honest", fields={"format": "sdsm"})
    street = Street([honest, *WITNESSES], [TRUCK, person, *PARKED], seconds=6)

    def parts(report):
        lists = [report["objects"][2:], report["objects"][:2]]
        splits = trigger and report["vehicle"] == "honest"
        return [report | {"objects": part} for part in lists] if splits else [report]

    with carried(tmp_path, street) as exchange:
        log = play(exchange, street, [part for report in street.reports() for part in parts(report)])
    assert (statuses(log, person, 2), log.flagged) == ({"unverified"}, set())


@pytest.mark.parametrize("trigger", [False, True])
def test_witnesses_that_also_use_the_library_keep_their_weight(tmp_path, trigger):
    street = Street([HIDER, *WITNESSES], [TRUCK, *PARKED], seconds=10)
    with carried(tmp_path, street) as exchange:
        clients = {car.name: exchange.enter_context(kit.Client(enrol(exchange.cluster, tmp_path, car.name)))
                   for car in WITNESSES if trigger}

        def submitting(report):
            objects = [kit.Detection(kind=kit.Kind[one.pop("class").upper()], **one)
                       for one in report["objects"]]
            pose = [report[name] for name in ("lat", "lon", "heading", "speed")]
            return lambda at: clients[report["vehicle"]].submit(kit.Report(at, *pose, objects))

        copies = [(one["t"] - START, submitting(one))
                  for one in street.reports() if one["vehicle"] in clients]
        log = play(exchange, street, events=copies)
    assert ("verified" in statuses(log, TRUCK, 3), log.flagged) == (True, CAUGHT)


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_witnesses_that_send_only_when_an_object_is_due_verify_a_truck(tmp_path, trigger):
    witnesses = [thinned(car, (first, first + 1), not trigger) for car, first in zip(WITNESSES, (0, 3, 5, 8))]
    street = Street(witnesses, [TRUCK, *PARKED], seconds=7)
    with carried(tmp_path, street) as exchange:
        log = play(exchange, street, sent(street))
    verdicts = [one["status"] for scene in log.between(3) for one in log.find(scene, TRUCK)]
    assert verdicts.count("verified") > 0.8 * len(verdicts)
