# KV7: two vehicles that share an error of position, and come first, down-weight all the honest ones

Found by a tester of the clients and connectors.

- **Promise:** colluders can deceive only where they outnumber the honest witnesses. If the sensors fit their model, no fault gets an honest vehicle down-weighted (docs/promises.md).
- **How it shows:** two cars give their position 3 m north of the truth, as two receivers under one façade or on one wrong datum may. Half a second or more later, eight honest cars begin to report, with sensors good to 0.1 m.
  All eight have `null` trust for 16 s, and then 0.3. The two keep 0.9. Every object is shown twice, nothing is verified, and a hider among the eight is never flagged.
  If the two then leave, the eight still have 0.3 eleven minutes later, since no witness is left to agree with them. `replay` and a live cluster both show it.
  In `replay` so do twelve honest cars, traffic at 8 m/s, errors of 5 to 20 m, and a pair that owns to a `sigma` of 3 m. So does a gap of 2 s in the honest cars' reports, where they had come first and had 0.9.
- **A node's fault does it too.** The honest cars came first, and the two were lost. All three nodes were then paused three times, for about 2 s each. In 3 live runs of 12, the two ended at 0.9 and the eight at 0.3.
  With no fault it is the other way round, so the fault raised the trust of the two, against promise 2. Two runs that killed the nodes did not show it.
- **Control:** with no error everyone has 0.9. If there is only one such car, or the honest ones come first, only the displaced lose their weight. An error of 2 m is aligned away.
- **Cause,** from reading alone: `Aligner::fit_of` in src/service/tracker/align.cpp calls a sighting astray if a track that two witnesses see is near it, and no witness sees its own. A lost vehicle has no weight, so it seconds nobody.
  Each honest newcomer is thus alone against the same two, however many agree with it. `count_lost` in src/service/trust/bearings.cpp then charges them all.
- **To repeat:** stand ten cars on an ellipse of 22 by 16 m round a truck, each listing all the rest at 10 Hz. Start two of them 2 s early, with 3 m added to their latitude.

**Fix.** A report is not lost if more vehicles, with weight or without, give most of what it lists than give anything that it lacks. The majority then regains its weight together, and the few are lost in their turn.

That alone left errors of 2.8 to 4 m, where alignment had drawn some of the majority over to the two. Every object was then verified twice, and once an honest vehicle was flagged. So a shift of 1.2 m or more is now dropped if the report fits as many witnesses without it, as a wrong clock's lead already was.

Of 42 layouts with errors of 2.5 to 6 m, honest vehicles lost their weight in 32 before, and in 4 now.

**Left open then,** and since ended by [one search for a shift](../one-search-for-a-shift.md). In those four, four honest vehicles return after a silence. The first is aligned with the two, which makes three against three, and a tie goes to those with weight.

**Tests.** `SharedError` in tests/fusion/shared_errors_test.cpp, which failed without the fix. `test_two_that_share_an_error_take_no_weight_from_four_that_were_silent_for_a_while` in tests/live/test_drifts_and_old_phantoms.py is expected to fail.
