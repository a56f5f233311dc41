# VB3: restarts of one fleet's broker free the hiders on every other input

Found by a tester of the clients, in 0.6.0.

**Promise.** A single-object liar is down-weighted within 3 s. Only senders whose messages may have been lost are to be excused.

**How it showed.** A thinned sender reports by UDP once a second, loses nothing, and hides a truck among four witnesses. The gateway also reads a broker that none of them uses. While that restarted
each second, the hider was not flagged in 10 s, in 3 runs of 3. In a longer run it still had a trust of 0.9 and no pair after 14 s. With the broker left alone it is flagged.

**Cause, from reading.** `Gateway` has one `Losses` for all of its inputs. `on_subscribed`, a socket's drops and `Pulse::follows_silence` each note a loss for every member, whichever input it is heard
on.

**Fix.** Losses are noted for each input, and excuse only the senders that have been heard by it.

**Test.** `test_restarts_of_an_unused_broker_free_no_hider_on_udp` in tests/live/test_open_gateway_judging.py.
