# BR8: a fresh scene has a truck 7 m out of place after a storm of faults

Found by a fixer's run of the fault simulator, as seed 3132.

**How it shows.** The run has a power cut to every node, paused vehicles, a slow uplink and a one-way partition of 2 s. At its end, the worst fresh scene had the truck 7.2 m out.

**Cause.** A vehicle was heard once by a new leader, and then cut off. It might have been a slow sender, so its sighting stood for 1.26 s, and was carried on in a straight line while the truck turned.
An overdue sighting had a sixteenth of its weight, which mattered only beside a fresh one. But a sender's own vote is taken out before its next report is matched, so the track then fell back on the old sighting alone,
3.9 m away, with the narrow gate of a track that had just been seen. The one vehicle that still saw the truck began a second track, and the believed one went on straight for 0.6 s more.
The track also jumped by a metre whenever that vehicle's vote lapsed.

**Fix.** An overdue sighting has no say in a track's place. If no other vote has, the track coasts from where the last one put it. Such a sighting is never a witness's, so no reference of the judge changes.

**Test.** `TrackerTest.AnOverdueSightingDoesNotTakeACarFromTheVehicleThatFollowsItRoundABend` fails without the fix. It replaces the pinned seed, which passes on 7015ad8 with the fix.
