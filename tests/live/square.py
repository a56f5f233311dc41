"""A liar and four witnesses round an open square, with bystanders farther out."""

import math
from dataclasses import replace

from street import Box, Car, Street, accused, cars

SINCE, SECONDS = 3, 15
TRUCK, PERSON = Box("truck", (0, 0), heading=0), Box("pedestrian", (0, 0))
LIAR = Car("liar", (-20, 0))
WITNESSES = cars((-6, 18), (16, 11), (17, -10), (-5, -18))
BYSTANDERS = [
    Box("car" if n % 3 else "pedestrian", (metres * math.cos(angle), metres * math.sin(angle)))
    for n in range(20)
    for metres, angle in [(29 + 7 * (n % 2), math.radians(9 + 18 * n))]
]
# A quieter square, for honest vehicles.
RING = cars((-17, 7), (-6, -18), (17, -8), (7, 18))
PARKED = [Box("car", place) for place in [(-32, 24), (34, 22), (30, -27), (-28, -29)]]


def lying(lacks=(), adds=(), liar=LIAR):
    def tells(second, seen):
        return seen if second < SINCE else [thing for thing in seen if thing not in lacks] + list(adds)

    return replace(liar, tells=tells)


def claiming(**fields):
    """An edit of the liar's own fields, once it lies."""
    return lambda second, one: one | fields if one["vehicle"] == "liar" and second >= SINCE else one


def assert_caught(folder, liar, things, witnesses=WITNESSES, others=BYSTANDERS, **street):
    assert accused(Street([liar, *witnesses], things + others, SECONDS, **street).replay(folder)) == {"liar"}
