"""An open bug: a liar takes over the track of an object that has just gone."""

from open_bug import with_control
from sketch import Sketch, Thing, lying, ring


@with_control("RC5: for 20 s after two witnesses saw an object, their denial of it is too weak to flag")
def test_a_phantom_in_the_place_of_a_car_that_has_gone_is_caught(tmp_path, trigger):
    """Nobody sees the car after 5 s. One vehicle says that it is there from 6 s, or in the control 6.8 s."""
    car, lie_from = Thing("car", (0, 0)), 6 if trigger else 6.8
    liar, *honest = ring(4)
    vehicles = [lying(liar, hides=car, when=lambda second: 5 <= second < lie_from),
                *[lying(vehicle, hides=car, when=lambda second: second >= 5) for vehicle in honest]]
    log = Sketch(vehicles, [car], seconds=lie_from + 10).replay(tmp_path)
    assert [flag["vehicle"] for flag in log.flags] == [liar.name]
