# Rows and probation

## The problem

A vouch, a restore or two old disks can roll a region back. 0.7.0 tried to find out whether that had lost a flag, in three ways: receipts that administrators' tools kept, a cross-check in which a home asked every region's
archive, and the salvage of a member's last write. A loss that was found took the weight from the region or the dossier until an operator vouched a second time, or restored each dossier. Four passes at these left as many cases as
they mended. In the worst, a confirmed liar had a trust of 0.9 with no alarm at all. Most of their tests looked at the alarm, and not at the liar's weight.

## The options

| option | why not, or why |
| --- | --- |
| A fifth pass at detection | Each detector sees only what some witness happens to remember, and each needs rules for its own false alarms. |
| A ledger of all flags that only grows | 40,000 vehicles, of which 2% are flagged in ten minutes, raise 210 million flags in five years. |
| One bounded row for each vehicle, on every node | Chosen. Its size is below. |
| Low trust alone for a dossier that may be old | Trust rises by 0.1 a second, so a vehicle that had 0.6 would have 0.9 after 10 s. And a fleet that is all at 0 has no witnesses, and stays there. |

## The row

An entry is a flag's key, its firmness and whether it is closed. The design began with two numbers, the firmness and the firmness at closing. They collapse into one order, since a closing below the present firmness says nothing:
open, closed, held, held and closed, confirmed, confirmed and closed. Merging takes the maximum.

Four things were not as first planned.

- **"The last 16 closed" can't go by serial.** A held flag that is cleared after 16 later ones would be forgotten in the same step, so no other copy would hear of the clear, and each would reopen it. Entries therefore count their closings.
  The flags of one act are forgotten together, which a test of two flags with one serial demanded.
- **An old copy would reopen honest vehicles' flags by the hundred.** At 2% in ten minutes, 16 closings take about 130 driving hours. A laptop or a node that is some weeks old has every flag that was open then. But a flag that nothing holds is
  closed no later than any that follows it, so a row with 16 later closings drops it. Only held flags can come back. A dossier as old gives a low serial to a new flag, which that rule would drop, so its holder holds the flag first.
- **A hold by a fault must not count as firmer.** Probation holds a dossier's open flags, since their lies may have gone on. If that raised the firmness, it would beat a clear that the lost copy had taken, and undo an operator's decision.
- **Taking raisings from any write gives one lie two flags.** A leader writes flag 1 and dies, its successor raises its own flag 1, and the first returns. So rows come from commits. A write that may have been committed is handed over only when
  a restart on disks in doubt, or a vouch, has gone on without it. Its flags have a firmness below open, and the holder closes one if another has its number. Any copy that knows the flag to be committed outranks that closing.
  Two committed flags can still share a number, if the first one's row was away when the second was raised. Their marks tell them apart.

## Closings that an old copy could undo

Sixteen closings were too few for a held flag. A copy that had missed more reopened it, and an operator had to clear it again. A property test also found a second way: an old held flag that is cleared late pushed out a later one's closing
while only 15 later flags were closed, so an old copy reopened a flag that nothing held.

| option | why not, or why |
| --- | --- |
| A horizon, by number or by time, below which every flag is closed | It also closes a confirmed flag of a lost history that returns late. |
| Ranges of the numbers that are closed | Exact only if numbers are never given twice, and each held flag splits a range. |
| Keep every closing | 210 million flags in five years, as above. |
| **Forget a closing just when the row would drop the open flag anyway** | Chosen. One rule serves open and closed entries. What stays is a held flag's closing, which only an operator makes. |

Those take 10 bytes each, and a vehicle keeps its last 1,000. The stored form is the same. A dossier is written in every round, so it still carries only 16, and the node's row has the rest.

A *dossier* that has missed over 16 closings still holds the flags that it has open, as any probation does. It may have raised them since it went back, and their low numbers look the same.

## Two flags of one number

