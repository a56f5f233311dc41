# A panel that lets a majority restart a region

## The problem

Restarted members doubt their disks, so four of five had to return. After a slow blackout, five of six nodes served nothing. With one zone of three away, two thirds of the regions waited for an operator, although sound majorities were up.
[Z14](bugs/Z14-two-members-missing-after-a-blackout.md) shows that nothing which three members can read tells a safe restart from an unsafe one. So they must read something else, and be ready to have lost a commit.
A `vouch` had the mirror fault: the members that it passed over could return as a quorum, and serve ([AO5](bugs/AO5-returning-nodes-serve-from-before-a-vouch.md)).

[The architecture](../docs/architecture.md#the-panel) has the design, and `spec/panel.pml` its model.

## The first design, which was modelled and not built

Each node of the panel kept an era, which is a range of epochs, and a charter with the region's roster. Every restart claimed a new era, took a majority of the panel's roster, and stored a charter of its own. Every change of roster was stored on most of the panel.
Its model, which is in this file's history, held in 6.4 million states. It left out a change of the panel, blank disks, and an era that runs out. Working those in changed the design.

| what it had | why not |
| --- | --- |
| Every change of roster goes through the panel | Four particular nodes of 120 would have stopped all healing in the city. Four of five members also share two disks with any majority, so a change that they have stored needs no panel. |
| That takes most of the panel | Five nodes with two dead could never have shrunk, or taken in a new node. A write only has to share two nodes with each reader, so three of five are enough, and five of nine. |
| Every restart claims an era | Each power cut would have cost a range of epochs and two more rounds of syncs, with no way to serve while the panel is away. A wider quorum knows every epoch, so it only reads. |
| The panel stores rosters | A roster that is half stored may be believed by a later restart and not by an earlier one, which took a third round to prevent. The panel now stores only the version at which a change was committed. That can stop a restart, and never steer one. |
| The panel is fixed | Nodes are replaced. The region's own state now names its panel, and a new panel is published as a new roster is. So no two cluster files need agree. |

The floor has a price. If the one member that saw a change has an old disk, the region waits for another member, where the first design might have gone on. It is then known to lack a commit, so waiting is right.

## The three cases that had been left out

- **A change of the panel.** While a new charter is announced, it may be in force elsewhere, so a claim needs most of both panels. The leader first gives most of the new panel a floor. A region that has no panel yet gets its first in the same way, which is all that `upgrade` needs.
  With ten nodes or more it skips that floor: as a city of 120 started, the median node had 60 links against a limit of 55. A node of the panel that hears of no floor from most of it sets the lowest.
- **Blank disks.** A blank member is no part of a bare majority. A node of the panel with no floor is blank, and one such counts, as in the wider quorum. Disks that are replaced one by one would in the end leave no marks, so each node asks the rest as it starts.
  Having the leaders repeat their marks would have kept a link open from every node to each of nine.
- **An era that runs out.** The last epoch is part of the charter, and is renewed by the same two commits. A takeover past it needs the wider quorum, or else is a restart by a majority. So it takes 100 takeovers in a row, with two members and the panel away, to stop a region.

## What each rule is for

Each is a switch of the model, and has a counterexample without it. Searches with two candidates and a change take minutes, and run with `DEEP=1`.

| switch | what breaks |
| --- | --- |
| `NO_WIDE_PANEL` | Two bare majorities of the panel meet in the one old disk, so an epoch begins twice |
| `NO_CLAIM` | Two restarts read the panel and pick one epoch |
| `NO_LATE_GRANT` | A candidate keeps its grant through another's whole restart, and then gets the promise of an old disk |
| `NO_LAST_EPOCH`, `NO_LEAP` | A restart picks an epoch that a failover has used, unknown to it |
| `NO_PUBLISHING` | A majority of a former roster restarts the region, or asks a former panel, or leaps too short |
| `NO_CLAIM_OVER_FLOOR` | A change slips past a restart, and both go on |
| `NO_BOTH_PANELS` | Two restarts claim one epoch, each from its own panel |
| `NO_COPY_OF_ROSTER` | Members who have only heard of their roster miss what was published to the one before |
| `NO_CATCHING_UP` | Two disks that are replaced in turn lose a floor |
| `NO_PROBATION` | A lost record has weight |
| `NO_ASKING` | AO5 |

## Wrong guesses in building it

- I asked for the promises and the grant side by side, and took them in any order. Over a thousand random seeds passed. The model broke it in nine steps, as `NO_LATE_GRANT`. A grant now counts only if it was asked for once the promises stood.
- I let a copy that only announced the present roster count as a copy of it. The model found one that came from an earlier try at the same change, and so had missed an epoch.
- I let a recovered majority pass its last epoch with a grant and no probation. After 15 million states, one of its members forgot its promise and took part in a whole restart with a lower epoch, whose commits the grant then undid.
- A candidate first waited its second for the panel after it had its promises. Its members gave up on it in half that time, and stood in turn for ever. They now ask before anyone stands.
- A leader that has never stopped, with one restarted follower, sends no doubts, so no majority was ever counted. That is the case when one zone of two returns. Leaders count too, and a candidate whose quorum has gone gives way after 5 s.
- A vouch first put its fence on the panel and then acted. One that was dropped in between would have left a fence over a living region, to stop it at some later power cut. The fence now leaves only once a disk has the vouch.
- One limit on how often the panel is asked let two different questions take turns with no limit at all.

## Choices

**Two seconds' wait.** A probation takes weight from every vehicle for 5 s, and holds each open flag. A region that waits answers nobody. Machines that boot many seconds apart will often pay it.

**A vouch needs no `--force` on five nodes or fewer.** There the panel is the members, and any vouch for absent nodes would need it, so the flag would say nothing. AO5 stays open there.
At first weight still waited for such a panel, so two survivors of five that restarted after their vouch gave none. It no longer does.

**Rows do not gate a restart.** The first design had the panel hand over its rows. The new leader compares rows with each of the panel as it begins, and probation outlasts that exchange unless its own disk is blank, which a leader's is not.

## Records are published too

At first a restart lacked a commit if the only one of its three members that returned had an old disk. That commit could have a decision which an operator had been told was on the record. 0.7.0 would have waited.

| option | why not, or why |
| --- | --- |
| Confirm a decision once other nodes have its row | A row has no operator or reason, so the audit would still lack it. And the restart would have to wait for those rows |
| Commit each record on four members | Two deaths would stop a region at its next flag |
| No restart by a majority | Six of nine nodes would again serve a third of the city |
| **Publish a record as a roster is** | Chosen. It needs no new message or mark, and the model needed one more bit |

The leader sends a record to its standbys at once. If four members can't store it, the panel marks it as the floor, and a restart without it waits for another member or an operator.

- **A decision** is answered only then. If neither is possible for 3 s, the answer says that it is carried out but could be undone. Refusing it beforehand would have left a wrongly held vehicle with no remedy in a long outage.
- **A flag** can't wait long, since no lease is renewed until it is shown. It waits up to 40 ms from its proposal, which covers working disks. On slower ones it is shown first, and published a sync later.
- **The audit's** entries are published in the same way, and nothing waits for them, as before.
- **A new leader** can't know what its predecessor had published, so it publishes its first commit. It asks nobody for 5 s unless an order waits, since the standbys have it by then, and an ordinary failover should ask the panel nothing.

I first meant the register's commit itself to wait. But a commit that all its followers have and that is still pending looks like a lost quorum, and the leader would have stood again. The host waits instead.

`NO_PUBLISHING_OF_RECORDS` is the model's switch. `tests/faults/confirmed_records_test.cpp` cuts all power within 50 us of a confirmation.
The simulator's ledger used to stop checking every region after a restart that lacked a commit. It now goes on from that state, demands every confirmed decision and the probation, and excuses only the vehicles whose entries the lost commits had changed. Only a region that has restarted or been vouched for may begin a probation.

My first narrowing failed two of 7,600 new seeds. In 4802096 (`--blackout 3 --zones 3`) it blamed a parcel's probation on its receiver, though the sender had restarted.
It also gave the 10 s more of recovery only to vehicles on probation. In 4805691 (`--sparse`), a slow sender that had driven into a region as it restarted still lacked its dossier 1.8 s later, probably because strays take turns after an outage. That allowance is city-wide again, as it was.

## A short era after a restart

A restart skips what is left of an era, and a vouch that hears from nobody leaps 1,000 epochs. So five restarts were enough to pass it. A longer leap would use up the 131,072 epochs that a restore allows for, and a shorter era would stop a region after fewer takeovers.
So only the era after such a restart is short, at 20 epochs, and it grows by two with each takeover. The leap now covers 39 restarts in a row. The price is that ten takeovers just then, with two members away, may cost another probation.
No leap covers everything, as `ALoneCopyIsTheSameHoweverManyEpochsItHasMissed` shows.

## What remains

A flag that could not be published in 40 ms, and a decision that was answered as unconfirmed, can be missing after a restart with an old disk. The region is then on probation, any running node has the row, and the rest merges back when either of the other members returns.
A node of the panel that is catching up answers meanwhile, as a restarted member does in the wider quorum. It is the one bad disk that the overlap allows for.
