# KV3: `replay` and `calibrate --keep` take two spellings of one make for two makes

Found by a tester of the clients and connectors. It is what is left of [TO11](TO11-model-misses-a-make-spelled-otherwise.md), whose fix covers only `publish`.

- **Promise:** makes ignore letter case and spare spaces, and each make is judged by its own model (docs/file-formats.md, docs/calibration.md).
- **How it shows:** a model gives "öko drive" a limit of 10 s for a hidden truck, and the recording spells the make "Öko Drive". `replay --sensor-model` judges by the built-in model, flags a hider after 2.2 s, and says nothing.
  A trailing space, a doubled one or another Unicode form does the same. So a trial of a model in `replay` gives other flags than the cluster will. `calibrate --keep` writes both the old model and the new one for that make.
- **Control:** with one spelling, or two that differ only in the case of ASCII letters, the hider is flagged after 9.9 s. With one spelling, `--keep` replaces the old model.
- **Cause:** `make_id` in src/common/base/ids.cpp lowers only ASCII letters and keeps spaces. `Senders` in src/common/records/senders.cpp does not know the model's spellings, and `calibrate` merges by that id.
- **To repeat:** replay five standing cars round a truck, which one hides from 5 s on, with such a model.

**Fix.** `replay` gives a make the model's spelling before it reads the recording. `calibrate` drops a kept model of any spelling of a make that it has fitted. `make_id` is unchanged, since certificates and stores hold its values.

**Tests.** `test_replay_finds_a_makes_model_by_any_spelling` and `test_calibrate_replaces_a_kept_model_of_another_spelling` in tests/live/test_recorded_names.py. Both failed before the fix.
