# A forger pushes real unbound objects out with no mark

**Found** by reading, and recorded in [the design](../unbound-senders.md).

**Cause.** A full table dropped objects in silence, by choice, so that no stranger could mark scenes.

**Fix.** A region's scenes are marked truncated for 1.3 s after an object has found no room. The mark is true, and takes nothing from what enrolled vehicles show.

**Cost.** Anyone with a radio can keep a region's scenes marked. `unbound_senders = 0` ends that.

**Test.** `Unbound.AFloodChangesNothingThatVehiclesShowAndIsLimited`, which had demanded that there be no mark.
