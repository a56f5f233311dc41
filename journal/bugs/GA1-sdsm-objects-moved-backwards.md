# GA1: an SDSM's objects are moved the wrong way in time

**Found** by a tester with an encoder of their own. A car at 14 m/s, measured 200 ms before its message, was shown 5.6 m behind its place, and verified.

**Cause.** `measurementTime` was read with the sign of a CPM's `measurementDeltaTime`. Our writer and our vectors always give 0.

**Fix.** A positive value is before the message. USDOT's roadside sender (carma-streets, commit 11a039f7) writes the message's time less the measurement's, and says beside it that negative values are after the message. The tester found that carma-platform's sender agrees, and that its receiver has our old sign. SAE's own text was not to be had, so we follow those who send.

**Test.** `SdsmTime.AnObjectWithAPositiveOffsetWasMeasuredEarlierAndHasMovedOn`.
