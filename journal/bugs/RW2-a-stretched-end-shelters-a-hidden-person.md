# RW2: a stretched end of a truck shelters a hidden person

Found by an independent tester, in the change for JH1, of which it is a regression. It takes no fault, and breaks promise 5 (B9).

**How it showed.** Four vehicles list a truck's near end, as a box of 4 m. A liar stretches it to 18 m, towards them and over road that they see to be empty, and hides a pedestrian behind the added part. It is never flagged.
Before JH1's change it was flagged in 2.3 s, for both lies.

**Cause.** `match_end` accepts any box of up to 19 m that holds the end, whichever way it reaches. The accepted box then casts its shadow for that report.

**Fix.** The longer box is excused, and no longer accepted, so it casts no shadow. That brings back a part of JH1: an honest lister of the whole truck answers for what the rest hides.
The tester's repair dropped the excuse too, which accused that lister in four of JH1's tests, and not two. Accepting only a box that reaches away from the witnesses is untried, since a look lacks their places.

**Test.** The second of tests/live/test_open_ends_of_trucks.py.
