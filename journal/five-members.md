# Five members, of which three work

## The problem

A restarted replica doubts its disk, and with three members it had to hear from both others. So a dead leader and a restarted
follower stopped a region until someone vouched, and a power cut with one of nine nodes left off stopped 5 of 16 regions.

To go on with one node absent and one disk old, a commit must be on three disks. Every candidate follows from that.

## Options

"Stopped" is the share of regions without a quorum when 12 of 120 nodes die, from the hypergeometric distribution.

| members | stopped | syncs for a commit | in Spin |
| --- | --- | --- | --- |
| three, as in 0.3.0 | 2.6% | 3 | safe, and never serves again with one absent |
| four, with quorums of three | 4.9% | 3 or 4 | safe. It is what a cluster of four nodes gets |
| five, with three to commit and four to take over | 3.5% | 3 to 5 | not run by itself: its quorums are a subset of the chosen one's |
| three copies, and two witnesses with only promises and versions | 2.8% | 3 to 5 | safe (`-DWITNESSES=24`, in 5080eda). But with one copy absent and one old it knows only that it must stop |
| **five, with three to commit or take over, and four after a restart** | **0.7%** | 3.1 | safe |

Only the last stops fewer regions than three did. Five cost more only if all five work, so two are standbys. With all five active
(`kActiveFollowers = 4`), side by side on 16 nodes, a node wrote 6.6 GB a day against 5.2, and a report cost 250 us against 231.
The price of standbys is that a commit waits for the slower of two followers, and 55 ms more when one has just failed.

## Recovery stopped being a protocol

With three to take over, an acknowledgement in flight matters. X acknowledges, is rolled back, recovers from three members that
are not the leader, and then its old acknowledgement completes a commit that it doesn't have. Crash vectors would mend that, with
a counter for each member in every message and header. It was simpler to let only a leader end a recovery, after a commit
that began in the replica's present life. When there is no such leader, replicas in doubt elect one with a wider quorum. The
questions, answers and fetches of `recovery.cpp` went, and so did seats.

The same hole exists for promises, so a candidate asks twice. That is one more round trip, with no sync.

Two-of-two replacement doesn't generalise. Adjacent rosters' majorities intersect, but the wide quorum of one meets a majority of
the other in a single disk, which may be the old one. So a change needs quorums of both.

## What Spin found

| my first rule | the counterexample |
| --- | --- |
| Commits may use the wide quorum too | A vote given while one disk was bad stays counted after it is mended, and then a second disk goes bad. Commits now count recovered members alone, and a leader that lacks them takes over afresh |
| A promise stands until its giver restarts | It must also end when the giver takes an Append, which may admit it |
| A candidate stores each newer state as it arrives | It overwrote the only working state with a record that had lost its own. It now adopts once, on winning |
| Working state is worth taking only from the record just before | A leader that wins and crashes leaves it two behind |

## Wrong guesses

- **An answer takes under 30 ms.** Lanes then began to wake on a 10 ms beat, an answer took three beats, and the standbys never
  rested. I noticed only because the run with five active members gave the same figures (8826695).
- **A dead member may as well keep its place.** Three alive of four tolerate nothing, and three of three tolerate a death. So it is
  dropped after 30 s. On four nodes that has a price: if it returns in the very power cut that leaves another off, the region waits.

## A takeover's burst

A standby is up to 3 s behind, so the opening commit of a crowd's new leader carries a large patch, and it went to both standbys.
These are reports missed for each fault in `takeover_bench 1.5 6`, with fronts, without, and with a slow lossy radio.

| | missed |
| --- | --- |
| both standbys are brought up to date at once | 144, 280, 345 |
| only the one that the quorum needs | 171, 300, 400 |
| the same, and a large request is allowed longer before it counts as late | 96, 80, 351 |

The second was worse, I think because the long patch made its standby late, and the other then got a copy at a worse moment. The bench is
chaotic: on an earlier commit, with two seeds, the three could not be told apart.

## Lost commits

Two old disks are past the assumption, but a member that was absent may know better. Each state carries its last eight
takeovers, with the version that each adopted, and each replica the last commit that it heard of. A later epoch that adopted less
proves a loss. So does the same epoch with another nonce, which is the likelier sign, since restored disks count the same epochs again.
