# A slow clock in a convoy leaves unverified copies

A tester saw that a vehicle whose clock is 0.3 s slow, in a convoy, leaves a lasting unverified copy of each object that it lists.

In `replay`, five vehicles at 14 m/s have ten verified objects and nine such copies. At 8 m/s there are none. Nobody is flagged, and the copies are never verified.

From reading, they come from `Tracker::keep_shown`. Alignment finds the clock and moves each sighting 4.2 m, and every object in a report must appear in the scene within 2.9 m of where it was reported.
A slow clock can't be told for sure from a late report of other objects, so dropping the copies could drop a real one. We left this as it is, and [the tracker's page](../docs/architecture.md#fusion) now says so.
