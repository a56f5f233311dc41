# MK1: `calibrate --keep` replaces a model that passed with a thin one

A lead from a tester of the operator's tools.

**How it showed.** Sixteen minutes of a make's driving replaced its passed model with one that was never checked. Any recording of a new fleet has such minutes, from its witnesses.

**Cause.** Every make with enough driving for a fit replaced its kept model.

**Fix.** A model that passed gives way only to one that the check passes or fails, or to `--force`.

**Test.** `test_a_thin_recording_replaces_a_model_that_passed_only_by_force`, in `tests/live/test_makes_verdicts.py`.
