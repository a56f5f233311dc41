"""A liar's trick that is seen through in one region."""

from street import Box, Car, Street, accused
from test_open_boundaries import divided
from test_open_trains_and_screens import PARKED, WITNESSES


def test_a_hider_cannot_set_its_own_record_aside_beyond_a_boundary(tmp_path):
    def edit(second, report):
        if report["vehicle"] != "liar" or not 3 <= second % 9 < 3.7:
            return report
        spot = street.ground.under(-33, -9)
        return report | {"lat": spot.lat, "lon": spot.lon, "objects": [], "range": 0}

    person = Box("pedestrian", (0, 0))
    liar = Car("liar", (-36, 0), tells=lambda second, seen: [o for o in seen if second < 5 or o != person])
    street = Street([liar, *WITNESSES], [person, *PARKED], 20, edit=edit)
    assert accused(divided(street, -20, 2).replay(tmp_path)) == {"liar"}
