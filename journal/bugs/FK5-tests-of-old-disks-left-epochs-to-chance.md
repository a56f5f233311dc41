# FK5: the tests of old disks left their epochs to chance

Found by a run of 0.7.0's whole live suite, and by CI.

**How it showed.** `test_a_region_whose_frames_went_back_with_every_disk_is_not_called_served` failed once, with fresh scenes where it expects none.

**Cause.** It restarted three times to reach epoch 4, and counted on old disks of epoch 1 to stay below that. One start can use three epochs: an election, the alarm, and a handover to the preferred leader 2 s later.
The library's part is in FK5-frames-taken-twice.md.

**The alarms' test gave no liar weight.** CI refused `test_a_member_that_returns_with_later_commits_brings_its_flags_back` with "with weight: w3, w4, w1". The test wants w1 to w4, and the liars are "hider" and "inventor".
So an honest car lacked weight, which is the failure that an-honest-car-with-no-weight-after-a-rollback.md traces. The test still left it to chance whether the returning member or the old disks had the higher epoch, and the two take different paths.

**Fix.** tests/live/restarts.py stages restarts by state. No verdict or limit is looser.

| tests | what was left to chance | now |
| --- | --- | --- |
| `a_region_whose_frames_went_back` | the epoch, and a handover during the drive | The lost history is over ten epochs ahead, which is asserted. The preferred leaders lead before each drive |
| `a_member_that_returns_with_later_commits`, `a_vouch_waits_for_a_node_that_is_starting` | which history has the higher epoch | Each order is a case, and the unforced one stays |
| `a_liar_whose_flag_went_with_every_disk` | whether the vehicles take scenes afterwards | A second case makes sure that they take none |
| those that use `put_back` | that `up` brings the directory's rows within 3 s | `up` has its usual time |
| those that use `copy_disks`, `a_region_whose_disks_all_go_back`, `a_home_whose_disks_all_go_back`, and test_open_salvage.py | a handover just as the lies begin | The preferred leaders lead first |
| those that slept until a dossier was parked, and then asked for its holder | that no leader changed, which begins the 10 s again | `await_parked` sleeps as long, and then waits until the home holds it |
| `clearing_a_flag_that_took_a_lost_ones_number` | that old disks lead within 3 s | It waits for the leader |
| the expected failures AO5 and RS3 | that nodes start within 4 s and 3 s, or the test would pass and so fail CI | The trigger watches for up to 30 s |

**Cost.** Five more cases of about 35 s each.
