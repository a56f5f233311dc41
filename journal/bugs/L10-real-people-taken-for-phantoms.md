# L10: three fixes for liars got honest vehicles accused of inventing real people

Found by measuring the merged judge on seeds that no fix had been tuned on (`--seed 9700000`, 80 drives of flatland).

**How it showed.** 19 honest vehicles were flagged for a phantom pedestrian, against 5 with 0.4.0. On the tuning seeds each fix had seemed to cost one or none.

**Cause.** Each fix took away an excuse, and so also turned a doubtful miss into a vote against what another vehicle sees.

| change | accused of a phantom pedestrian, as each is undone in turn |
| --- | --- |
| none | 19 |
| RC5: what two had seen needs a stronger refusal for 5 s, not 20 | 16 |
| J16: a short list is not taken to be cut | 15 |
| RC5: a place that is seen empty forgets its witnesses | 13 |
| J31: a box on the sensor that nobody bears out excuses nothing | 7 |

Undoing the disc round a car with no heading, the votes on lone clutter, the narrow blind sector and the removal of impossible boxes each changed nothing.

**Fix.** The liars still lose their excuses for missing a witnessed object. But a vehicle with a box on its sensor votes against nothing else, and nor does the
end of a short list count against anything else. RC5's two rules now hold only for vehicles. That leaves 6.

**Cost.** A phantom person in the very place of a real one who has just gone needs a stronger refusal for 20 s, as in 0.4.0.

**Left.** In all, 41 are accused on those drives, against 26 with 0.4.0. That is part of [G9](G9-too-many-accused.md). Of the rise, 8 came with the fixes for doubtful boxes and hearsay, mostly for
altered cars. About 6 came with the pair's evidence across runs, for hidden buses and cars.

**Test.** `tests/live/test_real_people.py`. Each of its five drives failed before the fix.
