# EV6: `calibrate --keep M --out M` on a full disk destroys the kept makes

Found by a tester of the clients and connectors.

**How it showed.** A model of one make was brought up to date in place with a second, on a disk with 16 kB free. `calibrate` said "No space left on device", and left a cut file that no command reads.
The first make's model was gone from it. With room, both makes are kept.

**Promise.** `--keep` keeps earlier makes (X21), and "no command writes over a file that it reads" (docs/file-formats.md).

**Cause.** src/tools/cli/calibrate.cpp allows this one overlap on purpose, and then writes through `OutputFile`, which truncates first.

**To repeat.** Calibrate 20 s of 40 vehicles of the make `old`. Put the model on a tmpfs 16 kB larger than it, and calibrate a recording of the make `new` with it as `--keep` and `--out`.

**Fix.** `write_whole_output` writes beside an existing file and renames, through any symbolic link, and keeps its mode. No other command may write over its input, but a failed write
cost the earlier city, audit, summary or effort file in the same way, so those use it too. Logs and recordings are streams, and still start by emptying their file.

**Cost.** Replacing such a file needs the right to write in its folder, and room for both.

**Tests.** The two `…survives_a_failed_…` tests in tests/live/test_inputs_kept.py.

**Since.** The rename caused [GT1](GT1-replacing-an-output-changes-the-file.md). The file is now written in place once its room is reserved, and that cost is gone.
