# H8: after 8,192 later events, a confirmed flag was open again

Found by a tester of 0.4.0.

**How it showed.** A confirmed flag and a cleared one were listed as open, and a clear by filters took the confirmed one.

**Cause.** A flag's listed state was made from the events that were left, and a region drops its oldest.

**Fix.** The dossier keeps a confirmation ([W20](w20-decisions-at-the-holder.md)). For the list, an event that is dropped leaves its
outcome: the flag's serial, the kind of event and the cause of a hold. That covers events of earlier releases too, unless they had dropped them already.
Clears are applied last, in the order of their serials, so a wrong clock can't put one before what it ended.

**Why outcomes are never dropped.** The flag is kept by the region that raised it, which may be a quiet one, and the region with the event can't
know for how long. Keeping only each vehicle's open flags would be bounded, but could not tell a cleared flag from one that was worked off.

**Cost.** A region's record grows by about three bytes for each event that it drops, at most three times for a flag, and by a key for each vehicle.

**Tests.** `AnEventThatIsDroppedLeavesItsOutcomeOnce` in `tests/region/decisions_test.cpp`, and
`AFlagKeepsItsStateWhenAnotherRegionDropsItsEvents` in `tests/console/ledger_test.cpp`.
