"""What the client's manual says of a vehicle that sends empty lists."""

from dataclasses import replace

import pytest
from square import LIAR, PARKED, TRUCK, WITNESSES
from street import Street, accused


@pytest.mark.parametrize("since, flagged", [(0, set()), (3, {("liar", "hidden")})])
def test_empty_lists_cost_the_weight_and_are_flagged_only_after_full_ones(tmp_path, since, flagged):
    blinded = replace(LIAR, tells=lambda second, seen: seen if second < since else [])
    log = Street([blinded, *WITNESSES], [TRUCK, *PARKED], 30).replay(tmp_path)
    assert accused(log) == {"liar"} and log.flagged == flagged
