# Withdrawals were inferred, and signatures covered names

The common cause of [OC3](OC3-a-withdrawal-that-the-ledger-has-no-row-for.md), [OE4](OE4-expired-rows-swell-the-cluster-file.md) and [OA4](OA4-a-late-erasure-leaves-the-name.md), each of which had been mended in part.

**Cause.** A withdrawal existed only as the difference between two rows, so a lost row hid it. A name could leave a cluster file only by a new signature, which no node can make.

**Fix.** [Withdrawals are acts, and a second signature covers salted hashes of names](../withdrawals-as-acts.md).

`bind` guesses no more: a past expiry asks for a withdrawal, and it refuses a list that it would carry out only in part.

**Left.** OC4 and OE3 stay for data of 0.6.0, which recorded no pseudonym. A file from before format 6 keeps a name until a `publish`.

**Tests.** `tests/backup/withdrawals_test.cpp`, `tests/backup/acts_survive_test.cpp`, `tests/cluster/name_seal_test.cpp`, `tests/roster/speaking_test.cpp` and `tests/live/test_withdrawal.py`.
