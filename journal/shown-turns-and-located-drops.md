# Shown turns, and located drops (Z11)

## The problem

[Turns](turns-in-overload.md) left two things. A full region marked all of its neighbours' scenes. And one core that gives 7,000 fresh scenes a second to 700 vehicles gave about 1,500 to 2,800 on a busy machine, with gaps of 4 to 6 s and 1 or 2 liars caught of 10.

The second is a cliff. A vote stands for at most 1.26 s. A node that can't judge every vehicle that often has witnesses missing everywhere, so it convicts nobody, and each report costs more for having come after a break.

## The limit

The same streets hold four times the vehicles, so each report has several times the objects in view, and little stays in the cache. At 2,200 vehicles a judged report took about 160 µs with its neighbours' views, and one that is only shown about 55.
Judging 2,800 vehicles every 1.1 s and answering 6,300 reports a second would take 70% of the core. Work that doesn't fall with the reports served took about half:

| at 2,800 vehicles, before | share |
| --- | --- |
| rounds, of which accounts and fields were 14% | 20% |
| reading, opening and refusing datagrams | 10% |
| frames | 9% |
| commits and their writes | 9% |
| renewals of stamps | 4% |
| and, within judging, recalling last lists | 14% |

## What was tried

The district of [the earlier runs](turns-in-overload.md#on-a-real-node). The machine's load was 15 to 80, and the same program gave 3,230 to 3,540 in four runs. So one run in a row shows only large differences.

| each on top of the last | vehicles | fresh a second | longest gap | caught | what the profile showed |
| --- | --- | --- | --- | --- | --- |
| before | 2,800 | 1,430 to 1,510 | 4.2 to 5.7 s | 1 or 2 of 10 | |
| one search to recall a list | 2,800 | 1,720 | 4.6 s | 2 of 10 | from 14% to 2% |
| a settled track keeps its accounts | 2,800 | 1,730 | 4.5 s | 4 of 10 | from 14% to 7% |
| the same | 2,000 | 3,230 to 4,480 | 1.2 to 1.7 s | 14 of 14 | |
| every second turn is only shown | 2,000 | 4,750 | 1.5 s | 14 of 14 | |
| and kept from the neighbours | 2,000 | 5,620 | 1.1 s | 14 of 14 | |
| all turns within 700 ms of a judged one are | 2,000 | 6,660 | 1.0 s | 14 of 14 | |

The chosen rule is like the last, but goes by how long the vehicle has just waited. One that misses no turn is judged five times a second as before, and no vehicle's judged turn is put off until its votes would lapse.
Side by side with the program from before these changes, at a load of 60 to 75, it gave 8,390 against 5,580 to 1,400 vehicles, 6,140 against 3,580 to 2,000, and 1,430 against 1,450 to 2,800.
It does nothing beyond the cliff, where every turn is judged.

**Runs of 64 reports from one region,** to keep its tracks in the cache, gave 7% less in one pair of runs and 9% more in another. They stay at 16.

## Marks

A dropped datagram is not opened, so its place is unknown. But its vehicle's last opened report says where it can be. A vehicle is therefore opened at least every 1.5 s, and when it names another region. A region lists the segments within each one's range and travel in its batches.
Segments, and not regions, because some vehicle of a full region is always near each boundary. Any drop that can't be placed marks all the neighbours, as before.

## Set aside, unbuilt

- **Only half of a dense crowd as witnesses at a time.** It would halve the fixed work. But three colluders would then outnumber six honest witnesses in about one shift of 23, where today they never do.
- **Answering a report without fusing it.** It would reach any count of scenes, and break the promise that a report's objects are in its answer.
- **Showing more and judging less beyond the cliff.** Gaps would fall under 2 s, and nothing would be verified or caught.
- **A socket filter that drops by address and time.** It could save 6%, but knows nothing of suspects or small regions.

**The aim of 90% of the peak at four times the load is still missed in this district.** The next costs are the search for a misfit, which took 4 to 14% and grows with the density, and the renewal of each vehicle's stamp to each neighbour in each round.
