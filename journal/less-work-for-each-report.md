# Less work in fusion and trust for each report

## The problem

Fusion and trust were half of a node's time, and dearer than in 0.3.0. The target was no more than 0.3.0, and the aim half of that.
**The aim is missed.** On an idle machine with AVX2, the pilot on 8 nodes spent 54.5 us a report in them (51.8 to 59.0 in five runs, at ef37553), against 0.3.0's 55.5 (54.7 to 57.6).
That is level, and no more. Whole nodes took 105 us against 108. At 9c443b6, on another such machine, the figures were 48.3 against 47.5. They are `perf`'s samples in the
tracker, fusion, sight and trust, and predate the judge that fits whole runs (bd8c768). That adds 1% to the instructions, and 18% in a vehicle's first four seconds, when it is sampled more often.

## Method

A throwaway program fed part of the pilot through the regions' engines alone, with views, a 10 ms beat of frames and rounds as a node has them.
Callgrind counted its instructions with AVX2. Times come from runs in turn on a busy machine, and only their ratios mean anything. A hash of all scenes
showed which steps changed no result. `perf` on live nodes found the waits for memory, which the counts can't show.

A report began at 363,000 instructions and 1,235 mispredicted branches. It had 57 votes with its views, 127 looks and 36 sets of rays, of which over half found their
object hidden, as they had 100 ms before. A third of the rays were samples for the census. A seventh of the looks were of ghosts that had gone.

## Each change alone

| change | instructions | time |
| --- | --- | --- |
| A view of an unlisted object stands for 0.25 s, or 0.45 s if it is hidden (bc5ae8e) | -35,000 | |
| No look at a track that nobody has listed for 0.35 s (67728f3) | -13,000 | |
| Sample views once a second, and not twice (22f98bc) | -14,000 | 0.86, with the two above |
| Occluders from columns of sixteen looks (24ac11e, as are the next six) | -3,500 | -1.5 us |
| Looks with no branches, from two cache lines of a track, in room that a thread's regions share | -6,500 | -2.2 us |
| Choose the looks that matter before the loop over them | 0 | -1.0 us |
| A scene's contributors from 4 bytes a vote, and not 96 | +500 | -0.9 us |
| Sums in vectors of doubles | -4,000 | -0.5 us |
| Alignment in batches, and no search for sightings astray where they could decide nothing | -5,000 | -0.5 us |
| Scenes cut in batches | -7,000 | -0.7 us |
| Fetch areas' rasters ahead, and keep motion only in columns (9a8646a) | +8,000 | -1.5 us |
| Weigh votes in batches (ef16e07) | -1,700 | -0.5 us |
| Keep a vehicle's walls until it has moved 6 m (ef37553) | -2,500 | -0.6 us |

The times in us are those of the functions concerned, out of about 50. The seven changes of one commit were told apart by their functions, and not run alone. Together the pilot's report came to 274,000 instructions, 836 mispredictions and 0.73 of the time, and
the junction's to 0.70 of the time.

Only the first three change results by more than rounding. On the simulator and raycast, with 16 makes, 19 hours of honest driving and 587 lies, catches in 3 s stayed the same
or rose by two points, 7 honest vehicles were accused against 8, and ghosts and fused error were the same to the digits printed.

## What failed

| option | result |
| --- | --- |
| End a track that only one vehicle listed after 650 ms (7ce4d45) | 2% less time, and one hidden truck of 77 was no longer caught |
| Search for occluders in 16-bit lanes (50b988f) | The rays took a fifth longer. Listing the bits cost more than the narrow lanes saved |
| A vote's four aspects as the lanes of one vector (24ac11e, replaced by ef16e07) | No gain. Moving values between lanes took what the arithmetic saved |
| Motion as one vector for each slot, in place of columns (not committed) | Each search of the table took twice the instructions. Keeping both (24ac11e) saved instructions, and lost more in misses |
| Serving each slice of a lane's reports region by region (af9ba48) | Live, on a busy machine, fusion took 1.80 to 2.07 times the time of the wire and the kernel, against 1.97 to 2.04. With slices of 64, 1.96 to 2.01 |
| Counting a sighting's variance exactly in the search for candidates (not committed) | No gain |
| Rewriting association's passes with plain pointers and fewer branches (24ac11e) | No gain |

**My main wrong guess** was that tidy scalar code would halve each loop. An item costs 100 to 200 instructions however it is written, since it has 20 or 30 fields to load
and store. Only two things paid: not doing the work, and doing it for sixteen items at once. `base/batch.h` does that from plain code, at about three instructions for each field
copied in, so it pays only where the arithmetic is long or branches badly. g++ 12 vectorises such a loop only if every choice is made with masks (`base/masks.h`). With `?:` it
gave up silently, and the occluders cost more than before. Check a profile after editing any function that is mapped over a batch.

Highway was not tried. What it would add is gathers and compression, and I expect a gather to be no faster than these copies on AMD's processors.

## Not built

A report is searched for once: views are matched by id, and only 0.2 more searches a report are for their new objects. Votes are still taken out and cast again.

| idea | estimate | why not |
| --- | --- | --- |
| Leave a vote standing while its object is well witnessed and the new sighting agrees | 4%: a third of votes qualify, and all must be tested | The judge would no longer see each track as the others alone do |
| Match by the sender's own ids, and search only for the rest | 4%: the search of nearby tracks stays, for the new sightings | It adds a second way to associate |
| Judge omissions in every second report | 11% | A lie told in alternate reports must still be caught, and runs are fitted on every look |
| No looks at tracks that only cast shadows | none: telling which they are costs what it saves | |

**The best lead is the order of a beat.** With 15 regions, the throwaway program took 16% less time when it finished each region before the next: its views, its reports and
then its frames. An early trial with half as many regions showed nothing, and I wrongly concluded that the cache didn't matter. Grouping only the reports, as above, is not enough. A lane would
have to queue views by region too, and cut each region's frames straight after its reports. That was not built.

Half of 0.3.0's cost would take all of these and more. With ten witnesses to each object, what is left is the price of fusing and judging every sighting.
