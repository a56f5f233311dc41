# EV3: three liars in ninety double the limit that `calibrate` fits

Found by a tester of the clients and connectors.

**How it showed.** In a recording of 90 vehicles, three moved a car by 3 m for 3.5 s in every 10. `calibrate` gave 4.9 s to catch a moved car, and blamed the make's sensors.
With that model, none of 7 steady liars on another day was caught in 3 s (median 4.8 s). The same traffic without the liars gave 2.4 s, and 7 of 7.
Twice the recording gave 5.3 s against 2.4. Another make gave 3.2 s and none of 7, and a third 2.7 s. Three phantom pedestrians, each told once for 15 s, raised
that limit from 3.2 to 3.7 s, and steady ones from 2.6 to 3.5 s. Three hiders changed nothing.

**Promise.** "A few liars in the recording do no harm" (docs/calibration.md, X19), and through it the catch within 3 s, for the whole make.

**Cause, from reading.** `step_within` spreads a liar's worst run evenly over the steps, and gives 8% of liars a prior weight of 0.04. Three vehicles whose runs end a step
or two past the limit are then better explained as the honest tail. Only each vehicle's worst run is kept, so it is not seen that these three make all the long runs, again and again.

**To repeat.** `simulate` one junction (`segment_m = 125`, `lanes = 3`; 90 connected, 30 unconnected, `truck_share = 0.16`, 80 parked, 200 pedestrians and 20 cyclists a km; `sensors.seed = 3`) with
`--seed 7 --duration 100 --set 'liars=[{lie="moved",count=3,duration_s=3.5,every_s=10}]'`, and calibrate. Replay `--seed 50 --duration 20` with ten `moved` liars under that model, and `check` it.

**Fix.** Before a limit is fitted, up to 5% of the vehicles are left out if the model would flag them and their worst runs are two steps, or about 60%, beyond all the others'. Both recordings above now give the
limits that they give without liars. A research-grade make's promised limits did not change.

**Tried first.** Censoring the worst 4%, so that they count only as no better than the next. The moved car still took 3.2 s, and the phantom 3.7 s: three more vehicles at the end of a short tail draw it out.

**Cost.** A make's rare errors are overlooked if nothing shorter foretells them. Those vehicles are flagged in service, as liars are.

**Test.** `Limits.StayBuiltInThoughThreeInNinetyLieForJustLongerThanThem` in `tests/calibrate`.
