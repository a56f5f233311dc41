# lld loses unwinding entries

**Found** while [the gateway](../the-gateway.md) was built: linked with lld, it aborted on a message that it should have refused.

**Cause.** g++ 12 gives some functions an empty cold part, whose unwinding entry starts where the next one's does, and lld keeps one entry for an address. Only the codecs were built without cold parts, though any file can have one.

**Fix.** With lld, every file is. GNU ld drops empty entries, so other builds stay as they were.

**Test.** `test_with_lld_no_source_has_cold_parts_whose_unwinding_could_be_lost`.
