# Calibrating a make

## The problem

A make's thresholds must sit where honest vehicles pass them about once in two hundred drives. A recording has some 40 to 200 drives,
so that point is at or beyond its last honest event, and everything beyond it belongs to liars, who are not labelled.

All figures are from `evaluate`, with honest drives of 100 s and lies in runs of 30 s. "Accused" is for ten minutes. The judge changed
while we worked, so compare only within a table or a sentence.

## The tail

| design | what happened |
| --- | --- |
| 0.3.0: a trimmed log-normal | Limits of 198 s for trucks, from real lapses of 1.2 s |
| A power law through the 8% and 40% quantiles of each drive's longest run (the parent of d6f51ce) | On 40 s of a town with 20% liars, 55 s for trucks and 60 s for phantoms. On 300 s with 2% liars, about half of the production-grade makes had a truck limit over 3 s |
| A sweep of the judge's own pairs, and a posterior over power laws and shares of liars | The same town kept 2.2 and 2.6 s. But real tails end in cliffs: 13 vehicles reached 3.4 s and none 4.3 s, and it chose 12 s |
| The same, with tails that bend, up to a Gaussian (kept) | It chose 6.4 s where the power law chose 9.8 s, on a real detector's lapses that end at 3.4 s, with the margin below included |

We sweep instead of measuring runs because a conviction depends on the onset, the window and the live stretch, and a second copy of those
rules would drift. The 28 extra updates took 29% of the fit's time, so each now searches only the looks near a pair.

We guessed that honest tails fall by 1.25 nats for each third of a doubling. In the generators' middles it is about 0.5, and it steepens only at the end.

## Wrong turns

- **One mixture for `clear_nats` too.** A real detector lapses in the open, so its sweep over `clear_nats` is flat, and 24 of 125 honest vehicles were
  taken for liars. Only a run's length tells them apart, so liars are now found in the sweep of limits first.
- **Lowering `clear_nats` to the worst tenth of open views, for every family.** Pedestrians got 3 nats, and hidden cars and pedestrians alone accused 9 of
  648 vehicles in flatland. The lesser families now use the median, and a lower value lengthens their limit.
- **Trusting the recording for lesser lies.** KITTI's fitting sequences have no long ghost of a car, and the others do. The fit kept 3.4 s, raised `least`,
  and so removed the live stretch: 66% accused, against 9% with no model. Lesser lies now start from the limits that the built-in model would give, which
  left 10%. Those were all ghosts beside a missed car, flagged as moves, so moves now lengthen with ghosts too.
- **Anchoring the trees on short lists** (a751643). Most of flatland's false flags were of vehicles that its traffic had driven inside each other. We guessed that
  the make's trees had overruled what the built-in ones knew of short lists, and added copies of views labelled by the built-in trees. It accused 30
  with a 300 s fit, against 28 without at 1,200 s, so we removed it.

## The trees

Sixteen drives on eight makes, fitted on 300 s, with the thresholds held fixed. Cells are accused, and trucks caught in 3 s.

| the make's own trees | flatland | raycast |
| --- | --- | --- |
| none | 1.8%, 62% | 4.2%, 52% |
| at half strength | 5.2%, 75% | 4.6%, 62% |
| at half strength where they raise the odds | 5.2%, 75% | 4.2%, 60% |
| 24 in full (kept) | 5.7%, 82% | 6.3%, 62% |

On raycast at 1,200 s, 24 trees gave 3.6% and 55%, and 64 gave 5.2% and 50%. With `clear_nats` forced to 4.4 it caught 76%, and at 3 it caught 88%, but 7 and 20
honest vehicles were then accused of hiding in the runs of lies, against none. So the gap there was in the view, and no threshold closed it.

Dropping the blindest 3% of vehicles also dropped the honest ones' rare views, and left liars in when there were more. Each vehicle's influence is now capped instead.
The make's trees no longer split on live rates. We did not measure either change alone.

## What the budget costs

One lapse of about 3.5 s in the open is among KITTI's fitting sequences, and the replay repeats it: 11 to 15 of 125 vehicles had a run of 2.8 s in five minutes.
Keeping the truck's limit under 3 s caught 91% on the other sequences with no false flag of that kind, but only by luck of the split. We keep to the budget, and warn.

A promised lie may overdraw its budget 2.5 times to stay within 3 s. At first it was then given 2.7 s, which caught only 82% of the simulator's moved cars in
3 s. It now gets the limit that the overdrawn budget asks for.

Asking research-grade makes for a better view looked enough in their own recordings, and then accused 5 and 6% of hiding trucks on the simulator and in flatland. With a
6 s limit it accused none. Giving the longer limit to a make whose limit would have to double changed nothing there, so the sweep doesn't see those flags. We suspect the slow sum.
A very dim make now keeps the built-in model's stretched limit for trucks.
