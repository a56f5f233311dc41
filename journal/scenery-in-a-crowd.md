# Scenery: who looks at what in a crowd

**The problem.** In the yard a report has 535 tracks within 56 m, and each got a look, a box and often rays. Judging took 550 µs a report, and 400 after every exact change that I found.
Each of those tracks has dozens of nearer witnesses.

**Options.**

| option | why not |
| --- | --- |
| Each vehicle looks at its nearest so many tracks | A liar could fill them with objects of its own |
| Each vehicle looks as far as its 24 nearest witnesses | Nobody would look at a phantom on empty ground, 30 m from the crowd's edge |
| Cull by one depth buffer | A sensor stands just above the roofs, so a car is hidden by its own neighbour and not by the sensor's. No one depth says so |
| **Each track is looked for by its 24 nearest witnesses** | Chosen. A place with few witnesses keeps them all |

Only the last was built. The rest of the vehicles get the track's box as it was at the end of the last round, for its shadow and for the search for a misfit.
A vehicle still answers for every truck, for what it lists or has just dropped, and for all that a dispute of its own could be about.

A sampled report looks twice as far. What it lists beyond that is left out of the sample, since its misses there are, and the make would seem better than it is.

| | before | after |
| --- | --- | --- |
| looks a report: junction, yard | 119, 535 | 70, 155 |
| junction, three new seeds of 40 s: liars in 3 s, honest accused | 65 of 65, 0 of 810 | the same |
| yard, 35 s: hidden trucks, moved cars, phantoms in 3 s | 11 of 13, 15 of 18, 3 of 4 | 10, 16, 3 |
| yard: honest accused, of 940 | 44 | 41 |
| yard: well-covered objects verified | 98.7% | 98.8% |

The four generators' catches and accused did not change. I did not trace the one truck, and tried no other size of audience.

**The price.** In a crowd, a car or person that a vehicle never lists, or drops just as a new leader takes over, is not held against it from beyond twice the audience's radius, which is 32 m at the least.
Two dozen others then have a say on that object.

**The cost is still not flat.** Of the yard's 155 looks, 42 are trucks and 26 are near disputes, and 380 boxes of scenery are still projected for each report.

**The yard's accused are not this change's doing.** All their 52 flags are about real people who stand between cars. In most, the accused lists her within half a metre, and is denied by witnesses
that the judge takes to have a view.
