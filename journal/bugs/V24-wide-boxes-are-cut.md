# V24: widths and heights over 25.6 m were cut

Found by a tester of 0.4.0.

- **How it showed:** a box 30 m wide came back 25.6 m wide.
- **Cause:** the wire has ten bits for each.
- **Fix:** a side that fills them is given in full at the report's end. Other reports are unchanged.
- **Test:** `KeepsEverySideUpToTheLargestThatIsAccepted` in tests/wire/report_codec_test.cpp.
