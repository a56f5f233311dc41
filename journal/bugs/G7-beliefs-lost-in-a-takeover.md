# G7: four refuted objects lost their beliefs in a takeover

Seen once, in [the check of 0.4.0](../independent-check-0.4.md), while a slow node restarted behind a 400 ms uplink delay. That run was not traced. A tester of 0.4.0 could not repeat it in 14 takeovers.

**What was found.** With the uplink delayed alone, the simulator broke the same rule in seed 12527 at d945a29. The belief was inherited, but the new leader did not show its track. A track
is shown while a vehicle's vote is on it, and otherwise for 600 ms after it was last seen, or 300 ms if it is doubted. Votes are not saved, and behind such a delay every sighting is already
400 ms old. So a takeover hid refuted objects at once, and believed ones after a short stall. That fits the first run, though it is not proved to be its cause.

**Fix.** After a takeover within half a second, the tracks that were being shown are shown for two rounds, in which their vehicles report again.

A hand-back between two wrong clocks was also suspected. `ARegionThatIsHandedBetweenTwoWrongClocksKeepsItsBeliefs` tries 32 of those, and loses nothing.

**Test.** `Vanished.NothingDoesInAQuickTakeoverBehindASlowUplink`.
