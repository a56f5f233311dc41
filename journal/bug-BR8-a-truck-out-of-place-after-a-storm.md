# BR8: a fresh scene has a truck 7 m out of place after a storm of faults

Found by a fixer's run of the fault simulator, as seed 3132. **Open.**

**How it shows.** The run has a power cut to every node, paused vehicles, a slow uplink and a one-way partition of 2 s. At its end, the worst fresh scene had the truck 7.2 m out.

**Cause.** Not traced, and nor is the instant of that scene. No fix has been tried.

**Test.** `OpenBugs.AFreshSceneHasATruckInItsPlaceAfterAStormOfFaults`, expected to fail.
