# FX3: runs that flicker shut out a hidden truck (open)

Found by a tester of the fixes. It is what the fix of [LM10](LM10-twelve-runs-shut-out-a-lie.md) has left, and no regression. It breaks B9, with one liar and no fault.

**How it showed.** A vehicle lists 18 parked cars as pedestrians, each for 0.2 s in every 0.8 s. It then hides a truck 16 m away from four honest witnesses. In 30 s it is flagged for neither lie, and its trust stays at 0.8.
That was so in two of two live runs, and in replays with 13, 14, 16, 18 and 22 cars. One live run with 14 caught it after 4.7 s. With 11 cars it is caught in about 3 s, so the limit of twelve pairs decides.

**Cause,** from reading. `prospect_of` ranks a run by its strength and waiting alone. A strong blip has the prospect `kConvicts`, though it ends each time.
So the decoys rank with the truck's run, and among equals `worth` keeps them or has them evict it.

**Fix.** None was tried, for lack of time. So it has no cost yet.

**Test.** tests/live/test_open_flickering_runs.py replays the tester's street, and is expected to fail. Its control, with eight cars, passes.
