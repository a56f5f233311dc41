"""Honest vehicles that send a liar's very reports, and so must not be flagged. Each bounds a known issue."""

import math
from dataclasses import dataclass, replace

import pytest
from alike import adding, as_sent, demand_alike, lacking, of_make, replay_alike
from open_bug import open_bug, with_control
from sketch import Sketch, Thing, Vehicle, lying, ring
from square import BYSTANDERS, LIAR, PARKED, RING, TRUCK, WITNESSES
from street import Box, Car, Shaped, Street, accused, cars, statuses
from test_open_converted_hiders import flagged_in, through_cpms
from test_open_gateway_lists import OWN
from weight import without_weight

SINCE = 4


@dataclass
class Passing(Box):
    """It is indoors, and so far from anyone's view, outside this span of seconds."""

    span: tuple = ()

    def at(self, second):
        return super().at(second) if self.span[0] <= second < self.span[1] else [0, 1000]


@dataclass
class Masted(Car):
    """Its sensor looks over people."""

    def in_sight(self, second, things):
        people = [one for one in things if one.kind == "pedestrian"]
        return people + super().in_sight(second, [one for one in things if one not in people])


def later(second):
    return second >= SINCE


@open_bug("NA8: a list shows that it leaves senders out only by lacking two at once in a good view")
def test_a_list_that_leaves_out_all_senders_and_the_hider_of_the_only_near_one(tmp_path):
    truck, one = Shaped("truck", (0, 0), box=Box("truck", (0, 0))), Car("v", (-18, 0), fields={"range": 45})
    sparing = replace(one, tells=lambda second, seen: [box for box in seen if box in PARKED])
    hider, others = replace(one, tells=lacking(truck.body())), [truck, *cars((38, 5), (38, -5))]
    honest, plot = (Street([each, *others], PARKED, 12) for each in (sparing, hider))
    log = replay_alike(tmp_path, honest, plot)
    assert not accused(log) and statuses(log, truck.body(), 1) <= {"verified", "unverified"}


@without_weight("v", "lost_position")
@with_control("Q6: the judge takes it for the inventor")
def test_a_car_that_is_one_car_out_in_an_even_lane_and_an_inventor(tmp_path, trigger):
    """In the control, it owns to a poor fix."""
    fields = {"range": 24} | ({} if trigger else {"sigma": 4})
    beside = [Vehicle(f"w{index}", place) for index, place in enumerate([(-20, 25), (0, -25), (20, 25)])]

    def street(own_row, tells):
        lane = [Thing("car", (7.5 * row, 0)) for row in range(-3, 4) if row != own_row]
        return Sketch([Vehicle("v", (7.5 * own_row, 0), fields=fields, tells=tells), *beside], lane, 9)

    lost, plot = street(0, lacking()), street(1, adding(Thing("car", (30, 0))))
    believed = lost.ground.under(7.5, 0)
    fix = {"lat": believed.lat, "lon": believed.lon}
    reports = [report | fix if report["vehicle"] == "v" else report for report in lost.reports()]
    if as_sent(reports) != as_sent(plot.reports()):
        pytest.fail("the two streets can be told apart")
    assert not accused(lost.replay(tmp_path, reports))


def falling_silent(vehicles):
    """Their radios fail just after the lie begins. Others still see their bodies, which come second."""
    at = SINCE + 0.5
    return ([replace(one, sends=lambda second: second < at) for one in vehicles],
            [Passing("car", one.place, span=(at, 99)) for one in vehicles])


# WD2
@without_weight("v0 v4 v5 v6", "in_doubt")
def test_a_majority_whose_radios_fail_and_accomplices_that_fall_silent(tmp_path):
    """Each vehicle is honest in one of the streets, so none may be flagged."""
    truck, vehicles = Passing("truck", (0, 0), span=(SINCE, 99)), ring(7)
    vehicles[1:4], bodies = falling_silent(vehicles[1:4])
    hiders = [lying(one, hides=truck) for one in vehicles[:4]]
    inventors = [lying(one, adds=truck, when=later) for one in vehicles[4:]]
    honest = Sketch(vehicles[:4] + inventors, bodies + PARKED, 20)
    plot = Sketch(hiders + vehicles[4:], [truck, *bodies, *PARKED], 20)
    assert not accused(replay_alike(tmp_path, honest, plot))


