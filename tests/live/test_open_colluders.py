"""Colluders that are outnumbered, and invent several objects."""

import math

from open_bug import with_control
from sketch import Sketch, Thing, ring


@with_control("EH4: each phantom casts a shadow on the others")
def test_three_that_invent_eight_cars_get_none_of_five_honest_vehicles_flagged(tmp_path, trigger):
    turns = [index * math.pi / 4 for index in range(8 if trigger else 1)]
    phantoms = [Thing("car", (10.5 * math.cos(turn), 10.5 * math.sin(turn))) for turn in turns]
    vehicles = ring(8, (0, 0), 30)
    for liar in vehicles[:3]:
        liar.tells = lambda second, seen: seen + phantoms * (second > 4)
    assert Sketch(vehicles, [], 14).replay(tmp_path).caught().keys() <= {"v0", "v1", "v2"}
