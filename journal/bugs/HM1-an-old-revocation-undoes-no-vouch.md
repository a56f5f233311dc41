# HM1: an operator whom 0.4.0 revoked can roll every region back after the upgrade

Suspected by a reader of [AO4](AO4-revoking-an-operator-undoes-her-old-vouch.md)'s fix, and then shown on real nodes.

**Promise.** A vouch is undone if the region went on committing after its operator was revoked. No failure clears a flag.

**How it showed.** On five nodes of 0.4.0, maria is revoked while n4 is off. The other four are upgraded, and a liar is flagged and confirmed. They stop, n4 starts on 0.5.0, and maria vouches for it.
When the four return they follow n4, and `flags list` is empty.

**Cause.** A vouch is undone only if the revoking command found the region in a lower epoch. 0.4.0 noted no epochs, and that was read as a command that had reached nobody.

**Fix.** A revocation with no epochs at all is 0.4.0's, and a vouch that names its epoch is 0.5.0's. The two releases never run together, so the vouch came later.

**Test.** `test_an_operator_who_was_revoked_before_the_upgrade_rolls_no_region_back` in `tests/live/test_from_0_4_0.py`. It failed before the fix.
