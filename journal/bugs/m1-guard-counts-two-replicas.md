# M1: `nodes replace` and `revoke --node` stopped every region without `--force`

Found by a tester of 0.4.0.

**How it showed.** Three replacements in a row on five nodes, or one revocation with two nodes dead, left no quorum.

**Cause.** The guard asked for two working replicas, which is the quorum of three members only.

**Fix.** It asks the register's own `Roster::is_quorum`, of the members and any that are joining. A revoked member never counts, nor does one
that is out of touch ([M4](m4-wait-passes-a-cut-off-node.md)). It looks for up to 3 s, so that a takeover causes no refusal.

**Tests.** `tests/live/test_quorum_guards.py` and `tests/admin/survey_test.cpp`.
