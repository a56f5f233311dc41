# The archive and recordings lacked unbound senders' reports

It was a known issue, found by reading.

**How it showed.** A scene had an unverified person whom only an unbound sender listed. The archive called that time whole, and its reports replayed to scenes without her. So did a recording.

**Cause.** A leader passed only enrolled vehicles' reports to its feed, since a recording had no way to say that a sender has no weight.

**Fix.** A subscription can ask for them, and they are counted like the rest, so a loss is a hole. A recording's line has `"unbound": true`. `replay` gives it an unbound id, and the other readers pass over it.
An archive's block keeps them in its annex, which 0.6.0 skips. `record --make` and `prove` don't ask for them.

**Cost.** Anyone with a radio can now fill an archive or a recording sooner, up to the gateways' `unbound_senders`. A program of 0.6.0 takes such a line of a recording for a vehicle's.

**Test.** `tests/live/test_unbound_records.py`, which failed without the fix.

That test also found that `drive` failed in a directory with no `vehicles.jsonl`, as when only `gateways add` had enrolled vehicles. It synced a file that it had no cause to write.