A flag is its number and its mark. One place went by the number alone: a flag that its member did not know to be committed gave way to a later one of that number, and its record was dropped. After an ordinary restart that is right,
since the write was never committed. After a vouch or a restart by a majority it may have been committed and shown, and the later flag may be for another lie, and be cleared. The liar was then free.

| option | why not, or why |
| --- | --- |
| Skip to the seconds since 1970 at each probation, as a restore does | No number would be given twice. But one restart by a majority, which needs no operator, would end "the first flag is `v17-1`" for a whole region for good, and `check` counts flags by their numbers. Not built. |
| Give the returning flag a new number | The id that the feed showed would then name the other flag. Not built. |
| **It stands beside the later one if the region has had a doubt since its write** | Chosen. The remains name that write's epoch. Tools tell the two apart by their marks, as they did for two that were known to be committed. |

So one lie can get two flags across a vouch. `AfterAVouchAFlagStandsBesideALaterOneOfItsNumberWithItsRecord` failed without this. `--old-copies` now demands the first flag and its record whenever the keeper's disk has it,
but 120 seeds pass that without the change too, as a standby soon learns of a commit.

## Storing and spreading

Rows are in a file of their own, written by a thread of their own. In the replicas' log they would be copied at each turn of it, and 0.7.0 would take them for a region, which would close the way back.

A node pushes to those that are 1, 4, 16 and so on places away in the list of nodes. Pushing to whichever peers have links would have kept every idle link open for ever. Each second it compares a digest with one of those, or with a fellow member.

`rows_bench` gives 40,000 vehicles a full row each, and runs the nodes' own exchange in one process, over links of 1 ms that lose nothing, with three changes a second. Bytes are those of the messages, without the link's framing.
The rows are 7.4 MB packed, 8.3 MB on disk and 19 MB in memory, and a node reads them in about 0.2 s.

| nodes | vehicles | a blank node is level after | steps to the last node | bytes a second that a node sends: median, most |
| --- | --- | --- | --- | --- |
| 12 | 40,000 | 13.6 s | 3 | 1,895, 1,922 |
| 120 | 40,000 | 13.7 s | 6 | 3,078, 3,915 |
| 1,000 | 1,000 | 1.1 s | 7 | 5,520, 6,130 |

A blank node thus takes longer to fill than a probation lasts. That is why `vouch` offers the rows first.

## Probation

The dossier becomes the worst that the lost one could have been, in each part that caps trust. The second slow sum takes the same pieces as the first, and drains as it does. Without the pieces, a twin that went on lying would fall below it.
`tests/region/probation_test.cpp` runs two streets side by side for 150 s. In one the liar has the worst broad Beta, a full slow sum or a graded fall. The other has lost that, and is vouched for. No vehicle there is ever above its twin.
Four vehicles that are all on probation have weight after 5 to 6 s, and a hider among them is flagged within 3 s.

Scenes show `null` for such a vehicle, and not its low trust. A trust under 0.5 means that a vehicle is accused, and is counted as a false flag if it is honest. One that its own reports had down-weighted stays so, and gains no voice.

Vehicles on probation keep their vote on the time of day. The first version took it from them with their weight. After a restore onto machines with wrong clocks, every report would have been refused as late, so none could have earned it back.

It costs this. Trust does not rise while a witness may be unheard, so probation does not end where the vehicles of a stopped region could see (it did not 250 m from one), or beside a vehicle whose dossier is in one. And a home can't tell a newcomer from a vehicle that it has
forgotten, so after one vouch each vehicle that it first meets begins on probation. Letting trust rise in doubt would mend the first, but would put a dossier above its twin, which can only lose there.
`NorDoesADossierThatHasFallenRiseThereUntilThatRegionIsBack` shows such a twin: at 0.3 with no flag, it stays there for as long as the region is stopped. The home that has lost it can't tell it from a sound one. So the cure is a region that [restarts by itself](a-panel-that-fences.md).

