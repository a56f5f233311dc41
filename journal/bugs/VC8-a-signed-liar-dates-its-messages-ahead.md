# VC8: a liar that dates its signed CPMs ahead leaves no evidence

Found by a tester of the clients and connectors, after 0.6.0.

**Promise.** A gateway refuses a message that is dated over 500 ms from the present, and a flag keeps what its vehicle signed.

**How it showed.** A hider signs each CPM with the right time in its security header, and a `referenceTime` that is 18 s or an hour ahead. All were taken. It was flagged in 2.2 s, and `flags export` had 0 signed messages. With right dates it has 55, and with 2 s ahead 38.

**Cause, from reading.** `Shard::translate` checks `seal->made` in place of the date whenever that is over 500 ms later, and so never checks the date itself. The trail then keeps each message under its false date, which is outside the window of any flag.

**Fix.** The date is always checked, and the seal's time as well if that is earlier.

**Test.** `AGateway.RefusesAMessageThatIsDatedAheadOfItsSeal`.
