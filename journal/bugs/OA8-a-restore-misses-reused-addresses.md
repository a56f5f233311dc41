# OA8: a restore missed addresses that were listed in another way

Found by a tester of 0.6.0.

**How it showed.** Old nodes were listed by name, and new ones at the same addresses by number. No vehicle was served.

**Cause.** Hosts were compared as text, so heirs were dealt in turn, and each vehicle took one new node's key for another's address.

**Fix.** Hosts are resolved. An old node that may share an address, and doesn't resolve, is dealt no heir, and is left to the wide successions of [OA2](OA2-a-restore-strands-newer-seeds.md). The property test then failed on 14 seeds of 100: a second restore took up an address that the first had left, and its old node kept the heir that it was dealt. The address now decides for revoked nodes too.

**Test.** `tests/backup/found_again_test.cpp`, which passed on 100 seeds. The suite runs 8.
