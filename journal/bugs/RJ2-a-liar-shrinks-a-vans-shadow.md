# RJ2: one liar shrinks a van's shadow, and gets a real pedestrian refuted

Found by a tester of the fixes. 0.4.0 has it too. It is what is left of J2 and J12.

**The promise.** One liar can't get an honest vehicle flagged, or a real object refuted, where honest witnesses outnumber it.

**How it showed.** A 5 m van stands along the road, and hides a person from three of four honest cars. They give no headings. A liar turns the van by 90 degrees, or,
if they give no sizes either, lists it as 2.8 m long. The person is `refuted`, the car that sees her is flagged, and the liar is not. It shows in every run of `replay`.

**Control.** If the liar lists the van as the others do, she stays unverified and nobody is flagged. So unlike J13's open case, the guess alone would be right.

**Cause.** A box's first shadow is that of its likeliest shape, hearsay included. `largest_box` should make up for that, but gave no second box to a car with no agreed
heading. Such a car had the liar's heading and size alone.

**Fix.** It gets the disc of [J13](J13-a-lorry-with-no-heading.md), at no less than the size of a large car. A liar can then only add to its shadow.

**Test.** `test_one_vehicle_cannot_shrink_the_shadow_of_a_van` in `tests/live/test_doubt.py`.
