"""What a gateway has no room to pass on."""

import pytest
from carried_street import carried, play
from square import PARKED, PERSON, TRUCK, WITNESSES, lying
from street import Car, Street, statuses
from test_translation import FRONT_AND_REAR, orange_events, others


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_hider_of_what_its_rear_sensor_covers_is_flagged(tmp_path, trigger):
    liar = lying(lacks=[TRUCK], liar=Car("liar", (22 if trigger else -22, 0), fields={"format": "orange"}))
    street = Street([liar, *WITNESSES], [TRUCK, *PARKED], seconds=9)
    with carried(tmp_path, street) as exchange:
        log = play(exchange, street, others(street), orange_events(exchange, street, sensors=FRONT_AND_REAR))
    assert log.flagged == {("liar", "hidden")}


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_stranger_for_whom_there_is_no_room_leaves_its_object_or_a_mark(tmp_path, trigger):
    late = Car("late", (-20, 0), sends=lambda second: second > 1)
    street = Street([Car("first", (150, 9)), late, Car("enrolled", (200, 0))], [PERSON], seconds=4)
    with carried(tmp_path, street, unbound=("first", "late")) as exchange:
        log = play(exchange, street, top=f"unbound_senders = {2 - trigger}")
    assert statuses(log, PERSON, 2) <= {"unverified"}
