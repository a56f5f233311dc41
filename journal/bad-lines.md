# Going round a bad link, and giving way behind a bad line

## The problem

The register replaces a leader that a majority can't hear. Two faults pass that test, and lasted until an operator came.

- **One link between two leaders broke.** Each still reached its followers. Scenes stayed marked, and a vehicle whose home was across the link got no dossier: one liar of six left no record.
- **One node's line gained 80 ms each way.** It kept committing, so 2 regions of 12 gave no fresh scene, their neighbours' were marked, and `status --wait` passed, since vehicles did take its stale scenes.

## A link

| option | verdict |
| --- | --- |
| one of the two leaders gives way | Not built. Homes are all over the city, so it would have to give up every region. Two broken links can leave no placement that works |
| relay any message at the level of links | Not built. The register's messages are ordered while a link lasts, and 0.7.0's nodes would carry nothing |
| **send mail to a member, which passes it on** | Chosen, in `Router::post`. Members have always passed on mail that was sent to the wrong node, so only the sender is new |

`host/lines` times the `Locate` that routers already send. A leader is gone round once it has left one unanswered for 400 ms, or its quickest answer of the last seconds took over 100 ms, and only by a member that is much quicker and has just named it.
So a dead leader draws no detour for long, and nor does a network that is slow all over. A stream of views costs one more question each 700 ms.

Of 24 seeds of `fault-simulator --bad-lines`, 11 failed without it, by null trust or marked scenes. With it 80 of 80 passed. On six real nodes all six liars were flagged, and none of 200 scenes was marked.

## A line

| option | verdict |
| --- | --- |
| give way whenever scenes are late | Not built. It passes regions round a busy machine or a full cell |
| followers depose a leader whose answers are slow | Not built. They can't tell its line from their own, and a takeover marks scenes for longer than a handover |
| **give way to a member that is measurably better placed** | Chosen, in `host/giving_way` |

A leader whose members are not steady, or whose scenes come late, asks each member for its round trip to a majority. Each figure is the quickest of several, which load hardly lengthens. The member's, times one and a half, plus 30 ms, must be under the leader's three times in a row.
The handover is the balancer's, and the lane then declines every region, for as long as its line stays as it was.

A line that is slow only towards the vehicles shows in their echoes and nowhere else. The leader then goes by whether a member serves other vehicles in time, and needs three late groups, or one car in a tunnel would move a region.
Its repair can't be seen without leading, so it tries again after a rest that doubles. Each failed try costs its vehicles about 6 s.

On six real nodes, 12 regions of 12 were served, and none of 2,400 scenes was marked.

**Wrong guesses.** The leader at first asked nothing while its register had backed off, to spare a full network. But commits of over 100 ms are just what makes it back off, so 5 seeds of 120 gave way late or never.
And a slow radio first seemed to need nothing: 2 ms from the followers, clients went round by themselves and lost no scene. At 25 ms they got none.

## What is left

- A line that is slow only to the vehicles stays in use if its lane has under three groups, or no member's lane has vehicles of its own. `status` and `/health` do say so.
- A link of 60 to 100 ms is used as it is, and one that loses much but answers quickly is not gone round.
- An operator's answer, and a relayed report's, go straight to the node that asked. Both are asked for again through another.

## A fault that the story found

In 2 of 400 new seeds a scene was not degraded, 326 and 676 ms after its region's last round. The region had just fallen asleep, and on waking renewed its lease by the register's own heartbeat, as it may for a round that waits for slow disks.
It held no dossier, so nothing was weighed wrongly. A confirmation that came in its sleep now renews nothing. Both seeds pass.
