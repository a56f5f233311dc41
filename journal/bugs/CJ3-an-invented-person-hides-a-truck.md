# CJ3: a person invented right beside the liar excuses its hiding a whole truck

Found by a tester of the changes to the judge, on a real node and with `replay`. d552675 has it too. It is close to G10, but the sensors are exact and the liar makes the doubt itself.

**The promise.** A vehicle that steadily hides or invents an object is caught within 3 s (D1).

**How it shows.** Seven standing vehicles see a truck, 12 m long and 3.5 m high, broadside in the open, 12 m from the liar. The liar lists a person 2 to 3 m from its own centre, towards the truck, and half a second later drops
the truck. It is flagged for neither lie and keeps a trust of 0.9 (26 s in `replay`). The person stays unverified, with 0 or 1 witnesses. In `replay`, a post of 0.3 by 0.3 by 1.3 m does as well, and so does a real person 3.5 m away.

**Control.** With no person it is flagged in 2.2 s. With the person invented 3.5 m away, it is flagged for both.

**Cause,** from reading. Witnesses don't refute a person so near a vehicle's body, so its box casts a shadow. `plainness_of` (trust/scales.cpp) takes the least of `kShownAtCentre` and `kShownPlainly`, which count people's shadows.
So one person on the line to its centre seems to leave a truck that is twice as high and twenty times as wide with no plain view.

**To repeat it,** with tests/live/sketch.py:

```python
person = Thing("pedestrian", (0, -14.5))
truck = Thing("truck", (0, -5), fields=dict(length=12, width=2.5, height=3.5, heading=90))
tells = lambda s, seen: [one for one in seen if one is not truck or s < 4] + [person] * (s > 3.5)
others = ring(4, (0, 5), 20) + [Vehicle("x", (10, -14)), Vehicle("y", (-10, -14))]
assert "liar" in Sketch(others + [Vehicle("liar", (0, -17), tells=tells)], [truck], 14).replay(folder).caught()
```

**Fix.** A person, rider or post that no other vehicle has seen in 20 s hides nothing that is a third taller than itself. The exception is a make that a region has seen to lose things behind people.
The liar is now flagged 2.3 s after it drops the truck, whether it invents a pedestrian, a cyclist, a motorcycle or a post, and however long before.

**Left.** On such a make, a real person whom only an honest vehicle sees gives the same reports, so the excuse holds. A person whom witnesses see is an excuse on any make.

**Tests.** `test_a_person_invented_beside_the_liar_excuses_no_truck` in `tests/live/test_clear_views.py`, and `LonePerson` in `tests/trust/occluders_test.cpp`.
