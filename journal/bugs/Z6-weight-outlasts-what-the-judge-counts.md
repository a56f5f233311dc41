# Z6: after a long stall, weight outlasted what the judge counted, and kept its old version

Found by CI: `test_starved_vehicles_and_nodes_cost_only_time[vehicles]` failed now and then, after [EL1](EL1-reports-in-bunches-have-no-witnesses.md)'s fix too.
Hiders kept their weight for 3.1 to 3.6 s, and scenes used versions of trust that had been replaced over a second before. The second also showed at four times a node's capacity.

## Making it show

With the test's pauses scaled by 0.4 to 1.5, 2 live runs of 16 failed. Their logs showed a 10 Hz vehicle keeping its weight for 1.26 s after each bunch of its reports, where 0.26 s was expected.
EL1's tests stop at stalls of 400 ms. Beyond 500 ms some reports are refused as late, and that takes other paths.

tests/region/long_stalls_test.cpp then counted what the live check counts: the tenths of a second in which a scene gives weight to the liar and two witnesses. With 60 seeds of stalls up to 2.5 s, the worst
was 5.3 s, and a replaced version was used for 0.99 s. A sweep of the stall's length against the liar's place in the bunch found two more causes that the seeds had missed.

## Four causes

| cause | fix | by itself |
| --- | --- | --- |
| Late reports count as dropped, and while reports are dropped a vote stands for its sender's longest gap of the last 10 s ([EC3](EC3-overload-lets-a-minority-verify-a-phantom.md)). So each bunch bought up to 1.26 s of weight, of which the judge counted a part | A sender whose last two gaps were at the full rate has its usual 0.26 s | worst of 60 seeds from 5.3 to 3.0 s |
| A commit replaced a standing vote's stamp only if the new one discredited it. Neighbours get each new stamp with the next renewal, so the holder's own scenes lagged theirs for as long as the vote stood. Slow senders and vehicles in overload have such votes with no stall | Every commit gives its stamps to the standing votes, which are counted again at the new weight | longest use of a replaced version from 0.99 to 0.29 s, and from 0.63 s for a plain 1 Hz sender |
| The first report of a bunch opens each object's hearing again, which counts as 255 witnesses yet to speak until the round ends. A hider that was never first in its bunch was always judged inside that window, so its run never began | An object that has outlasted a hearing waits for no other before its hider is judged | stalls of 300 ms, liar last: from 5.7 to 2.4 s |
| The judge's clock gave all but 200 ms of a stall to the bunch's first report. After 1.26 s no vote is recalled, so that report has no witness, and its time was lost | That report is counted to its own date, and the rest get theirs | stalls of 1.4 s, liar first: from 2.9 to 2.1 s |

The first two were measured together. They touch different figures.

## Wrong guesses

- That the old version came from the book of stamps, by a dossier that returns to a region. The book was right, and the voter's copy was stale.
- That the first cause was all. After its fix 1 live run of 24 still failed, at 3.2 s.
- [FL5](FL5-an-old-weight-outlasts-a-flag-in-overload.md) was the second cause too, seen only where the new stamp had a flag. Its fix stays, since a dossier that is handed off has no later commit here.

## Left

If every witness is in the next region and stalls last over 1.26 s, the liar's whole bunch comes before their views, and meets no vote. Each such stall gives it 0.3 s of weight that is not counted: 3.5 s in all after four in a row.
Recalling votes by their dates, and not by their arrival, would stretch that bound to 1.7 s, and was not built.

Recalled votes from the next region can also wrong the honest. A person who appears and vanishes on one spot some fifteen times, each time within a stall, got a vehicle flagged in 5 seeds of 10 before these fixes,
and in 2 after them. With witnesses in its own region that never happened. tests/region/long_stalls_test.cpp has both leftovers as expected failures.

## After

24 live runs of 24 passed with the pauses scaled by 0.5 to 1.4, at a load average over 30. On the four generators, catches in 3 s and the accused were the same but for one moved car of 819 lies, which was no longer caught.

The false flags that were left here have since been ended by [one rule](../doubt-ends-by-evidence.md), and their expected failures are plain tests.
