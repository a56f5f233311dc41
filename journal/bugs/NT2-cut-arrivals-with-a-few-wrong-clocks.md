# NT2: with arrivals cut to whole seconds, a replay flags honest vehicles whose clocks are wrong

Found by a tester of the operator's tools. It is what is left of [KT8](KT8-arrivals-cut-to-whole-seconds.md), and no regression: before that fix, other honest vehicles were flagged in the same recordings.

**Promise.** Honest vehicles are not accused, and a replay allows for arrivals that were rounded down (docs/file-formats.md).

**How it showed.** In 12 s of the town with no liars, every `arrives` is rounded down, and 5 of 40 clocks are fast. With 0.6 s, three and four of those five were flagged, in two seeds.
With 18 s, as GPS time gives, one and three were, and `check` called a promise broken. Arrivals that are rounded to the nearest second also give flags with no wrong clock, as does a recording in which only two vehicles in five have a rounded `arrives`.

**Control.** With exact arrivals and the same clocks, nobody is flagged and `check` passes.

**Cause.** `Dates::uncut` in src/common/records/recording_lines.cpp drops an arrival only if it is under a second before its own `t`. A fast clock's other lines keep theirs, and so are played in a burst, up to a second early.
`are_arrivals_cut` needs most of all lines to seem early, which the other two recordings don't give.

**To repeat.** Simulate the town, round each `arrives` down, add 18 s to the `t` of every eighth vehicle, and replay it.

**Fix.** The guess is gone, and such a recording is refused. Estimating each sender's clock from rounded arrivals was not tried: a rounded arrival and a wrong clock
leave the same trace, and the order of the lines already says as much. `--ignore-arrives` reads by that order and by `t`. With it, the recordings above have no flag,
whether rounded down, up or to the nearest, for all vehicles or a third.

The test is for each sender: three different whole seconds in a row, with one of them over 250 ms from its `t`. One whole second is not enough, since a stalled link
in a made-up recording gives up its queue on one. A sender whose `t` and `arrives` are both whole shows no rounding of the one alone, and passes.

**Tests.** `test_rounded_arrivals_are_refused_unless_they_are_ignored` and the one after it, in tests/live/test_odd_inputs.py.
