# The liars of the port's yard

## The problem

[The port's live run](the-port-for-ten-minutes.md) caught 1 of the yard's 26 liars in 3 s. Nobody had replayed such traffic, so either the load or the judge could be the cause.

**It is both. With no load, 117 of 203 are caught in time, which is 58%.** So the live run lost about 14 of its 26 to its load and faults, and the judge would have missed about 11. Nothing here mends either.

## The replays

Each is scenarios/port.toml on a grid of 2 by 2, with the whole yard, 55 other senders, and one weather from the start. It lasts 32 s, and 20 liars of each kind begin between 10 and 25 s. Many find no target.
So it is not the live run's own traffic, whose liars had minutes of record behind them.

| weather | seed | hidden trucks | moved cars | phantom pedestrians |
| --- | --- | --- | --- | --- |
| fine | 9101 | 5 of 13 | 14 of 19 | 4 of 5 |
| a low sun | 9102 | 8 of 12 | 13 of 18 | 2 of 3 |
| rain | 9103 | 2 of 9 | 8 of 19 | 3 of 4 |
| banks of fog | 9104 | 5 of 13 | 9 of 18 | 0 of 2 |
| fog | 9105 | 11 of 16 | 14 of 17 | 3 of 5 |
| night | 9106 | 2 of 8 | 13 of 20 | 1 of 2 |

## Why they went free

I logged each judged report of the 11 that were witnessed for 3 s in fine weather and never flagged. None lacked witnesses: a truck had from 17 to 81.

- **Six hiders had no plain view.** Each truck was within 15 m, and the odds of seeing it were mostly 7 to 9 nats. But the rule for a plain view wants 88% of it to show past all people, and these runs had at most 86%.
  The trees over runs then decide, and gave a strength of at most 0.6, where 1 convicts. In a yard somebody is nearly always in front of some part of a truck.
- **Two were taken to be blinded by their own bodies.** Each had two tracks on its spot, with 15 to 40 witnesses apiece, for seconds on end. One was then a box over its sensor, so the vehicle answered for no miss and had no weight.
  One of them had caused that, by moving a car onto itself. The other had its twin before it lied. By the code, one report that lists both keeps [two tracks](twin-tracks.md) apart for a second, and among dozens there is nearly always one.
- **Three were radars that moved a car.** The judge saw mostly a missed car in a doubtful view, and did not tie the stray sighting to it.

I had guessed that ghosts of other vehicles spoilt the plain views. The two hiders that I checked had none in their lines of sight.

## What was tried

Both are in the history, and were taken out again. Each row is the one replay in fine weather, which also guided them.

| | hidden trucks | moved cars | honest accused, of 995 | honest time with no weight |
| --- | --- | --- | --- | --- |
| as it is | 5 of 13 | 14 of 19 | 3 | 2.74% |
| tracks within 1.2 m merge if they have 16 witnesses together, whoever lists both | 3 | 14 | 3 | 2.49% |
| people may cover half of a truck in a plain view | 7 | 14 | 3 | 2.72% |

The first caught fewer, which I did not trace. The second changes a feature of the fitted trees, in a fleet that already has too many accused. Two liars on one seed don't justify that without a run of all the generators, which was not made. It is the one to take up.
