"""Where witnesses list only one end of a truck, a liar still answers for the rest."""

import pytest
from street import Box, Car, Street, accused, cars
from test_ends_of_trucks import PARKED, SINCE, TRUCK, WEST, end, listing


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_liar_that_moves_the_end_that_it_faces_is_caught(tmp_path, trigger):
    moved = Box("truck", (9, 0), size=(4, 2.5, 3.5))

    def tells(second, seen):
        return listing(*([moved] * trigger if second >= SINCE else [end(-1)]))(second, seen)

    vehicles = [Car("liar", (-18, 3), tells=tells), *cars(*WEST, tells=listing(end(-1)))]
    assert accused(Street(vehicles, [TRUCK, *PARKED], 12).replay(tmp_path)) == {"liar"}


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_liar_that_hides_a_person_behind_a_stretched_end_is_caught(tmp_path, trigger):
    person = Box("pedestrian", (-12, -4))
    told = Box("truck", (-11, 0), size=(18, 2.5, 3.5)) if trigger else end(-1)

    def tells(second, seen):
        if second < SINCE:
            return listing(end(-1))(second, seen)
        return listing(told)(second, [one for one in seen if one is not person])

    witnesses = cars((-24, -6), (-20, -12), (-12, -16), (-28, -14), tells=listing(end(-1)))
    street = Street([Car("liar", (-12, 10), tells=tells), *witnesses], [TRUCK, person, *PARKED], 12)
    assert accused(street.replay(tmp_path)) == {"liar"}
