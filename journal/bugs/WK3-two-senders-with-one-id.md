# WK3: two senders with one id move a pedestrian

Found by a tester who played a week of plain use, after 0.7.0.

**How it showed.** Two unbound cars, 220 m apart, share a station id and their dates. A pedestrian was shown 220 m from her place in every scene, unmarked.

**Cause.** That of [CN2](CN2-parts-are-placed-from-one-position.md): their messages are taken for parts of one list.

**Fix.** That of CN2. If the two are further apart, the joined list reaches beyond the 250 m within which a region shows a stranger's objects.
So `Shard::report` now marks the roads for any stranger's list that does, and for any list that was cut, whether or not it has waited for a part. Those two gaps were known as CN9 and CN8.

**Test.** tests/v2x/poles_test.cpp, and `MarksBothRoadsOfTwoStrangersWhoShareAnIdAndAreTooFarApartForOneList` in tests/gateway/lacks_test.cpp.

**Cost.** A stranger that lists anything beyond 250 m has the scenes around it marked truncated.

**Left.** The two are still one sender, so only one of the two cars is itself shown.
