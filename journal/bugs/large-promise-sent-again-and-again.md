# A large promise is sent again every 50 ms

Found by reading the code, while [large messages on links](H6-large-file-resets-the-link.md) were being fixed.

**How it showed.** In the register's test rig, a candidate that lacked 8 MB drew 13 copies of it in 600 ms while the first was on its way.

**Cause.** The pause between two answers to a repeated Prepare did not depend on their size.

**Fix.** It grows by 100 µs for each kilobyte, as the time allowed for a large Append does. A large promise that is really lost is repeated that much later.

**Test.** `ALargePatchIsNotSentAgain...` in `tests/replica/takeover_test.cpp`.
