"""A liar fills its table of pairs with runs that are strong, and end before they can convict."""

import math

from open_bug import require, with_control
from sketch import Sketch, Thing, Vehicle


@with_control("FX3: twelve runs that flicker shut out a hidden truck")
def test_a_hider_is_caught_though_it_keeps_renaming_parked_cars(tmp_path, trigger):
    def box(kind, place, size):
        sides = dict(zip(("length", "width", "height"), size))
        return Thing(kind, place, fields={"heading": 90, "sigma": 0.3, **sides})

    truck = box("truck", (0, -16), (9, 2.5, 3.5))
    parked = [box("car", (6 * n - 36, north), (4.5, 1.8, 1.5)) for north in (32, 36) for n in range(1, 12)]
    renamed = parked[: 18 if trigger else 8]

    def tells(second, seen):
        due = [one for n, one in enumerate(renamed) if second > 5 and (round(second * 10) + 3 * n) % 8 < 2]
        return [box("pedestrian", one.place, (0.6, 0.6, 1.7)) if one in due else one
                for one in seen if one is not truck or second < 8]

    sensor = {"range": 50, "sigma": 0.3}
    places = [(-15, 0), (20, 0), (8, 25), (-14, 22)]
    witnesses = [Vehicle(f"w{n}", place, fields=sensor) for n, place in enumerate(places)]
    liar = Vehicle("liar", (0, 0), fields=sensor, tells=tells)
    log = Sketch([liar, *witnesses], [truck, *parked], seconds=20, noise_m=0.05).replay(tmp_path)
    require(set(log.caught()) <= {"liar"}, "a witness is accused")
    assert log.caught().get("liar", math.inf) < 11.5
