# TA3: `prove` prints only an error, and yet admits

Found by a tester of the operator's tools.

**How it showed.** With `--out` in a folder that did not exist, `prove` published the model, admitted the make, and printed only "No such file or directory".

**Cause.** It first opened the file after publishing and before printing.

**Fix.** `prove` and `calibrate` refuse such an output before they begin. A disk can still fill meanwhile, so `prove` prints what it has done before it writes the file.

**Test.** `test_prove_refuses_an_output_that_it_could_not_write_before_it_begins`, in `tests/live/test_makes_verdicts.py`. The late failure has no test, since it takes a make that passes.
