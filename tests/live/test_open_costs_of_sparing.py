"""Where a rule that spares honest vehicles frees a liar, or stops short of an honest one."""

from dataclasses import replace

import pytest
import test_lists_without_senders as rows
from open_bug import require, with_control
from street import Box, Car, Shaped, Street, accused, cars, statuses
from test_open_spared_liars import WITNESSES
from test_open_trains_and_screens import beside_a_train
from test_spared_witnesses import PARKED, PERSON, among, slipping
from test_visibility import circle
from weight import without_weight

CONNECTED_TRUCK = Shaped("truck", (0, 0), box=Box("truck", (0, 0)))
CAUGHT = {("liar", "phantom")}


def without_senders(name, since=0):
    def tells(second, seen):
        return [one for one in seen if second < since or one in rows.PARKED]

    return Car(name, (-18, 0), tells=tells)


def inventing(vehicle, thing, since, until):
    return replace(vehicle, name="liar", tells=lambda at, seen: seen + [thing] * (since <= at < until))


def require_no_weight(log, since, until):
    require(all(trust < 0.5 for at, trust in log.trusts("liar") if since < at < until), "it has weight")


@with_control("NA8: a list shows that it leaves senders out only by lacking two at once in a good view")
def test_a_list_that_leaves_out_all_senders_is_not_flagged_for_the_only_near_one(tmp_path, trigger):
    gone = [] if trigger else cars((-24, -5), (-25, 6), prefix="gone", sends=lambda second: second < 2)
    vehicles = [without_senders("sparing"), CONNECTED_TRUCK, *gone, *cars((38, 5), (38, -5))]
    log = Street(vehicles, rows.PARKED, 12).replay(tmp_path)
    require(accused(log) <= {"sparing"}, "a witness is accused")
    assert not accused(log)


@with_control("NA8: a list that has never had a sender answers for none, as ETSI allows")
def test_a_hider_of_a_connected_truck_that_lists_no_sender_is_flagged(tmp_path, trigger):
    liar = without_senders("liar", 0 if trigger else 3)
    log = Street([liar, CONNECTED_TRUCK, *cars((-8, 7), (-7, -7), (16, 5))], rows.PARKED, 15).replay(tmp_path)
    require(statuses(log, CONNECTED_TRUCK.body(), 2) == {"verified"}, "the truck is not verified")
    assert log.flagged == {("liar", "hidden")}


@with_control("JA15: witnesses that list nothing of a train whose centre is in their range deny it")
def test_a_real_train_that_witnesses_lose_within_their_range_is_not_refuted(tmp_path, trigger):
    """Its centre is 55 to 72 m from them, and they see 48 m."""
    street, train = beside_a_train(120, lists_part=False, claimed_m=80 if trigger else 50)
    log = street.replay(tmp_path)
    require(accused(log) <= {"h"} and None not in statuses(log, train, 1), "it is lost, or a witness accused")
    assert not accused(log) and "refuted" not in statuses(log, train, 0)


@without_weight("liar", "in_doubt")
@with_control("JG1: a make that is not seen to detect such things proves nothing by denying one")
@pytest.mark.parametrize("thing", [PERSON, Box("unknown", (0, 0), size=(6, 2.4, 2.6))], ids=["person", "box"])
def test_an_inventor_that_only_another_make_denies_is_flagged(tmp_path, trigger, thing):
    vehicles = among("camera" if trigger else "lidar", inventing(Car("liar", None), thing, 4, 10))
    log = Street(vehicles, PARKED, 16).replay(tmp_path)
    require_no_weight(log, 7, 10)
    assert log.flagged == CAUGHT


@without_weight("liar", "in_doubt")
@with_control("JG4: for 10 s, three groups that have stopped sending may be seconders in an outage")
def test_an_inventor_is_flagged_though_three_groups_have_just_stopped(tmp_path, trigger):
    liar, *witnesses = cars(*circle(5, 21))
    gone = cars(*circle(3, 30, 1)[: 2 + trigger], prefix="gone", sends=lambda second: second < 5)
    log = Street([inventing(liar, PERSON, 6, 11), *witnesses, *gone], PARKED, 20).replay(tmp_path)
    require_no_weight(log, 9, 11)
    assert log.flagged == CAUGHT


@with_control("JG5: a sensor that slips is allowed more ghosts in a row")
@pytest.mark.parametrize("stays_s", [1.5, 2])
def test_a_phantom_that_hops_is_caught_in_six_seconds(tmp_path, trigger, stays_s):
    def tells(second, seen):
        place = circle(3, 4)[int((second - 10) // stays_s) % 3]
        return seen + [replace(PERSON, place=place)] * (second >= 10)

    liar = Car("liar", (-22, 0), tells=tells)
    log = Street([slipping(liar) if trigger else liar, *WITNESSES], PARKED, 22, noise_m=0.3).replay(tmp_path)
    require(set(log.caught()) == {"liar"}, log.caught())
    assert log.caught()["liar"] <= 10 + 6
