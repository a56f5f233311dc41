# FA14: `check` takes a verified ghost of spray for a liar's phantom

Found in the runs of a mixed fleet in rain, and listed among the known issues.

**How it showed.** `check` reported `phantom_verified`, where several honest vehicles listed a ghost that passed over the phantom's place.

**Cause.** The truth has no ghosts, so any verified object of the phantom's class on its place, with nothing real near, was taken for it.

**Fix.** It is no breach if the liars and the honest groups that have just listed such a thing within 1.25 m of it are three together. The check's usual gate of 4 m would have let any neighbour excuse a real breach.

**Test.** `VerifiedPhantom` in tests/check/promises_test.cpp. [A later reader](fourth-reading-of-changed-tests.md) made it count groups, and print what it excuses. The rain's own run was not repeated.
