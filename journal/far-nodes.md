# Nodes that are 60 ms apart

## The problem

With a round trip of 60 ms between nodes, every scene was fresh and 77% were marked truncated. A scene is whole only if each neighbour has attested to within 100 ms of it, and two things used that up.

- A batch takes 30 ms, and the receiver can prove only that it left within the last 60, since it knows the round trip and not its halves. The next came 60 ms later.
- A leader attests to 100 ms after it sent its last confirmed commit. The next is sent 100 ms later and confirmed after 160, so its word stood still for part of each round.

## Options

Node processes were linked through relays that hold data for 30 ms each way (`tests/live/test_shadows.py`, one run each).

| | marked, 5 nodes | 12 nodes |
| --- | --- | --- |
| before | 71% | 81% |
| a far leader counts on a confirmation for 100 ms longer | 68% | 72% |
| a far neighbour gets a batch every 20 ms | 19% | not run |
| **both** | 0 | under 0.1% |

Neither changes the promise. Allowing a scene to be 100 ms and a round trip behind would have, and was not built. Nor was the longer allowance for every leader, which would add 100 ms to each
takeover on a quick network. Each Append and poll says whether its leader is far, so the voters tell a successor. `NO_WORD_OF_DISTANCE` in `spec/leases.pml` breaks without that.

Far neighbours send up to three times as many batches, with the same views in them. Past a round trip of 100 ms no pace helps, so it is then the usual one.

## What went wrong

At first any neighbour with no short round trip for 300 ms was far. In the fault simulator's `--narrow --seed 63`, three handovers filled the backhaul, the queue passed for distance, and batches rose by 70%
while it lasted. Scenes were still not fresh 5 s after the outage. A neighbour now becomes far only after 400 ms with no round trip under 30 ms or over 100. All of 2,000 narrow seeds then passed.

Seed 1382 had failed too, with an unverified truck that coasted 5.2 m at a wrong velocity in a marked scene. It now takes another course, and its cause was not traced.
