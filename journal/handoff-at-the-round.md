# A dossier leaves with the round's commit

## Problem

Honest vehicles may have null trust under 1% of the time, and cross a boundary about every 20 s, which is 200 reports. A
transfer needs a commit at the sender and, before anything is used, one at the receiver. If the sender stops judging when
it decides to hand off and both wait for their rounds, the vehicle is unjudged for 100 ms on average and up to 200 ms:
0.5 to 1% from handoffs alone, and more on a street grid. A liar weaving along a boundary would be unjudged most of the
time. These are calculations, not measurements.

## Options

1. Wait for both rounds. No extra commits, and the gap above.
2. Commit at once on both sides. The gap is two syncs. But a commit carries all of a region's dossiers and tracks, and
   a busy junction hands off several times a second each way, so it would multiply its writes. The first contract
   for custody had an `urgent()` call for this (commit eed315e). It was a wrong guess, and was dropped before any use.
3. Mark the dossier as leaving, go on judging, and release it inside the next ordinary commit. The receiver judges on
   arrival. It may, because the evidence is not used before its own commit, and the weight that it gives is the stamp it
   has already committed from the sender's views.

## Choice

Option 3. The client is steered by the answer that marks the dossier, and its next report is 100 ms later. Exactly one
round ends in between, so the report overtakes the dossier only when that commit is still being synced. Early commits
remain for what is rare: a flag, a newcomer, and a vehicle that turns up far from its holder.

A leaving mark is never taken back. Otherwise a vehicle could alternate between two regions and keep its dossier in one
that sees only part of what it reports.
