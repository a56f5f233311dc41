# RS1: a former member keeps a region that has lost every copy from beginning again

Found by a tester of the fixes. It is what is left of [M15](M15-region-with-no-copy.md).

**Promise.** If every copy is lost, `vouch` begins the region again, empty.

**How it showed.** Of six nodes, one is drained and restored, so the spare is a member of r0 for a while. Later r0's five machines are lost, and each is
given `nodes replace --force`. All six nodes are `up`, but `status` says "none of its replicas answers: start them", and `vouch` says the same and exits with 1.
Restarting every node changes nothing. It showed in every run. Any node that has ever left the region should do the same, as after growth or a long absence.

**Control.** Without the drain, two vouches bring the region back. So they do after the drain, if the five keep their keys and only lose their disks.

**0.4.0** can't restart such a region in either case.

**Cause.** A replica that is released keeps its header, with the roster that it left for (`Replica::on_release` in src/service/replica/leaving.cpp). It
tells that roster to the new nodes. They are not in it, so `Replica::learn` makes them `Out`, and an `Out` replica has no status and takes no vouch
(`Registers::vouch`). Nothing notices that every node of the roster is revoked. By reading, `found_afresh` also waits for revoked members if only some were replaced.

**Fix.** A roster whose members are all revoked counts as none: the preferred nodes ask each other, and take a vouch. Its generation is kept, or the former
member's roster could outrank the new one. A new beginning no longer waits for revoked members either.

**Tests.** `test_a_region_whose_machines_were_all_replaced_begins_again` in `tests/live/test_old_disks.py`, and `AVouchFoundsARegionAgainThough...` in `tests/replica/old_copies_test.cpp`.
