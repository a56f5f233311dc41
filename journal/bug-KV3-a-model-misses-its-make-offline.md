# KV3: `replay` and `calibrate --keep` take two spellings of one make for two makes

Found by a tester of the clients and connectors. It is what is left of [TO11](bug-TO11-model-misses-a-make-spelled-otherwise.md), whose fix covers only `publish`.

- **Promise:** makes ignore letter case and spare spaces, and each make is judged by its own model (docs/file-formats.md, docs/calibration.md).
- **How it shows:** a model gives "öko drive" a limit of 10 s for a hidden truck, and the recording spells the make "Öko Drive". `replay --sensor-model` judges by the built-in model, flags a hider after 2.2 s, and says nothing.
  A trailing space, a doubled one or another Unicode form does the same. So a trial of a model in `replay` gives other flags than the cluster will. `calibrate --keep` writes both the old model and the new one for that make.
- **Control:** with one spelling, or two that differ only in the case of ASCII letters, the hider is flagged after 9.9 s. With one spelling, `--keep` replaces the old model.
- **Cause:** `make_id` in src/common/base/ids.cpp lowers only ASCII letters and keeps spaces. `Senders` in src/common/records/senders.cpp does not know the model's spellings, and `calibrate` merges by that id.
- **To repeat:** replay five standing cars round a truck, which one hides from 5 s on, with such a model.
