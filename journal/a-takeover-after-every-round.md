# A takeover after every round

## The problem

Nine known issues have one cause: something that decides lives in one process's memory, so a takeover changes the answer. Each was found by chance, and mended by a rule for the time after a takeover. No test said how much state is missing.

## The test

`replay --take-over-every SECONDS` saves each region's rounds as a node does, and then replaces the region with one that has only what was committed. The old leader first sends its last views, and no time passes, so no input is lost.
The switch is off by default because it marks every scene truncated. Turn it on to see what a change leaves unsaved.

The test compares a term of 0.1 s with one that never ends, and not with plain `replay`, whose regions neither save nor listen to each other. It demands the same trusts and causes, the same flags at the same instants, and as many ids for each thing.
The ids' numbers may differ, since each leader skips some. It is expected to fail.

## How far off it is

One run of the town: 25 s, 120 vehicles and 17 witnessed lies. No honest vehicle was accused in any row.

| a new leader | lies caught in 3 s | covered objects verified | honest entries with null trust |
| --- | --- | --- | --- |
| plain `replay` | 15 | 97.2% | 0.47% |
| never | 15 | 97.2% | 0.47% |
| every 2 s | 15 | 88.8% | 0.59% |
| every 0.5 s | 15 | 63.7% | 1.8% |
| every round | 0 | 0 | 11.7% |

In the last row `check` also found nine reported objects missing. I expected small differences in when a flag is raised. In fact nothing is verified and nobody is flagged: a new leader has no votes, and the next comes before it has a whole set.

## What is not saved

This list comes from reading the code. Only the sum of its effects is measured.

| stage | state |
| --- | --- |
| tracker | Every voter: its votes, stamp, alignment and trail, and so every tally. A track's counts of rounds, when two and three last saw it, who occupies and owns its spot, its shown size and borne-out fields, and its covariance. Tracks with no evidence. Parties, accounts, watched sightings and vague bodies. Places and velocities are rounded |
| intake | All of `Order`, `Cadence`, `Gaps`, `Thinning`, `Recall` and the excuses, and `Upsets`. Only `Kept` is saved |
| witnesses | Last words, hearings, each witness's credit and dates, placed losses and inquests. Only the silent and the absentees are handed on, each as a place |
| sight and judge | `Recollection` (standing views, walls, clutter, unanswered tracks, the sender's body), `Lore` (the makes' errors and the weather), `Pair::Unsaved`, and two fields of `Bearings`. Stored pairs are rounded |
| fusion | A flag's clips, neighbours' denials, the backdrop and rumours |
| region | Visitors, the neighbours' accounts, and the time line |

## Saving all of it

The first design described no field by hand. It took an exact image of the engine by going through every member of every struct, with structured bindings, so that a new member was either saved or failed to compile.
Only buffers were left out, and the tallies, which were summed again from the votes. It is in the commit "Try an exact image of the engine in each round", and the next removes it.

It works. In 12 s of the town at seed 501, with five liars:

| | flags | objects verified | stamps that differ from those with no takeover |
| --- | --- | --- | --- |
| one region, no takeover | 5 | 70.9% | |
| a takeover after every round, with the usual round | 0 | 0 | 97 of 330 |
| the same with the image | the same 5, at the same instants | 70.8% | 0 |
| the town's own regions, no takeover | 5 | 70.9% | |
| a takeover after every round, with the image | 2 | 47.9% | 82 of 310 |

The last row is no matter of storing. A neighbour's stamp has weight only under a lease, and a new leader learns by a round trip how its clock stands to the neighbour's. Inheriting that would rest safety on the time of day.
The test's own street has two regions, and there the image left one flag of the three streets 0.4 s late.

No node can afford it. These are a round's bytes in the busiest region, over the last two seconds of a replay, and the whole replay's CPU on a busy machine, in one run each:

| | dossiers held | the usual round | the image | that, by zstd against the last | CPU without | with |
| --- | --- | --- | --- | --- | --- | --- |
| town | 55 | 34 KB | 1.0 MB | 0.39 MB | 3.0 s | 4.5 s |
| junction | 300 | 144 KB | 4.3 MB | 1.8 MB | 3.3 s | 4.8 s |
| yard | 156 | 130 KB | 11.1 MB | 4.6 MB | 22 s | 40 s |

The junction would send each follower 147 Mbit/s, and sync as much. Of its image, 1.7 MB were votes, 1.0 MB what sight recollects, and about 1.1 MB the witnesses' accounts and the watched sightings.
The stages that I had expected to be cheap, which are intake, the roll, the weather, the census and admission, still came to 380 KB.

Nearly all of that would be of no use to a real successor. It begins 150 ms or more after the last commit, and a vote at 10 Hz stands for 260 ms. I did not keep the image as a switch of `replay`:
it needs a count of members in each of 42 classes, and would show only that a copy of everything behaves as the original does.

**Replicating the inputs** would be exact too, since the engine is deterministic: followers store each report and view with its instant, and a successor replays them from an image. It was not built. A report of 60 objects is
about 1 KB, so the junction's would be some 300 KB a round, twice today's round and on top of it. It still needs an image now and then, and replaying ten seconds takes a one-core node about four, in which nobody is served.
Followers that replay as they go would triple the engine's CPU. Every member would also need the same program, which a rolling upgrade does not give.

## What is saved instead

A takeover may cost time, and never an answer. So what the next reports make again is left out, and what they can't is saved, as seldom as it changes.

| what | where | how often |
| --- | --- | --- |
| Who owns each spot, and each witness's credit and place, a neighbour's too | the tenures, a value of their own | once a second |
| How long a thinned list has lacked each near object | its dossier | for 1.15 s after a change of judge |
| A suspect's signed messages | [with the flags](signed-messages-with-a-flag.md) | while it is in the second tier |

Before they had places, the tenures added 104, 534 and 1,789 bytes to the mean round, which is 0.3%, 0.4% and 1.4% of those three. They are written only under format 6.
The rules for restored tracks stay, since a real takeover loses reports and the votes.

## Saving fewer votes

Two smaller saves were thought through. Neither was built, so nothing here is measured, and the test is still expected to fail.

**Each track's few latest voters** would be a sample of its ballot. Four sightings and four misses may stand for twenty and four, so a sample can convict an honest vehicle unless the rest still count as unheard.
If they do, no flag comes under constant takeovers, which was its purpose. It would also be paid for in every round, and after a crash the votes of 10 Hz senders have lapsed before a successor can use them.

**All the votes, in a leader's last round only,** costs a calm round nothing. Only a planned handover is quick enough to use votes, and there the leader knows which round is its last. Each voter would be packed as a view,
which the successor fuses as a clerk does. By the size of a view, that is about 0.5 MB for the junction, within the 80 ms that a handover may take. The replica would have to tell its host of a handover beforehand.
This is the one to try. It would end the 0.2 s of unverified objects at each handover, but the rules for restored tracks would stay for crashes. Nor would it make the test pass, since the exact image did not with two regions.
