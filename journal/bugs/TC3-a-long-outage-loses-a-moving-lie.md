# An outage of over 5 s makes the judge forget a lie that moves

Found by a tester of 0.4.0.

**The promise.** A steady liar is caught within 3 s of witnessed time, and an outage in the middle of the lie adds at most half a second. A run of
disagreement carries on after a takeover.

**How it showed.** Five cars drive at 14 m/s, and one invents a car among them. After 1.8 s of the lie all three nodes are killed, and they are started
7 s later. The run begins again from nothing, and the catch takes 4.4 s of judged time. It showed in 4 runs of 4, and in one with an outage of 12 s.
The test stops the nodes 0.3 s sooner, so that a busy machine can't let the catch come first.

**Control.** With an outage of 2 s the catch takes 2.2 s of judged time.

**Cause,** from reading the code. `Engine::judge` clamps the time since the last judged report to `kLongestAbsenceS`, and trust/pairs.cpp to
`kLongestReckoningS`. Both are 5 s. The pair is carried on for only that long, so it ends up far behind its object and outside its gate.
Any spell of over 5 s with `null` trust should do the same.

**Fix.** A report still counts for at most 5 s, but vehicles and objects move on through the whole absence (`JudgeClock::travel`). An object slower than
0.5 m/s is carried on for only 5 s, or the error in its velocity would lose the pair of a parked truck.

That carried the pair in a straight line, and lost an object that turned or braked. So after an absence of over 1.25 s a strong run is **adrift** (`cast_adrift` in trust/pairs.cpp). If nothing is where its object should be,
it takes up a finding of the same lie and class from anywhere that the object could have reached, within a second. Half a second more is then needed to convict, since it may be another object.

**Tests.** tests/fusion/absence_test.cpp and tests/live/test_long_outage.py.
