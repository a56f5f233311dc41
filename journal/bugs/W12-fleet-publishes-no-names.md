# W12: a second operator could not find vehicles that `fleet` enrolled

Found by a tester of 0.4.0.

**How it showed.** A search found 20 for the first operator and none for the second.

**Cause.** `fleet` left the names in the first operator's directory.

**Fix.** It publishes them when it ends, as `drive` does. A shard does not, since shards may each have a copy of the directory,
and would sign rival files.

**Test.** `tests/live/test_second_operator.py`.