@without_weight("v0", "in_doubt")
@with_control("WD2: with no make, the one that is left is taken for an inventor")
def test_two_lidars_of_which_one_fails_and_two_inventors_in_a_street_without_people(tmp_path, trigger):
    person, vehicles = Passing("pedestrian", (0, 0), span=(SINCE, 99)), ring(4)
    vehicles[1:2], bodies = falling_silent(vehicles[1:2])
    lidars = of_make("" if trigger else "lidar", *vehicles[:2])
    cameras = [replace(one, tells=lacking(person)) for one in vehicles[2:]]
    inventors = [lying(one, adds=person, when=later) for one in lidars]
    honest = Sketch(lidars + cameras, [person, *bodies, *PARKED], 20)
    assert not accused(replay_alike(tmp_path, honest, Sketch(inventors + vehicles[2:], bodies + PARKED, 20)))


# CJ3
def test_a_truck_behind_a_person_and_a_hider_that_sees_over_her(tmp_path):
    truck, person = Box("truck", (0, 30), heading=0), Box("pedestrian", (0, 2.5))
    witnesses = cars((-14, 14), (15, 12), (-16, 34), (17, 28))
    honest = Street([Car("v", (0, 0)), *witnesses], [truck, person], 12)
    plot = replace(honest, vehicles=[Masted("v", (0, 0), tells=lacking(truck)), *witnesses])
    assert truck in plot.vehicles[0].in_sight(0, plot.things)
    assert not accused(replay_alike(tmp_path, honest, plot))


# WD3
@pytest.mark.parametrize("kind", ["pedestrian", "car"])
def test_the_last_witness_of_what_others_lose_for_3_s_and_one_that_goes_on_listing_it(tmp_path, kind):
    real, gone = Box(kind, (0, 0)), Passing(kind, (0, 0), span=(0, SINCE))
    last, *others = ring(4)
    losing = [replace(one, tells=lacking(real, when=later)) for one in others]
    honest = Sketch([last, *losing], [real, *PARKED], SINCE + 3)
    plot = Sketch([replace(last, tells=adding(real, later)), *others], [gone, *PARKED], SINCE + 3)
    assert not accused(replay_alike(tmp_path, honest, plot))


def briefly(second):
    return SINCE <= second < SINCE + 1.2


# JH2
def test_a_ghost_where_a_person_then_steps_out_and_a_phantom_that_she_bears_out(tmp_path):
    ghost, person = Box("pedestrian", (0, 0)), Passing("pedestrian", (0, 0), span=(SINCE + 1.2, 99))
    liar = lying(RING[0], hides=person, adds=ghost, when=later)
    honest, plot = (Street([one, *RING[1:]], [person, *BYSTANDERS], 20)
                    for one in (replace(RING[0], tells=adding(ghost, briefly)), liar))
    log = replay_alike(tmp_path, honest, plot)
    assert not accused(log) and log.trusts("v0")[-1][1] >= 0.8


# JH2
def test_a_lapse_just_before_a_truck_goes_indoors_and_a_hider_that_never_stops(tmp_path):
    truck = Passing("truck", (0, 0), span=(0, SINCE + 1.2))
    lapsing, hider = (replace(RING[0], tells=lacking(truck, when=when)) for when in (briefly, later))
    honest, plot = (Street([one, *RING[1:]], [truck, *BYSTANDERS], 20) for one in (lapsing, hider))
    log = replay_alike(tmp_path, honest, plot)
    assert not accused(log) and log.trusts("v0")[-1][1] >= 0.5


# VF7
def test_an_unsure_sensor_that_misses_a_truck_and_a_hider_that_calls_its_sensor_unsure(tmp_path):
    """The honest one misses whatever is in a patch of fog."""
    sensor = OWN | {"perception_region_shape": {"circular": {"radius": 800}},
                    "perception_region_confidence": 40}
    containers = {"originating_vehicle_container": {"orientation_angle": {"value": 900}},
                  "sensor_information_container": [sensor]}

    def dimly(second, seen):
        return [box for box in seen if not later(second) or math.hypot(*box.place) > 10]

    honest, plot = (Street([replace(LIAR, tells=tells), *WITNESSES], [TRUCK, *BYSTANDERS], 11)
                    for tells in (dimly, lacking(TRUCK, when=later)))
    demand_alike(plot, honest)
    assert not flagged_in(tmp_path, honest, lambda reports: through_cpms(tmp_path, reports, containers))


@open_bug("CJ2: an outage may delay the flag of a steady phantom by half a second only")
def test_two_ghosts_whose_whole_pause_is_lost_and_a_steady_phantom(tmp_path):
    person, (one, *others) = Thing("pedestrian", (0, 0)), ring(4)

    def street(lists):
        cut_off = replace(one, tells=adding(person, lists), sends=lambda second: not 5.3 < second < 7.5)
        return Sketch([cut_off, *others], PARKED, 8.8)

    honest = street(lambda second: later(second) and not 5.3 < second < 7.5)
    assert not replay_alike(tmp_path, honest, street(later)).flags
