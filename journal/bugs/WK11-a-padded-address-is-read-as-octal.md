# WK11: a padded address is read as octal

Found by a tester of 0.7.0, whose figures these are. The tester's case still shows it in 0.8.0.

**How it shows.** `init` takes a node at `192.0.2.010`. `status` shows that address, and calls 192.0.2.8.

**Cause, from reading 0.7.0.** The text goes to `getaddrinfo` unchecked, which reads a leading zero as octal. A senders file refuses such an address.

**Fix.** It is not fixed.

**Test.** `test_init_refuses_an_address_that_is_padded_with_zeros` in tests/live/test_open_misread_fields.py, which is expected to fail.
