# FA12: ghosts are verified far from anything real

Found by a tester of honest streets, on 0.6.0, and not traced then.

**How it showed.** In the mixed fleet, verified objects stood 4 to 26 m from every real thing, for up to a second or two.

**Cause.** The simulator gives its sensors shared ghosts on purpose: false echoes at fixed spots (`kSharedGhostSeenShare` in sim/sensor.cpp), and spray behind vehicles in rain.
Three runs of 12 s at seed 7300111, in a jam, a canyon and rain, had 23 such objects. We read the reports behind ten of them. Nine were listed in that place by three or more senders, one of them by over a dozen.
A real object would send the same reports.

The tenth was a car that two thinned senders listed, beside a real one that others did. It was verified in two scenes. Where its third sighting came from was not traced.

**Fix.** None, and there is no test.
