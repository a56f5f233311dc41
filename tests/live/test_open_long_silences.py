"""What is owed to a vehicle that has fallen silent ends by the clock, or waits for its next report."""

from open_bug import with_control
from sketch import START, lying
from street import Box, Street, cars, statuses
from test_plain_lies import LIAR, PARKED, PERSON, WITNESSES

SINCE = 4


@with_control("AU12: silent witnesses count for ten seconds, though their cars still stand there")
def test_a_long_outage_of_most_witnesses_radios_verifies_no_phantom(tmp_path, trigger):
    phantom, begins = Box("car", (0, 0)), SINCE + (12 if trigger else 1.5)
    honest = cars((-14, -2), (15, 2), (2, -15), (-2, 16), (-16, -9))
    liars = [lying(one, adds=phantom, when=lambda second: second >= begins)
             for one in cars((20, 12), (-19, 13), (16, -17), prefix="liar")]
    scene = Street(honest + liars, PARKED[:4], begins + 4)
    heard = [one for one in scene.reports() if "liar" in one["vehicle"] or one["t"] < START + SINCE]
    assert "verified" not in statuses(scene.replay(tmp_path, heard), phantom, begins)


@with_control("QR5: a flag is held only when a report of its vehicle is judged")
def test_the_flag_of_a_liar_that_switches_off_in_its_lie_is_held(tmp_path, trigger):
    def sends(second):
        return second < 8 or (13 < second < 14 and not trigger)

    liar = lying(LIAR, adds=PERSON, when=lambda second: 3 < second < 8, sends=sends)
    log = Street([liar, *WITNESSES], PARKED[:4], 25).replay(tmp_path)
    assert log.flagged == {("liar", "phantom")}
    events = [one["event"] for one in log.records if one["type"] == "flag_event"]
    assert "held" in events
