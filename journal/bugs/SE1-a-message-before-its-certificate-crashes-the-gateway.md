# SE1: a signed message that comes before its certificate crashes the gateway

Found by a tester of GA24's fix. It was a regression: the program from before that fix passes.

**Promise.** A signed message goes as unbound until its certificate has come.

**How it showed.** One lost packet, at a sender's start or at its change of pseudonym, ended the gateway with SIGSEGV.

**Cause, from reading.** `Shard::receive_as` looks a sender up by `key`, but stores it under `parcel.sender`. If that is taken, the new sender is freed while `by_run_` points to it. If not, a stranger takes the place of the bound vehicle.

**Fix.** It is stored under `key`. The first unit test sent only one message, and so missed it.

**Test.** `test_a_gateway_survives_messages_that_come_before_their_certificates` in tests/live/test_open_ground_and_marks.py.
