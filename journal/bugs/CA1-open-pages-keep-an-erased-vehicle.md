# CA1: open pages keep an erased vehicle

Found in 0.6.0 by a tester of the console.

**How it showed.** After `erase`, a page went on showing the vehicle's name, place and evidence, also as a witness.

**Cause.** `FlagQueue.hear` kept every row that was listed, and evidence was fetched once.

**Fix.** A flag that the server no longer lists is dropped. Evidence is fetched again when its witnesses change, and the page goes back to the list if the flag is gone. What a silent region last said is also rid of erased vehicles.

**Test.** `test_an_open_page_forgets_an_erased_witness_and_then_an_erased_liar` in `tests/live/test_console_truth.py`.
