# KT2: a crash in `calibrate --keep M --out M` damages the only copy of the kept makes

Found by a developer, from the recorded cost of [GT1](GT1-replacing-an-output-changes-the-file.md)'s fix.

- **How it showed:** `calibrate` is killed between writing a shorter model and cutting the file. The file then has the old model's tail after the new one. A power cut can mix the two anywhere, and no command exports a cluster's model.
- **Cause:** outputs are written in place. This is the only one that is also an input. Keys, the cluster file and postponed acts are replaced by a rename, and were never at risk.
- **Fix:** the new model is first synced beside the file, as `NAME.harborline-new`, and removed once the file is synced. The file is still written in place, so GT1 does not return.
- **Cost:** the disk needs room for both, and after a crash the operator copies the spare over the file. No spare is made if the folder can't be written, or if its name would be over 255 bytes.
- **Test:** `test_a_model_that_is_updated_in_place_survives_a_crash` in tests/live/test_inputs_kept.py.

**Since.** Every model, city, audit and summary is now written this way, by one function, and the spare is renamed over the file wherever nobody could tell: the file has one name and no ACL, is not mounted or named as
`/dev/stdout`, and its owner and mode can be given to the spare. Only the others are still written in place, so the test above gives its model a second name. `test_an_earlier_output_is_replaced_in_one_step` covers the rename.
