# LM9: one vehicle fills its region's table of tracks

Found by a tester of 0.7.0.

**How it shows.** A vehicle goes round 33 lists of 255 small standing things at 40 Hz, and sends each new list twice, the second dated 10 ms earlier. That fills all 8,192 tracks. A bus that then arrives is in no scene, though scenes are marked truncated. An honest car is flagged for what the bus hides, and the sender keeps a trust of 0.9.

**Cause, as read.** The overtaken copy goes through `Tracker::show`, which leaves the sender's own vote in place. `spawn_unmatched` then takes the track for shared, so it does not count against the sender's share. A sighting that has no track casts no shadow.

**Not fixed.**

**Test.** No test yet. The known recording has 54 s at 40 Hz of full lists, which is too slow for the suite.