The second is mended. I had meant each enrolment to carry the version of the cluster file that made it, and the doubt the version of its time. But a leader that restarts from an old disk has an old file too, and would spare
vehicles whose dossiers it had lost. So `enrol`, which surveys the cluster anyway, writes down the epoch in which the vehicle's home is being served, before it issues a key. A doubt is an epoch too, and the two compare with no clock.
A vehicle that had a key before it was listed, as those of `drive` have, gets no such epoch, and still begins on probation.

## A lapse on probation

**The first remedy was built in 4fe1bdc5, and reverted. [The second](#a-row-that-tells-of-lapses) stands.** The second slow sum stops at 1, where it caps trust at 0.5. That is still weight, and a lost dossier with a full sum would have been flagged there. [An independent check](the-check-after-the-rows.md) found it: a liar that hid a truck for 1 s in every 10 had weight for 50 s after its twin's flag.

To price the remedies, the judge printed each report's additions to the sum, its drain and its witnessed agreement. That was for 150 s of `crossroads` and of `mixed-fleet`, with seeds 7101 and 7102 and no liars. A script then began a probation for each vehicle at every tenth second from 10 to 90. These figures are of that arithmetic, so they leave out what a vehicle's lost weight costs its neighbours.

| option | never above its twin | `crossroads`, 2,000 probations | `mixed-fleet`, 2,213 |
| --- | --- | --- | --- |
| The sum stops at 1 | no | nothing | nothing |
| No weight while the sum is over 1 | no: a liar that stops has weight ten minutes before its twin | 4.3% lose 2.1 s | 5.2% lose 4.7 s |
| **A full sum is worked off like a flag** | yes | 3.5% lose about 11.5 minutes | 4.0% lose about 13 minutes |

Only the last keeps the promise, so it was built, though it takes 24 to 31 s of weight from the average probation, which had cost 5 s. Half of those lapses came in the first 2 s, and none after 32 s, since the sum drains. The vehicle has `null` trust meanwhile, and no flag or record.
The sum is not emptied when it fills, as the real one is. A lost copy with a lower sum would be flagged at a later lapse, so each such lapse starts the ten minutes again.

The fault simulator met that price. In 6 of 60 seeds of `--old-copies`, an honest car had no weight when recovery was due. Its tracers are one-report cyclists that no other report should have, but two had fallen within 2 m and a second of each other, which is a short phantom.
Any remedy must then withhold its weight, since a twin would be flagged. I first kept each tracer off the car's last one, and that was too little, as others come between. With tracers that avoid the car's own of the last 2 s, all 60 pass (821788d6).

A second reader found that change looser. Tracers stand for an honest sensor's ghosts, so the car was honest, the check had caught a real cost, and the rule was widened until the seeds passed. Both commits were reverted.

## A row that tells of lapses

The debt was right, and its price came from not knowing who might owe it. So the row now says whether the slow sum is over a threshold, or a debt is owed. A count of the changes orders these, and the later wins.
A probation starts a third sum at the threshold, or at 0.99 if the row says more, and only that sum brings the debt. The second sum still starts at 0.99 and caps the trust, so a probation whose rows are lost too is no looser than it was.

The arithmetic above was repeated, on the same scenarios and seeds. Each vehicle's real slow sum decided what its row said.

| the debt's sum starts at | `crossroads`, 2,250 probations | `mixed-fleet`, 2,466 | changes of rows a second, for 4,000 vehicles |
| --- | --- | --- | --- |
| 0.99, as in 4fe1bdc5 | 82 owe it | 98 | none |
| 0.65, unless the row says more | 0 | 0 | none seen |
| **0.3, unless the row says more** | 0 | 0 | none, and 0.8 |

A lapse adds 0.35 at most, so from 0.65 two can fill the sum, and from 0.3 it takes three. The simulator's cars see few objects and drain slowly, so the lower was chosen. It is also where a slow sum begins to cap the trust, so it needs no constant of its own.
`--old-copies` passes 300 of 300 seeds, with its tracers as they were.

`NearlyFlaggedTwinTest` had written the full sum into one street's dossier, and told the other street nothing. That other street has the inputs of an honest vehicle's single lapse, so only the reverted price could pass it. It now also gets the row that the first one's holder shares. The old staging, in which the row is lost too, stays as the expected failure `RowLostTooTwinTest`.
`ALiarInBurstsHasNoWeightOnceItsTwinIsFlaggedWheneverTheLossComes` writes into no dossier: the liar earns its sum, and the loss comes after each of its bursts in turn.

Without the row, no rule can do it. In `ALiarWhoseRowIsLostTooIsTheSameAsAVehicleThatLapsesOnce`, one vehicle has lapsed five times and another never, both lose their dossier and row, and both then lapse once. The first one's twin is flagged and the second's keeps its weight,
but their holders' states are the same byte for byte. Taking the weight of both is the reverted remedy above. The liar still loses its weight by its fifth lapse on probation, where a clean record takes six.

Three gaps are left. The row can be lost or away, as a flag's can. A twin's flag may be held, by its history or an operator, and this debt never is. And a lost dossier may have had a run one report short of conviction, which only a probation that no single miss survives could match.

## A node whose rows are being filled

A blank node has its replicas in a second or so, and 40,000 full rows only after 14 s. If it then led a region on probation, a liar whose row came late had weight after 5 s.
Keeping such a node from leading would have kept it from serving sound regions too. Instead, each page that is not the last sets the trust of those on probation back to 0. A fill that stalls for over 5 s still lets a probation end, as a row that is away does.

## What stayed

- The member's offer of its remains to the leader is the old salvage's transport. It now carries a whole copy's flags, decisions and audit, which 0.7.0 only set aside.
  It is in each of the member's writes, so it was cut off at 2 MB, and had no signed messages. It now goes in pages of that size, with the signed messages last. Only the page in hand is stored, since all of them would be written ten times a second.
  A member that restarts between two pages leaves the rest in `superseded-TIME`.
- A fall of trust in a last write still goes to the holder, since no row has it, and a probation after every power cut would cost too much.
- Skipped serials stay, so that a restore gives no flag's id twice.
- Under format 5, a node answers 0.7.0's cross-checks, and a loss still raises that release's alarm, which takes the weight. Turning that into probation at once would free a liar whose flag is only in some region's archive.
  Making rows from archives at each takeover was no cure, since a flag that another region has closed looks open there.

## The fault simulator

Each machine has rows on its disk. Every run ends by demanding that all have the liar's, and no dossier may have two flags of one number. The referee used to stop checking the liar's trust once an operator had asked anything. It now starts again
only at a clear that is committed.

`--old-copies` vouches for disks from before the lie, while one machine keeps either its rows alone or its replicas alone. In 11 of its first 100 seeds the published flag's key did not come back. A standby hears that a write was committed only at
its next refresh, so its flag had given way to the one of the same number that the liar had earned again. The liar stayed flagged. The story first waited until the standby knew, which hid the case. It now loses the disks at any time, always demands that the liar has no weight, and demands the same key where the keeper's header says that the flag was committed. Reading for that cause also showed that a dossier may be in none of one
standby's copies, so a committed flag's record raises it too. One seed of 60 then still failed: a member knew only whether *all* its records were committed, so a later hold put the flag itself in doubt. Its header now lists the keys that are unsure.

Two seeds of `CatchingUp` missed their ratio of 20 fresh scenes to one, with 19 and 17. Over 24 seeds, 4 had a disturbance with the rows' traffic (ratios from 17), and 7 without it (from 21), so that test is near its limit either way.
A blank node's 4 KB of hashes on a narrow line were waste all the same. With one byte for an empty slice, its five seeds pass.
