# RA1: after a follower's death, two cars that park 100 m off delay a catch by 5 s

Found by a tester of 0.6.0.

**How it showed.** The liar kept its weight for 8 s, with no scene marked.

**Cause.** A silent vehicle was taken to drive off at 20 m/s at once, even if it had stood still.

**Fix.** It gains 3 m/s² on its last speed, which is the greater of what it said and how far it stepped.

**Left.** Cars that park within sight of the lie still delay its flag (YC2).

**Test.** `ThoseThatStoodStillTakeTimeToComeNear` in tests/region/doubt_test.cpp.
