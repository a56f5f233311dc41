"""What the checks of continuity let pass, and what they don't."""

from collections import Counter
from types import SimpleNamespace

import pytest
from continuity import COUNTER_BITS, every_belief_is_inherited, without_marks_of_returns
from stalls import Stalls


def record_of(*terms, healed=0):
    """Each leader's first and last tenth of a second, and its belief in one standing car."""
    car = {"class": "car", "status": "verified", "age": 0, "v_east": 0, "v_north": 0}
    scenes = [
        {"segment": "road", "t": tenth / 10, "frame": epoch << COUNTER_BITS, "degraded": False,
         "truncated": True, "objects": [car | {"existence": existence}]}
        for epoch, (first, last, existence) in enumerate(terms)
        for tenth in range(first, last + 1)
    ]
    return SimpleNamespace(scenes=scenes, place=lambda _: 0, healed=healed, stalls=Stalls())


@pytest.mark.parametrize("terms, is_a_breach", [
    ([(10, 30, 0.97), (49, 60, 0.5)], True),
    ([(10, 30, 0.97), (35, 36, 0.97), (45, 60, 0.5)], True),
    ([(10, 30, 0.97), (45, 48, 0.97), (64, 80, 0.5)], True),
    ([(10, 30, 0.97), (45, 47, 0.97), (63, 80, 0.5)], False),
])
def test_a_belief_may_be_lost_only_long_after_the_last_round_that_was_surely_saved(terms, is_a_breach):
    assert any(every_belief_is_inherited(record_of(*terms), Counter())) == is_a_breach


def test_only_the_first_change_of_leader_after_the_faults_may_mark_scenes():
    record = record_of((10, 19, 1), (20, 39, 1), (40, 59, 1), (60, 79, 1), healed=3)
    judged = without_marks_of_returns(record)
    excused = [scene["t"] for scene in record.scenes if scene not in judged]
    assert 4 in excused and excused[0] >= 3.9 and excused[-1] == 4.3
