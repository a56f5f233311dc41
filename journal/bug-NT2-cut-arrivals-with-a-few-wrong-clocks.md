# NT2: with arrivals cut to whole seconds, a replay flags honest vehicles whose clocks are wrong

Found by a tester of the operator's tools. It is what is left of [KT8](bug-KT8-arrivals-cut-to-whole-seconds.md), and no regression: before that fix, other honest vehicles were flagged in the same recordings.

**Promise.** Honest vehicles are not accused, and a replay allows for arrivals that were rounded down (docs/file-formats.md).

**How it showed.** In 12 s of the town with no liars, every `arrives` is rounded down, and 5 of 40 clocks are fast. With 0.6 s, three and four of those five were flagged, in two seeds.
With 18 s, as GPS time gives, one and three were, and `check` called a promise broken. Arrivals that are rounded to the nearest second also give flags with no wrong clock, as does a recording in which only two vehicles in five have a rounded `arrives`.

**Control.** With exact arrivals and the same clocks, nobody is flagged and `check` passes.

**Cause.** `Dates::uncut` in src/common/records/recording_lines.cpp drops an arrival only if it is under a second before its own `t`. A fast clock's other lines keep theirs, and so are played in a burst, up to a second early.
`are_arrivals_cut` needs most of all lines to seem early, which the other two recordings don't give.

**To repeat.** Simulate the town, round each `arrives` down, add 18 s to the `t` of every eighth vehicle, and replay it.

**Open.** No fix was tried. It needs each sender's clock to be estimated from cut arrivals, which changes the order of every such recording and is no small change.
`test_cut_arrivals_get_no_vehicle_flagged_for_its_fast_clock` in tests/live/test_open_tools.py is expected to fail. It covers the clocks that are 0.6 s fast, and not the other two kinds of rounding.
