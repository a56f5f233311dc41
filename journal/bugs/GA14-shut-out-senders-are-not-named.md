# GA14: `status` does not name senders that the nodes shut out

**Found** by a tester of gateways. A bus with old bindings showed only in a count of unanswered reports.

**Cause.** A node says nothing to a key that it refuses, and the gateway named only spoken refusals.

**Fix.** It names a vehicle whose reports have had no answer of any kind for 2 s.

**Test.** `AShard.NamesAVehicleThatNoNodeAnswers`.
