# FL2: a phantom's flag just after a silence names no witnesses

Found by repeating `test_drive_is_paused_and_a_second_drive_finds_every_dossier_as_it_was`, which failed in both of two runs. No release has the fault.

**How it showed.** `drive` was paused for 1.5 s, two seconds into an inventor's lie. Its first report afterwards raised a flag whose `witnessed_by` was empty. In one region, 187 of 3,000 random lies and silences gave a flag with fewer than two witnesses.

**Cause.** A refutation stands for 1.5 s after its witnesses lose their view, and the flag then names them from the pair's clip. A region drops a vehicle's clips when it has been silent for 1.3 s. The refutation outlasted that.

**Fix.** `Clips::lapse_unnamed_refutations`. A refutation stands only while its clip names two witnesses. Otherwise the flag waits for the next report that they contradict.
None of 2,000 such runs then named too few, nor any of 2,000 with takeovers, cuts, bunches and slow witnesses as well.

**Tests.** `Silences` in tests/region/silences_test.cpp. Four of its six cases fail without the fix. The live test is unchanged.
