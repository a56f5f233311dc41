# The engine's cost in the port, and in overload

## The problem

[The port](the-ports-first-run.md) costs 221 µs a report and needs 130. The earlier passes over [the judge](the-cost-of-judging.md) and [the tracker](the-tracker-in-vectors.md) were profiled on the pilot and the junction,
before the rules for mixed fleets. This one profiled the port's own traffic. **It takes 3% off the engine on streets and 8% in the yard, so the target is still missed.** Those two entries put the roofline near 11 µs, and streets take 70.

## Method

Both recordings are scenarios/port.toml on a grid of 2 by 2. The streets have 660 senders and no yard (seed 812, 14 s). The yard has 1,055 (seed 813, 9 s). Both end before any weather begins, and include the first
seconds, in which newcomers are sampled five times as often.

The programs of a comparison ran `replay` at once on one core of a busy Zen 5, and `perf` summed the functions of region, fusion, tracker, sight and trust. One program beside itself differed by 0.2% in that sum,
and by up to 0.6 µs in one function. The sum leaves out the shared `transpose`, which the shadows now use: about 0.5 µs more on streets and 3 in the yard. With it the gains are nearer 3% and 7%.
Each row is one run, and all three wrote the same logs, byte for byte.

| µs a report | streets | yard |
| --- | --- | --- |
| before | 72.1 | 210.7 |
| with the changes that were kept | 69.7 | 193.8 |
| with the second set too | 67.9 | 187.6 |

On one live node, the streets took 133 µs a report before, of which the engine had 80. No function of it had more than 5.3.

## The changes that were kept

They were built together. Each gain is that of the functions that the change touches. Overload is 2,800 vehicles on one core, in per cent of that core.

| change | yard, µs | overload, % |
| --- | --- | --- |
| Scenery's boxes are added with no branch | 8.0 to 5.4 | |
| A misfit finds the nearest target first, and then asks whether it suits | 16.0 to 12.3, less a fit that is no longer inlined | |
| A body's parts are sought only within its box | 6.9 to 4.9 | |
| A view is packed once for all neighbours, and unpacked in place | unpacking: 2.6 to 1.8. Packing was not summed | |
| The instants at which votes expire are in an array of their own | | 2.6 to 0.6 |
| Hearings are counted against columns | 3.1 to 2.9 | |
| Absentees that share their ground share its search | | 2.5 to 0.7 |
| A recall lists each object's possible places once | | its matching: 1.2 to 0. The listing was not summed |
| Held dossiers are walked in an array, and not a tree | | all walks of trees: 1.5 to 0.5 |
| A contributor's vote is tested with one load | | 2.2 to 1.8 |
| A vehicle's entries in six tables are fetched together | under the noise | |

## A second set, which is not in the product

It passed the unit tests and the tests of `replay`, and came too late for the release.

| change | yard, µs |
| --- | --- |
| A prop doesn't clear a whole examination | 1.8 to 0.2 |
| The boxes in the way are listed, four at a time, before any is shaded | 12.0 to 10.4 |
| A witness's votes are fetched two turns before its hearings are counted | 3.4 to 2.3 |
| Figures and boxes end in no padding, and a report's cells of the area are read together | 17.1 to 15.9 |

g++ 12 assigns a struct that has default values and ends in padding by way of the stack, and the wide load then waits for the narrow stores.

## What failed, and wrong guesses

- **That a flat, branchy profile is the compiler's to fix.** Trained on the same streets, `-fprofile-use` took 87.4 µs against 83.7. Link-time optimisation with x86-64-v2 took 82.3, which is not worth its slower links.
- **That copying a box out of sixteen columns was the cost of a ray.** With each shadow in one cache line, projecting, searching and shading took 14.3 µs before and 13.2 after, and the transposes took that back.
  The time is in the search and its branches. The rows stay, since scenery is cheaper to add to them.
- **That counting hearings was arithmetic.** It was a wait for each witness's votes.
- **Fusing a yard's report in fewer regions** was not built. A view is already cropped to what its neighbour tracks, and each of the yard's regions tracks nearly all of it. To send less would change scenes and votes.

The count of instructions hardly moved: with both sets, from 384,700 to 386,100 on a street, and from 523,500 to 511,300 at the junction. The gains are in waits, so the gate's limits stay.

## Overload

The district of [the overload runs](crowds.md), with 2,800 vehicles on one core, got 2,492 fresh scenes a second before and 3,912 **with both sets** and the other changes to the node of that day.
The longest gaps were 3.5 and 1.7 s, and 9 and 10 of 10 liars were caught. That is one run of each, side by side on a busy machine, where the fleet sent a tenth of its reports late. An earlier run of the old program gave 1,855.
Against the earlier peak of 10,100 it is 39%, so **Z11 is still missed.** The kept set was not run alone, and neither the peak nor one region on one core was measured again.

What doesn't fall with the reports served is still spread thin: reading and refusing, renewals of slow witnesses, accounts, contributors and saved tracks. Clients that were told to send less would spare the most.
