# BR10: a belief that a leader finds late is lost by its successor

Found by fresh seeds of the fault simulator, as 74003128 on 1aae772.

**How it showed.** A leader took over 1.9 s after the truck was last seen, and heard its first report 2.1 s later. It found the truck's track, and showed it at 0.98 in a scene that was not degraded.
It handed over 20 ms later, before it had saved that. Its successor began the truck at the prior.

**Cause.** Scenes are degraded until such a find is saved, if the track was lost for so long that a successor might miss it. That time was measured up to the takeover, and not up to the find.

**Fix.** It is measured up to the find. **The cost** is a few more degraded scenes after a long outage, until the next commit.

**Test.** `TrackerTest.ABeliefThatIsFoundLongAfterItWasRestoredIsOneThatTheNextLeaderMightMiss` fails without the fix.
