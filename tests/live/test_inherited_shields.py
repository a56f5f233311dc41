"""A change of leader must not keep a phantom from being refuted."""

import pytest
from sketch import Sketch, Thing, lying, ring


@pytest.mark.parametrize("options", [[], ["--take-over-every", "1"]], ids=["one_leader", "takeovers"])
def test_a_lone_phantom_is_refuted_soon_after_witnesses_come(tmp_path, options):
    phantom = Thing("car", (1, 2))
    liar, *witnesses = ring(6, radius=18)
    for witness in witnesses:
        witness.sends = lambda second: second >= 9
    street = Sketch([lying(liar, adds=phantom, when=lambda second: second >= 7.5), *witnesses],
                    [Thing("pedestrian", (-6, -7)), Thing("cyclist", (7, -6))], seconds=16)
    log = street.replay(tmp_path, options=options)
    refuted = [scene["second"] for scene in log.between(9)
               if any(one["status"] == "refuted" for one in log.find(scene, phantom))]
    assert refuted and refuted[0] < 11.5
