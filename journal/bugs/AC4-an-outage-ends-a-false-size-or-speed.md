# AC4: a short outage raises the trust of a liar that alters a size or a speed

Found by a tester of the core.

**The promise.** No failure raises trust. A liar's trust is never higher than it would be with no fault, and an outage in the middle of a lie adds at most half a second to its catch.

**How it showed.** One liar stands or drives among four exact witnesses, all at 10 Hz with full lists. It gives a 9 m truck the box of a car, or a car a length of 9 m, or a speed that is 8 m/s out.
After 1.8 s of that its trust is 0.5, and all three nodes are killed and started 0.3, 1 or 3 s later, or paused for 1 s. Its trust then **rises to 0.6** while it goes on lying, and its run begins again.
The catch takes 4.1 to 4.3 s with weight. It showed for one to three of the 15 such liars in each of 7 runs, by where the liar's report falls among the witnesses' first ones.
With witnesses at 2 Hz or 1 Hz, killing only the leader has done the same. False places and classes were not affected.

**Control.** With no fault the trust only falls, and the catch takes 2.2 s.

**Cause,** from reading the code. In the liar's first judged report two witnesses are back, so the object `is_witnessed`. But their sizes and velocities are not yet `agreeing`, presumably since the first was compared
with nothing or with the liar's own box. `set_hearsay_apart` takes those fields away, and there is no finding. `Update::follow` carries a run for missing witnesses only while the object is *not* witnessed. So it
adds the report's 0.5 s to `quiet_s`, which is over `kLongestBlipS`, and ends the run. As in [AC3](AC3-an-outage-ends-a-thinned-phantoms-run.md), the outage itself counts as a pause in the lie.

**To repeat it.** A `Sketch` of five `ring(5, radius=18)`, 170 m apart, with `stagger_s=0.02` and a different seat for the liar in each. It lies from 6 s. Kill every node at 7.8 s, run `up` a second later, and read
`log.trusts` of each liar.

**Fix.** The outage is no longer a pause, as AC3 describes. While witnesses are coming back, a run is carried until two of them give the field that it is about (`can_show` in trust/pairs.cpp), and not just the object.

**Tests.** `Outage.GivesALiarNoTrustAndLittleTime` in tests/fusion/outage_test.cpp, for sizes, velocities and classes. All three fail on the source from before dd5bb73.
