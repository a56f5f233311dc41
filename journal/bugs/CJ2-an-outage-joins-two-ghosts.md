# CJ2: an outage, or two lost reports, joins an honest vehicle's two short ghosts into a flag

Found by a tester of the changes to the judge, on a real node and with `replay`. d552675 does not have it.

**The promise.** If the sensors fit their model, no fault gets an honest vehicle flagged or down-weighted (D3).

**How it shows.** A sensor has two ghosts of a person at one spot, of 0.7 s and 1.1 s, 2.5 s apart. Its node is paused with SIGSTOP for 1 s between them. The vehicle is flagged for a phantom, in 3 runs of 3,
although its judged reports lack the ghost on both sides of the outage. In `replay`, losing two of its reports (0.2 s) between two ghosts of 0.7 s, 2.2 s apart, is enough, and so is a silence of 10 s.

**Control.** The same reports with no pause raise no flag (2 runs), and nor does the pause on d552675 (2 runs).

**Cause,** from reading. Since dd5bb73, `Update::follow` (trust/pairs.cpp) sets `quiet_s` to 0 after any unheard time, however short, and adds the pause that was seen to `doubted_s`. So the run outlives up to 2.5 s of
judged, true reports, and `disagree` then counts the time before and after the outage as part of the lie.

**To repeat it,** with tests/live/sketch.py:

```python
ghost = Thing("pedestrian", (0, 0))
honest = lying(Vehicle("h", (3, -22)), adds=ghost, when=lambda s: 3 < s < 3.7 or 5.9 < s < 6.6,
               sends=lambda s: not 4.7 < s < 4.9)
assert not Sketch(ring(4) + [honest], [Thing("pedestrian", (8, 4))], 20).replay(folder).flagged
```

**Fix.** Judged reports on both sides of an outage add up to one pause, for phantoms and for false accounts. Only the unheard time is left out.
A phantom's pause starts afresh in two cases, in which the reports before the outage were no pause. A thinned list's sighting still stood, and fell due in the outage (`fell_due_unheard`).
Or the phantom was back in the last judged report, and the outage took the witnesses' answer (`Pair::relisted`, a new bit in a stored pair). Without the second, a flashing phantom was caught 0.7 s later than its test allows.

**Cost.** If an outage swallows a whole flash of a phantom, and the judged pauses around it add up to over 1.25 s, that run ends. Its piece of the evidence is kept.

**Tests.** `test_lost_reports_do_not_join_two_short_ghosts` in tests/live/test_lone_sightings.py. tests/fusion/outage_test.cpp is unchanged.

## A pause is a range

An outage that swallowed most of the pause still joined two ghosts. What was heard of the pause passed for a flash's, and was even added to the run. Its true length is anything up to that plus the unheard time.
So once a phantom is seen to be gone, on either side of an outage, its pause counts at its longest, and over 1.25 s ends the run. A liar gains nothing, since it could have paused for as long with no outage.
Only a phantom that has already come back in this run is taken to have flashed unheard (`Pair::flashes`). Otherwise an outage would restart a flashing phantom's run.

| honest senders with two ghosts accused, of 600 | whole lists | thinned | slow |
| --- | --- | --- | --- |
| outages of nodes: before, after | 68, 0 | 18, 5 | 32, 2 |
| of the radio | 16, 0 | 3, 1 | 15, 0 |

In the mixed fleets, fine and lossy (`evaluate --seed 5510000 --drives 2 --seconds 60 --makes 200`), catches, accusations and null trust did not change: 605 of 763 liars in 3 s.

**What failed.** At first the unheard time was added before the report's findings were read. A ghost whose last sighting was answered late then seemed to have paused and come back, and earned a flash.

**Left.** If the whole pause is lost, or every listing that a thinned sender had due in it, a steady inventor sends the same reports, and an outage may add only half a second to its catch.
The two slow senders were charged for one sighting of 3 s ago again after each of several outages, since its track seemed no older. That was not traced further.

**Tests.** `RepeatedOutages.JoinNoTwoGhosts` and `OfTheRadioJoinNoTwoGhosts`. `test_two_ghosts_whose_whole_pause_is_lost_and_a_steady_phantom` shows the identical reports, and is expected to fail.
