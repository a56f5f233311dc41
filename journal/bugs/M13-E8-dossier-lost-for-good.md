# M13, E8: after a vouch, some vehicles have no trust for good

Found by two testers of 0.4.0.

**How it showed.** Vehicles that had just entered a region had `null` trust for good once it was vouched back to its standbys. No alarm named them, and `dossier --restore` got no answer.

**Cause.** The region had forgotten their transfers, so no copy was left. Their homes still pointed to a holder, and messages went to and fro.

**Fix.** A home searches for a dossier that a message has missed (`custody/search.cpp`). Asking the last holder is not enough, since the dossier may have moved on
unknown to the home. So every region must say twice that it has none, and has had none in between. The home then makes the dossier afresh, as one that is behind: the
alarm names the vehicle, which has no weight until an operator restores it. While any region is down the search can't end, since the dossier may be there.

**Tests.** `AHomeTakesUpAfresh...` and `ADossierThatMovesUnknown...` in `tests/custody/custody_test.cpp`, and `DossiersThatARollbackHasLost...` in `tests/region/record_test.cpp`.
