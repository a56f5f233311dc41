# Two decisions of one moment were one row of the audit

Found by reading, while mending [W17](w17-one-decision-many-rows.md).

**How it showed.** In a unit test only. Two operators confirm one flag through one node, in one cycle of its work, and the audit lists one of them.

**Cause.** The ledger drops the events that an old and a new leader both report, and told them apart by time, flag and kind alone.

**Fix.** The operator and the reason count too.

**Test.** `TwoOperatorsDecisionsOfOneMomentAreBothOnTheRecord` in `tests/console/ledger_test.cpp`.
