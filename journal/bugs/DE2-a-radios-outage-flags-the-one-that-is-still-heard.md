# DE2: a radio's outage flags the honest vehicle that is still heard

Found by a tester of 0.7.0. It breaks promise 5 (D3 and T38). It is no regression, and is NA2's mirror image.

**How it showed.** No node fails. The radio of four standing vehicles goes out, and a walker comes 1.5 to 2 s later. A fifth lists her, and two others hide her. The fifth is flagged for a phantom after 2.2 s, and falls to 0.2.

**Cause,** from reading. `Coverage::is_missing` needs a known fault of a node. Without one, a silent witness has only its last word, which says nothing of a new object. Four cars that park look the same.

**Fix.** Vehicles park one by one, so three near each other that stop within one report's interval have lost their radio (`Coverage::silenced_near`). If enough of them, silent since before an object came, could level the votes on it, its lister's run waits.
That vehicle has no weight once the run would convict it, and is flagged as soon as they return and deny the object.

**What failed.** Counting them as missing for every question, like those that a node's fault keeps away. That left what they had seen unverified for 10 s, and failed three unit tests.

**Left.** Two that fall silent together still pass for parked, and after 10 s so do any number. Three accomplices that stop together delay an inventor's flag by up to 10 s.

**Tests.** `test_an_outage_of_its_seconders_radio_flags_no_honest_vehicle` in tests/live/test_open_doubt_fixes.py, and three in tests/live/test_spared_witnesses.py.

The false flags that were left here have since been ended by [one rule](../doubt-ends-by-evidence.md), and their expected failures are plain tests.
