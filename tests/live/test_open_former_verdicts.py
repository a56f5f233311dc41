"""Verdicts that 0.6.0 gave, and that were given up to spare honest vehicles."""

from open_bug import open_bug, require
from street import statuses
from test_false_dates import PHANTOM, dated
from test_false_dates import gathering as late_gathering
from test_rules_trust import assert_caught, gathering

UNPROVEN_DENIERS = open_bug("a phantom person is only unverified while her deniers have listed no real one")


@UNPROVEN_DENIERS
def test_one_liars_phantom_is_refuted_in_a_street_with_no_people(tmp_path):
    log = gathering("phantom", liars=1, honest=3, seconds=8).replay(tmp_path)
    assert_caught(log, "v0")
    require(log.denies(PHANTOM, 2) or statuses(log, PHANTOM, 2) == {"refuted"}, "it is not even denied")
    assert statuses(log, PHANTOM, 2) == {"refuted"}


@UNPROVEN_DENIERS
def test_a_late_inventors_phantom_is_refuted_in_a_street_with_no_people(tmp_path):
    sketch = late_gathering(14, hides=False)
    log = sketch.replay(tmp_path, dated(sketch.reports(), lambda second, n: second - 0.4))
    assert statuses(log, PHANTOM, 4, 13) == {"refuted"}
