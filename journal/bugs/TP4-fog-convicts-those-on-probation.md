# TP4: on probation, fog or a wall gets honest vehicles flagged

Found by a tester of 0.8.0. It is fixed among vehicles on probation, but for a low sun. It is open where those with weight accuse one on probation.

**Promise.** No fault gets an honest vehicle flagged, and a miss in fog is excused.

**How it showed.** After a restart by a majority, five honest cars drive in fog, and can't see each other. Four are flagged as phantoms within 3 s. No vehicle lies, and with no power cut none is flagged.
Of 282 streets of the offline tests, played live with every vehicle on probation, 19 had flags that a live run with no fault lacks. Eight had fog, five an unmapped wall, two a low sun and two a car park's decks. The other two are [TP5](TP5-blind-makes-convict-on-probation.md).

**Cause, as read.** Vehicles on probation accuse each other, but what would excuse them is off.

- `Tracker::take_spot` gives no spot to a sender that is `on_trial`. So `Others::regard_of` never finds that two vehicles miss each other.
- They have no voice in the horizon, as in TP5.
- `Visibility::end_round` leaves them out of the weather and the sun.

**Fix.** They have a voice, as in TP5. One on probation also becomes the `occupant` of its own track, though it does not hold that spot, and `regard_of` reads it for a sender that has no weight itself. So it excuses just those whom it can accuse.
Of the 19 streets, played live again with every vehicle on probation, 14 now flag only whom the offline run flags.

**What is left.** The other five still flag honest vehicles. In each, those that are cut off stay on probation after the rest have earned their weight, and are flagged only then.
They are `test_a_low_sun_excuses_all_that_face_it`, `test_a_low_sun_frees_no_hider_on_another_bearing`, `test_a_wall_on_one_side_frees_no_liar_on_the_other`, and `test_an_unmapped_wall_refutes_nobody_behind_it` with `stack-1` and `train-1`, all in `test_visibility.py`.
`WallTest.NorIsOneOnProbation` in `tests/region` shows the wall, and is expected to fail.

- Witnesses with weight learn of no wall from one on probation, so they deny all that it lists. If they did learn, a liar whose record was lost could fake a wall for a hider with weight. One way not yet tried is to weaken only their misses of what it lists.
- The sun is the third cause above. A region has one, which excuses vehicles with weight too. It needs a second count, for those with no weight.

**Not chosen.** A spot that is really held would let a liar on probation displace or blind a witness with weight. So what else rests on a held spot stays off, such as the excuse for a sensor that leaves connected vehicles out.

**Cost.** Liars on probation can excuse each other as liars with weight can. No format changed.

**Test.** `test_fog_gets_nobody_flagged_after_a_power_cut` in `tests/live/test_open_probation.py`. `ExcusesTest.CarsThatCannotSeeEachOtherInFogAreNotFlagged` in `tests/region` shows the same. Both failed before the fix.
