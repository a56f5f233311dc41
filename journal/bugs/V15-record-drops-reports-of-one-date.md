# V15: `record` drops different reports that share a date

Found by a tester of 0.4.0.

**How it showed.** Reports of one vehicle with one date and different content were served, and only the first was recorded.

**Cause.** The recorder knew a copy of a report by its vehicle and date alone.

**Fix.** It uses the name by which a region knows a repeat, which has a fingerprint of the content too.

**Test.** `ArrivalOrder.DifferentReportsOfOneDateAreAllKept`. It can't be built without the fix, so the failure was seen with the tester's script.
