# When places belie a velocity, and when they can't

**The problem** (Q10). Six cars wait for a train that is longer than their view. Each lists the 80 m that it sees, with the measured 8 m/s. The box's centre stays put, so each velocity was taken as belied, and the train was shown at 0.2 m/s with two witnesses held.
The check also worked one way only. A car that all gave as standing, while their own places moved at 8 m/s, kept its zero. And a box over 100 m got the whole report refused.

**The rule.** The ways that the velocities and the places make in about a second are compared, as before. They now belie a velocity in any direction, if they differ by half of the longer and by 2 m. A step counts only as far as its box pins it down:

- A box over 26 m may end where the view does, so it says nothing along its length. A shorter one is not excused, since a parked lorry that all give their own speed would then be believed.
- A box that grows at one end moves its centre by half as much, as a parked lorry's does when it comes into view.
- No step is more than 16 m/s off the given velocity, so one jump of a lane's width is no motion.

A belied witness still counts by what it gave. So where all give one false velocity, none is outvoted by the others' places, and the speed that scenes show is not [borne out](fields-that-are-borne-out.md).

**Out of the gate.** With a false velocity, a car at 30 m/s, or at 14 m/s among senders at 2 Hz, left each track behind before a second sighting could belie anything. Every object in its lane had a wrong speed: 206 of 206, and 100 of 100.
Such a sighting is now followed by its sender's id, as one with no velocity is, and the same runs give 0 of 39. With no id it is still a trail, whose speed is not borne out. A first limit of 3 m left a car at 2.5 m/s standing. Its zero was also borne out for a moment when places had only to fit within three sigmas for 0.3 s, so they must fit within two for 0.5 s.

Switching off the new direction changed no catch on flatland or raycast. A train that is seen through a gap of under 26 m is shown standing, and its velocity is not borne out.

**The limit** is 1,500 m, which two bytes hold on the radio. Released libraries never send a length that fills its twelve bits, so such a length is given again in full, as long widths are.
Views and saved tracks have a byte for each side. Its coarse steps under 12.75 m were never used, so they now go on from 102 m in ratios of 1.095, and no format's number changes.

**Tests.** tests/live/test_fields.py.
