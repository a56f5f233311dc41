# V16: large reports were dropped under the stated rate

Found by a tester of 0.4.0.

- **How it showed:** with 255 objects at 45 Hz, 39% of reports had no scene and no refusal.
- **Cause:** the gateway charged for a report's datagrams on top of the report.
- **Fix:** a report costs the same whatever its size.
- **Test:** `TheLargestReportsPassAtFiftyASecond` in tests/wire/gateway_test.cpp.
