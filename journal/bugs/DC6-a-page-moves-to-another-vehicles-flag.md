# DC6: a page moves to another vehicle's flag, with the reason that was typed

Found by a tester of the fixes of CA3 and KO2. 0.6.0 has neither, and so lacks it.

**Promise.** A flag's page lets an operator decide that flag (docs/console.md).

**How it showed.** An operator had `tanker-1` open, a flag with no record, and had typed a reason. A colleague rekeyed the erased `bus` and cleared `tanker-1`. The page became that of `bus-1`,
with the same title, the typed reason and Clear on offer.

**Control.** If `bus-1` has a record, the page goes back to the list.

**Cause.** `FlagQueue.#followNames` knows a renamed flag by its time, serial and place. With no record only the serial is left, so a flag that leaves the list is taken for any that joins it in the same refresh.
From the code, ticks move too, and so do several such flags whose names are published together.

**Test.** `test_a_typed_reason_stays_with_its_vehicle` in `tests/live/test_odd_records.py`.

**Fix.** A flag with no record is never taken for a renamed one.
