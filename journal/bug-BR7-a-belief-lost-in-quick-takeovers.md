# BR7: a belief is lost in takeovers that follow each other quickly

Found by a fixer's run of the fault simulator, as seed 6594. **Open.**

**How it shows.** Nodes lose power and restart several times in a second, behind slow uplinks, and a region changes epoch twice in 0.12 s. A truck's existence then falls from 0.95 to 0.50.
The seed passed at 5355966, but any change makes a seed another run, so that does not date the bug.

**Cause.** Not traced. It looks like [G8](bug-G8-fresh-seeds-fail.md) and [BK5](bug-BK5-a-first-scene-without-the-believed-track.md). No fix has been tried.

**Test.** `OpenBugs.ABeliefSurvivesTakeoversInQuickSuccession`, expected to fail.
