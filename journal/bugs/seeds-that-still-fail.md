# Seeds of the fault simulator that still fail

Of about 42,000 new seeds, eight failed. [One is fixed](a-joining-node-stops-a-restart-by-a-majority.md), and these seven are open. A change of timing can make any of them pass, so replay them at 7a8c31f0, or 6108039 at c4d44fa3.

## A handoff is taken for a repeat

`fault-simulator --old-copies`, seeds 6200086 and 6301089: an honest vehicle has no weight 15 s after a vouch.

**Cause.** The vouch leaves one region's count of its transfers one short of what its neighbour has accepted. The next transfer has a number that was used, so the neighbour takes it for a repeat, and its receipt is one that the sender expects.
The dossier is then nowhere. Its home searches, and makes a new one from the row, so no flag is lost. But the vehicle has a second probation.

**Not built.** A sender in doubt could leap its numbers, but the receiver takes a leap for its own loss, as 0.7.0 does. The receiver could remember its last parcel, which mends only a gap of one. The whole fix is for a sender in doubt to ask for a receipt before it numbers anything, which changes the model in spec/custody.pml.

## A dispute lapses while its witnesses are on probation

`fault-simulator --blackout 3 --zones 3 --seed 6108039`: a hider's trust rises from 0.57 to 0.60.

**Cause.** Its pair is in the second tier when the power fails for 8 s, in which the truck goes round a bend. Three of its four witnesses return on probation, and it does not. For 5 s nothing contradicts it, so nothing finds the pair's object again, and after 4 s the pair is forgotten.
Trust then rises in the first half second of the new run.

**Not built.** A pair that is adrift should not age on reports that no witness can answer. Counting those on probation as missing witnesses would keep a whole fleet on probation for ever.

## A phantom's guilt stalls after its liar's clock has jumped

Seed 7200593, `--strain --seed 6202755` and `--crowd 2 --seed 6302860`: a steady phantom motorcycle is not flagged 3.3 s after the last fault.

In each, the liar's own clock jumps during the run. Its guilt then falls, in one from 0.39 to 0.22, and is only about 0.5 after 4 s in plain view. Without a jump it convicts in 2.8 s. A liar could do this on purpose.
The ratio's run may keep the misdated step, but that is a guess.

## A belief is lost in the second of two takeovers

Seed 7300256: a power cut stops a region for 2.2 s. Its next leader shows the truck at 0.91, stops committing after 0.45 s, and its successor shows the truck at 0.50. Whether the track was not saved or not found again was not traced.
