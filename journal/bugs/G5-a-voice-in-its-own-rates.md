# G5: a vehicle has a voice in the rates that judge it

Found by a review of 0.4.0's figures and code.

**How it showed.** By reading the code.

**Cause.** The census leaves out no group when it gives a vehicle its rates.

**Fix.** The census works out each rate without each group in turn, from running sums over one ranking. `kLongestTaught` is gone. `Pair::interrupted` stays, since a run that was
cut short has no known length. A vehicle's own voice had excused some honest blind spells, so a truck's bar rose from 3.7 to 4.3 nats. [Evidence across runs](../evidence-across-runs.md) has the cost.

**Test.** `AVehicleHasNoVoiceInTheRatesThatJudgeIt` in `tests/trust/census_test.cpp`.
