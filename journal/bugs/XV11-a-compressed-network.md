# XV11: a compressed SUMO network is refused without the cause

Seen by an independent tester.

- **How it showed:** `city import` of a `.net.xml.gz` gave a syntax error.
- **Cause:** the compressed bytes were parsed as XML or JSON.
- **Fix:** it says that the file is compressed, and how to unpack it.
- **Test:** `test_a_compressed_network_is_refused_with_the_cause` in tests/live/test_sumo_import.py.
