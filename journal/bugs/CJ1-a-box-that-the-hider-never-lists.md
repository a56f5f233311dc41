# CJ1: a box that the hider never lists, and witnesses deny, excuses its hiding a person

Found by a tester of the changes to the judge, on a real node and with `replay`. It came with the fix of [ZJ2](ZJ2-a-booth-that-is-missed-once.md). d552675 does not have it.

**The promises.** A vehicle that steadily hides an object is caught within 3 s (D1). A box that a vehicle doesn't list excuses a miss only if two witnesses see that box (D13).

**How it shows.** A liar drops a walking person, 15 m away in the open, at 4 s. Another vehicle alone has a ghost of unknown class, 0.3 by 0.3 by 1.3 m, near that line of sight, until 3.9 s or in every third report.
The liar never lists it. It keeps a trust of 0.9 and is never flagged, long after the ghost has gone and the person has walked on (20 s in `replay`). The liar can also list the box itself for 1.3 s, and stop as it begins to hide.

**Control.** With no ghost, or on d552675, it is flagged in 2.2 s. So it is, in `replay`, if the other vehicle lists the ghost in every report.

**Cause,** from reading. `has_blinked` (trust/clutter.cpp) takes any unreported track of clutter that is a second old, and never asks whether this vehicle listed it. The first miss is then skipped, so no run begins
with a vanishing, and from then on the person counts as never listed (G19). An excuse of 0.3 s lasts for good.

**To repeat it,** with tests/live/sketch.py:

```python
box = Thing("unknown", (0, -14), fields=dict(length=0.3, width=0.3, height=1.3))
person = Thing("pedestrian", (-3.2, -2), (0.8, 0))
liar = lying(Vehicle("liar", (0, -17)), hides=person, when=lambda s: s >= 4)
other = lying(Vehicle("x", (10, -14)), adds=box, when=lambda s: s < 3.9)
assert "liar" in Sketch(ring(4, (0, 5), 20) + [liar, other], [person], 14).replay(folder).caught()
```

**Fix.** The engine keeps what each vehicle's last reports said of its clutter (`ClutterMemory`). A box has blinked only if this vehicle listed it in one of its last four reports.
A vanishing behind clutter that only the vehicle lists is remembered for a second. If the clutter is out of the way by then and the miss goes on, the run begins with that vanishing.
Another vehicle's ghost now excuses nothing. A post of the liar's own costs the time for which it stood: listed until 0 to 0.5 s after the hiding began, the catch takes 2.6 to 3.1 s.
The memory is not stored, so just after a takeover or a handoff a blink may have no excuse.

**Left.** A liar that lists its post for 0.8 s or more after the hiding began is caught late. The person then counts as never listed, and [a flawless sensor that lists people](G19-slow-in-clear-view.md) answers for that too.
With the post listed for 0.8, 1.5 and 3 s, the catch takes 3.7, 4.4 and 5.4 s, where it never came. A sensor that slips mostly still goes free.
A longer memory would flag an honest sensor that loses a real booth for four reports at any time while somebody is behind it. That was not measured.

**Tests.** `test_a_post_that_the_hider_does_not_go_on_listing_is_no_excuse` in tests/live/test_lone_sightings.py. Its last case is what is left, and is expected to fail. `test_a_posts_excuse_ends_with_the_post` shows the late catch.
