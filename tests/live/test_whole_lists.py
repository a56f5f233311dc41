"""A list with gaps costs a hider its weight. It raises no flag, since an honest sender's can be the same."""

from dataclasses import replace

import pytest
from square import LIAR, PARKED, SINCE, TRUCK, WITNESSES
from street import Street, accused
from test_open_converted_hiders import through_sdsms
from test_open_gateway_lists import CAUGHT, tick_of
from weight import without_weight

pytestmark = without_weight("liar", "lost_reports", "overdue")


def last_weighed(log):
    return max(second for second, trust in log.trusts("liar") if trust >= 0.5)


def without_the_truck(report):
    return report | {"objects": [one for one in report["objects"] if one["class"] != "truck"]}


def is_late(report):
    return report["vehicle"] == "liar" and tick_of(report) > 10 * SINCE


@pytest.mark.parametrize("others_at", [3, 6])
def test_one_that_sends_only_when_something_is_due(tmp_path, others_at):
    def tells(second, seen):
        return [one for one in seen
                if round(10 * second) % 10 == (8 if one is TRUCK else others_at if one in PARKED[2:] else 0)]

    street = Street([replace(LIAR, tells=tells, fields={"thinned": True}), *WITNESSES], [TRUCK, *PARKED], 40)
    honest = street.reports()
    hidden = [without_the_truck(one) if is_late(one) else one for one in honest]
    sent = [one for one in hidden if one["objects"]]
    assert sent == [one for one in honest if one["objects"] and not (is_late(one) and tick_of(one) % 10 == 8)]
    log = street.replay(tmp_path, sent)
    assert not accused(log) and SINCE < last_weighed(log) < SINCE + 0.8 + 3
    assert street.replay(tmp_path, hidden).flagged == CAUGHT, "with its empty lists it is whole"


def in_parts(report):
    """The truck has a message of its own."""
    trucks = [one for one in report["objects"] if one["class"] == "truck"]
    return [without_the_truck(report)] + [report | {"objects": trucks}] * len(trucks)


@pytest.mark.parametrize(("true_every", "within_s"), [(1000, 3), (20, 3), (3, 8)])
def test_one_that_splits_each_list_which_has_the_truck(tmp_path, true_every, within_s):
    def is_short(report):
        return is_late(report) and tick_of(report) % true_every != 0

    street = Street([LIAR, *WITNESSES], [TRUCK, *PARKED], 25)
    reports = street.reports()
    own = [one for one in reports if one["vehicle"] == "liar"]
    sent = [part for one in own for part in in_parts(without_the_truck(one) if is_short(one) else one)]
    assert sent == [part for one in own for part in in_parts(one)[: 2 - is_short(one)]], "an honest one's"
    rest = [one for one in reports if one["vehicle"] != "liar"]
    log = street.replay(tmp_path, sorted(through_sdsms(tmp_path, sent) + rest, key=lambda one: one["t"]))
    assert not accused(log) and SINCE < last_weighed(log) < SINCE + within_s
