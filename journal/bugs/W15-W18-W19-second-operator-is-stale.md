# W15, W18 and W19: a second operator's commands worked from an old cluster file

Found by a tester of 0.4.0.

**How it showed.** Their `audit` lacked acts (W15), their `status` called new nodes dead (W18), and they were locked out once
their first nodes had been replaced (W19).

**Cause.** A command began from its directory's file, did not wait for the nodes' newer one, and never stored it.

**Fix.** The client fetches and stores the newest file before its first question, waits for any that an answering node announces,
and asks again if the nodes have changed. See [cluster-file.md](../cluster-file.md).

**Test.** `tests/live/test_second_operator.py`.
