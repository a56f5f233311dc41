# The tracker, views and frames in vectors

## The problem

Tracking, neighbours' views and frames took 34 to 47 us a report in 0.5.0, and more since accounts came in. The target was 15 us for the three, flat in a packed yard.
**Both are missed.** They now take about 0.76 of what they did in one process, and 0.81 on live nodes.

## Method

A throwaway program ran `replay`'s regions on one thread, with a waiting client for each report, so that frames were cut as a node cuts them. It hashed every frame.
The times are `perf`'s samples in the functions of the tracker, the view codec, `Neighbours` and `Framer`. The machine (AMD, AVX-512) had two or three times as many busy threads as
cores, and one program differed from itself by 15% between two cores. So the programs of a comparison shared one core, and each was scaled by its time in the judge, which
was the same code in all. A function's time still moves by about 0.2 us. No figure here is from a quiet machine.

| for each report | streets: 520 vehicles, 24 regions | the junction | the yard's first 1.2 s |
| --- | --- | --- | --- |
| regions that fuse it | 1.6 | 1 | 5.6 |
| sightings and misses cast | 48 and 8 | 34 and 8 | 145 and 30 |
| tracks in a region | 360 | 880 | 1,840 |
| candidates, and those priced | 69, 29 | 92, 35 | 277, 83 |
| objects put in frames | 87 | 41 | 131 |

## The roofline

I began with arithmetic: 48 votes, 69 candidates and 87 objects in sixteen lanes are about 2 us. **That is the wrong roof.** A region is woken every 10 ms for two or three reports, and
finds nothing in its core's cache. With 1 MB of cache, callgrind counts 950 lines missed for each report: about 310 in taking the last votes out, 150 for accounts, and 130 for frames.
A loop of nothing but prefetches took 6 ns a line here. So these structures cost **about 6 us of memory and 2 of arithmetic**, before any branch. The code ran 199,000 instructions with AVX2.

## The profile, on the streets

| us a report | before | after |
| --- | --- | --- |
| place and align | 1.4 | 1.3 |
| search and associate | 8.1 | 6.4 |
| take out, weigh and cast votes | 9.6 | 8.2 |
| rounds: accounts, fields, ageing, existence | 5.6 | 3.5 |
| views and neighbours | 2.2 | 1.8 |
| frames | 5.9 | 3.4 |
| small functions | 3.4 | 3.1 |
| **all** | **36.2** | **27.7** |

The yard went from 171 to 135. For each vote it costs 1.6 times what a street does, and it casts three times the votes, since every region of the yard fuses nearly every report.
On 24 live nodes with a region each, all running at once: 43.8 for 0.5.0, 48.1 before and 39.0 after, in one run.

## Each change alone

Each gain is that of the functions that the change touches.

| change | us a report |
| --- | --- |
| Search with compressing stores, and test each near track against each claim, in place of marks and strips. A motion is one vector | 2.6 to 1.5 |
| Frames: transpose sixteen tracks, and read three lines of each in place of four | 5.0 to 2.6 |
| Weigh votes from transposed rows, with their velocities | 2.5 to 2.1 |
| Alignment from transposed rows | 0.5 to 0.6. It stays so that there is one way to write such loops |
| A vote's counts as bits | 4.1 to 3.6 |
| List the wanted votes, fetch them twenty ahead, and write each account in place | 2.3 to 1.1 |
| Poll a box's three sides at once, and skip disputes while nobody is outvoted | 1.7 to 0.9 |
| Build votes, views and watched sightings in place, and fetch ids' slots early | 3.0 to 2.2 |
| Neighbours in a sorted array | 0.8 to 0.6 |
| A stream's recent cuts lie apart from it | under the noise |

Frames were the same, bit for bit, on the streets, the junction, mixed makes and the yard, with AVX-512, AVX2, SSE4 and no vectors. There is one exception: candidates now come
in another order, which breaks ties. That changed only the yard, and sorting them in both programs made it the same too.

Tracks and votes stay structs. Columns would need a gather and a scatter for each of a tally's 35 fields, where a struct takes a vote in a few vector additions. `base/rows-inl.h` turns
sixteen structs into columns, at about four instructions for each 16 bytes. The rules use the compiler's vector types under Highway's dispatch, so they read as plain
arithmetic and don't depend on g++ choosing to vectorise a loop.

## What failed

| option | result |
| --- | --- |
| "Let a settled track keep its accounts for three rounds" (committed and reverted) | 0.6 us of 27, and 3 of 138 in the yard. Not worth showing a field as borne out 200 ms late |
| "Pair claims with 256 slots at a time" (likewise) | No gain |
| Touch a candidate's track only if it is close or priced | No gain. The judge's looks read those tracks next |
| Pack a box's sides in one vector, and unpack claims in place | No gain. Writing a view waits for the neighbour's raster |
| Highway 1.0.3's `Compress` with AVX2 | It copies its table to the stack at each call: 56,000 instructions a report in one search, against 18,000 with a table of our own |

**My main wrong guess** was that fewer instructions would mean as much less time. Weighing sixteen votes is now a thousand instructions, and three quarters of its time is the loop that fetches their inputs.
No function takes more than a tenth of the whole, so there is no top left to fix.

## A second design: an agreeing sighting costs no search

"Search for no sighting that stays on its well-witnessed track" (committed and reverted) gives a claim the track of its id's last sighting, if three witnesses see that within 1.1 m.

| us a report | with a search for all | with none for those |
| --- | --- | --- |
| streets | 25.3 | 23.2 |
| the junction | 19.2 | 16.5 |
| the yard | 134 | 130 |

On the four generators it accused the same 19 of 3,214, caught within one liar of as many in each cell, and left the scenes' error as it was. **Yet it loses people.** The search is also how a report
shows that two close tracks are two objects. Without it nobody tells them apart, and the first vehicle that lists only one merges them. tests/fusion/companions_test.cpp has two people
0.5 m apart, whom four vehicles list, and the scene showed one. No unit test of fusion or of the tracker had noticed. So it is not used, and the test stays.

Not built: leaving an agreeing vote standing would save at most the 8 us of votes, and the judge would then compare a vehicle with a track that holds its own last word.
Reaching 15 us would take that, this and fewer frames together.
