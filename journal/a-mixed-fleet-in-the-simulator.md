# A mixed fleet, its weather and a yard, in the generators

Every generator had one make, fine weather and streets. The only weather was a filter on finished lists, of which the truth knew nothing, so it could count the accused and not the catches.

## Choices

- **Weather is inside the sensors, and the truth knows it.** A vehicle that fog blinds is no witness, and a liar that it blinds is not hiding. The filter stays as a third, cruder model.
- **Two generators, with different physics.** The simulator loses each object at a range of its own. Raycast lets less of the signal through with range, and its luck lasts for seconds, so it loses a car at 7 m now and then.
  That difference mattered: every cure that was a sharp horizon worked on the first and not on the second.
- **Old scenarios give the same bytes.** New draws come from streams of their own, so the floors still compare.
- **The yard is a loop.** Vehicles that vanished up a ramp would vanish in plain view. So they drive round and rejoin their lane. It gives 37 objects a report.
- **The port works out shadows every third step.** They were three fifths of 40 µs a report, and it now takes 22, or two cores. Wider vectors were not tried, since they would change the order of sums, and so every recording.

## What they showed at once

Two drives of 100 s and four runs of lies for each, with `--seed 1000000`. The accused are scaled to ten minutes.

| | simulator: accused, caught in time | raycast |
| --- | --- | --- |
| fine | 13%, 66% | 9%, 72% |
| rain | 8%, 55% | 14%, 65% |
| fog | 20%, 69% | 59%, 75% |
| banks of fog | 16%, 68% | 42%, 71% |
| low sun | 29%, 68% | 38%, 72% |
| metres of error of position | 73%, 55% | 82%, 47% |
| thinned senders lose 4 to 25% | 16%, 61% | 19%, 69% |
| yard | 28%, 53% | |

The causes are in [unlike makes](unlike-makes-and-thinned-lists.md), [haze](haze-and-sun-over-every-make.md), [the yard](people-between-lanes.md) and [echoes](echoes-cost-weight-not-record.md).
