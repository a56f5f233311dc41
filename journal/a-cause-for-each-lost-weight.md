# A cause for each lost weight

## The problem

A `null` trust is no catch, but it is a free acquittal. With every unaccused vehicle's trust blanked, 144 of 149 sampled replay tests still passed. The engine withheld weight in nine places, the region in several more, and the log named none.
So nothing could bound honest vehicles' time with no weight by its kind, and an operator could not tell a handoff from a blocked sensor.

## The options

| where the cause lives | why not |
| --- | --- |
| in the stamp | A stamp is what a dossier commits. Most causes are of one report in one region, and there is no stamp then |
| in the packed view and the packed column of a scene's vehicles | 0.7.0 reads both by position, and would refuse them. A rolling upgrade would cut neighbours off from each other |
| worked out by the reader of the log | Only two of the sixteen follow from the other fields |
| **beside them, in fields that 0.7.0 skips** | chosen |

The view says why it has no stamp, the voter keeps that, and a scene copies it. A cause that is of the voter alone, such as an overdue report, is found when the scene is listed.
`flagged` and `poor_record` follow from the stamp, so they are never sent. The archive has the rest in a frame that zstd skips, as it has its other additions.

## What it changed

With the field left out, the logs of the 328 frozen recordings of the quick set are those of 0.7.0, byte for byte.

## Wrong guesses

- I expected an empty list to be `blinded`. It is `poor_record`: the broad score falls at once. `blinded` needs witnesses to see something over the sensor.
- I first left the archive without causes. Its test compares an export with the feed, entry by entry, and rightly so.
