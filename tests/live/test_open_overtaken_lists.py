"""A thinned sender answers for a list that its empty reports overtake."""

from dataclasses import replace

import pytest
from street import Box, Street, cars
from test_visibility import PARKED, circle

PHANTOM = Box("pedestrian", (0, 0))


def caught_with_lists_late_by(folder, late_s):
    def tells(second, seen):
        tick = int(10 * second + 0.01)
        return seen * (tick % 10 == 0) + [PHANTOM] * (tick >= 30 and tick % 5 == 2)

    def arriving(report):
        return report | {"arrives": report["t"] + late_s * bool(report.get("thinned") and report["objects"])}

    liar, *witnesses = cars(*circle(4, 16))
    street = Street([replace(liar, fields={"thinned": True}, tells=tells), *witnesses], PARKED, 20)
    reports = sorted(map(arriving, street.reports()), key=lambda report: report["arrives"])
    return street.replay(folder, reports).caught()


@pytest.mark.parametrize("late_s", [0.05, 0.25, 0.35])
def test_a_thinned_inventor_whose_lists_come_late_loses_its_weight(tmp_path, late_s):
    assert set(caught_with_lists_late_by(tmp_path, late_s)) == {"v0"}
