# The floors on large samples

**The problem.** Ten runs of lies at seed 9300000 put phantom pedestrians 2 to 4 points under 0.5.0 on three generators. That is one or two liars in a cell.

**A wrong guess:** that the floors were breached. On five times as many lies they hold, though trucks and phantoms are about a point lower on both seeds. So the judge was not changed.

```sh
build/evaluate --only '(simulator|validation|flatland|raycast)/production/default' --seed 7300000 \
  --seconds 100 --makes 200 --drives 60 --lie-runs 50
```

These are the shares caught in 3 s, of 158 to 478 lies in a cell, with 0.5.0's in brackets. They predate the last few changes to this release's judge.

| | seed | simulator | validation | flatland | raycast |
| --- | --- | --- | --- | --- | --- |
| hidden truck | 9300000 | 98 (99) | 62 (63) | 66 (67) | 52 (54) |
| | 7300000 | 98 (98) | 61 (61) | 67 (68) | 52 (54) |
| phantom pedestrian | 9300000 | 98 (98) | 97 (97) | 92 (93) | 94 (95) |
| | 7300000 | 98 (98) | 97 (98) | 93 (94) | 92 (93) |
| moved car | 9300000 | 98 (97) | 93 (94) | 93 (93) | 94 (94) |
| | 7300000 | 97 (96) | 93 (94) | 95 (95) | 94 (94) |
| honest vehicles accused, in 647 hours | 7300000 | 17 (23) | 19 (19) | 12 (12) | 25 (28) |

## The liars that were lost

Outside the validation set, at seed 9300000, 23 liars are late that 0.5.0 caught in time, and 12 the other way round. We replayed eleven of the 23 with each of seven parts of the judge switched off.

| what brings the catch back in time | liars |
| --- | --- |
| no excuse for a wall or a blocked side | 2 hiders |
| no excuses for sight at all | 1 more hider |
| no weighing of votes by what their witness is seen to detect | 2 phantoms |
| no doubt about a person against a vehicle's side | 1 phantom |
| no discount for a view that is not plain | 1 phantom |
| none of the seven, so they are not traced | 4 hiders |

No one rule is to blame, and these are the rules that spare honest vehicles in fog and behind walls. They stay.

## CI's gate

`bench/evaluate/floors.toml` has not changed since it was written. We ran 0.5.0 on its seed again: each floor is 3 or 4 points under that release's catches, and allows one more accused.
