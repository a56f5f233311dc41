"""What spares a vehicle, or withholds a verdict, is known to one leader alone."""

from dataclasses import replace

import pytest
import test_lists_without_senders as sparing
from open_bug import with_control
from street import Box, Car, Shaped, Street, accused, cars, statuses
from test_mixed_fleet import SINCE, circle, hazy_street, in_fog, thinned
from test_open_boundaries import divided
from test_open_changes_of_leader import play
from test_visibility import PARKED


@pytest.mark.parametrize("trigger", [False, True])
def test_a_handover_before_an_outage_of_most_witnesses_radios_verifies_no_phantom(tmp_path, trigger):
    phantom = Box("car", (0, 0))
    honest = cars((-14, -2), (15, 2), (2, -15), (-2, 16), (-16, -9))
    liars = cars((20, 12), (-19, 13), (16, -17), prefix="liar",
                 tells=lambda second, seen: seen + [phantom] * (second > 6.5))

    class InAnOutage(Street):
        def reports(self):
            reports = super().reports()
            return [one for one in reports if "liar" in one["vehicle"] or one["t"] < reports[0]["t"] + 5]

    log = play(tmp_path, InAnOutage(honest + liars, PARKED, 11), 3.5 * trigger)
    assert "verified" not in statuses(log, phantom, 6)


def list_without_senders(speed):
    moving = {"velocity": (speed, 0)}
    truck = Shaped("truck", (0, 0), box=Box("truck", (0, 0), **moving), **moving)
    lister = Car("sparing", (-18, 0), **moving,
                 tells=lambda _, seen: [one for one in seen if one in sparing.PARKED])
    gone = cars((-24, -5), (-25, 6), prefix="gone", sends=lambda second: second < 2, **moving)
    return Street([lister, truck, *gone, *cars((38, 5), (38, -5), **moving)], sparing.PARKED, 10)


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_handover_flags_no_list_that_never_has_a_sender(tmp_path, trigger):
    assert not play(tmp_path, list_without_senders(0), 3 * trigger).caught()


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_boundary_flags_no_list_that_never_has_a_sender(tmp_path, trigger):
    assert not accused(divided(list_without_senders(3), -9, 1 + trigger).replay(tmp_path))


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_handover_flags_no_lidar_in_a_haze(tmp_path, trigger):
    (lidar,) = in_fog([Car("lidar", (-30, 8))], 25, SINCE)
    assert not play(tmp_path, hazy_street(lidar, Box("truck", (0, 0)), 3), 4 * trigger).caught()


@with_control("RH9: a move of 3 m from afar is caught only if this leader has seen it jump")
def test_a_thinned_sender_that_moves_a_car_from_its_first_listing_is_caught(tmp_path, trigger):
    car = Box("car", (0, 0), fields={"id": 7})

    def tells(second, seen):
        lies = trigger or second >= 3
        return [replace(car, place=(0, 3)) if one is car and lies else one for one in seen]

    vehicles = [thinned(Car("liar", (-42, -9), tells=tells)), *cars(*circle(3, 18))]
    assert accused(Street(vehicles, [*PARKED, car], 20).replay(tmp_path)) == {"liar"}
