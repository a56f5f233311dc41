"""Where witnesses list only one end of a truck, a liar may say what it likes about the rest."""

from open_bug import with_control
from street import Box, Car, Street, accused, cars
from test_ends_of_trucks import PARKED, SINCE, TRUCK, WEST, end, listing


@with_control("RW1: any end in line excuses a miss of the end that the liar faces")
def test_a_liar_that_moves_the_end_that_it_faces_is_caught(tmp_path, trigger):
    moved = Box("truck", (9, 0), size=(4, 2.5, 3.5))

    def tells(second, seen):
        return listing(*([moved] * trigger if second >= SINCE else [end(-1)]))(second, seen)

    vehicles = [Car("liar", (-18, 3), tells=tells), *cars(*WEST, tells=listing(end(-1)))]
    assert accused(Street(vehicles, [TRUCK, *PARKED], 12).replay(tmp_path)) == {"liar"}


@with_control("RW2: an end that is stretched over empty road is accepted, and casts a shadow")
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
