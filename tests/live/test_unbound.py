"""What scenes show of unbound senders' lists."""

from dataclasses import replace

import pytest
from carried_street import carried, play
from square import PARKED, PERSON, WITNESSES
from street import Box, Car, Street, retelling, statuses


@pytest.mark.parametrize("trigger", [False, True])
def test_an_unbound_sender_cannot_move_what_another_lists(tmp_path, trigger):
    honest = Car("honest", (-20, 0), sends=lambda second: second % 0.5 < 0.095)
    liar = Car("liar", (20, 9), tells=retelling(PERSON, v_north=140 * trigger))
    street = Street([honest, liar, Car("enrolled", (200, 0))], [PERSON], seconds=5)
    with carried(tmp_path, street, unbound=("honest", "liar")) as exchange:
        assert statuses(play(exchange, street), PERSON, 2) == {"unverified"}


@pytest.mark.parametrize("trigger", [False, True])
def test_a_child_that_only_an_unbound_sender_lists_shows_beside_an_adult(tmp_path, trigger):
    child = Box("pedestrian", (0, -2.1 if trigger else -4), size=(0.4, 0.4, 1.1))
    witnesses = [replace(car, tells=lambda _, seen: [thing for thing in seen if thing is not child])
                 for car in WITNESSES]
    street = Street([Car("unbound", (-20, 0)), *witnesses], [PERSON, child, *PARKED], seconds=5)
    with carried(tmp_path, street, unbound=("unbound",)) as exchange:
        assert statuses(play(exchange, street), child, 2) == {"unverified"}
