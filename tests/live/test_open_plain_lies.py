"""One liar before able witnesses, that is still caught late or never."""

import random
from dataclasses import replace

from open_bug import with_control
from street import Box, Car, Shaped, cars
from test_plain_lies import PERSON, TRUCK, liar, seconds_to_catch, street

BUS = Box("bus", (0, -2.05))
ALONG_THE_BUS = cars((-14, 3.5), (-27, 7), (16, 3.5), (27, 7))


@with_control("JA11: witnesses that slip may all have lost her against the bus")
def test_a_person_is_invented_beside_a_bus_among_witnesses_that_slip(tmp_path, trigger):
    draw = random.Random(1)

    def drop(second, report):
        slips = trigger and report["vehicle"] != "liar"
        return report | {"objects": [one for one in report["objects"] if draw.random() >= 0.02 * slips]}

    scene = street(liar(Car("liar", (-32, 3.5)), adds=PERSON), BUS, witnesses=ALONG_THE_BUS, edit=drop)
    assert seconds_to_catch(tmp_path, scene) <= 3


@with_control("JA5: honest sensors list such an end of a truck")
def test_a_box_as_high_as_a_deck_does_not_stand_for_a_truck(tmp_path, trigger):
    box = Box("unknown", (9, 0), heading=0, size=(2, 0.5, 1 if trigger else 0.1))
    assert seconds_to_catch(tmp_path, street(liar(hides=TRUCK, adds=box), TRUCK)) <= 3


@with_control("G10: a make that is not yet known may see nothing over a car")
def test_a_bus_hides_a_truck_behind_a_car_just_ahead(tmp_path, trigger):
    hider = liar(Shaped("liar", (-20, 0), box=BUS), hides=TRUCK)
    ahead = Box("car", (-10, 0 if trigger else 4))
    assert seconds_to_catch(tmp_path, street(hider, TRUCK, ahead)) <= 3


@with_control("JA16: a noisy sensor may misplace a far person by metres")
def test_a_far_phantom_does_not_pass_for_a_person_that_a_noisy_sensor_omits(tmp_path, trigger):
    real = replace(PERSON, place=(0, -4.5))
    inventor = liar(Car("liar", (-60, 0)), hides=real, adds=PERSON)
    assert seconds_to_catch(tmp_path, street(inventor, real, noise_m=0.25 if trigger else 0.08)) <= 3
