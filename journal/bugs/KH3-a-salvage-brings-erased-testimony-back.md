# KH3: a salvage brings back the testimony of a vehicle that was erased and admitted again

A lead that a tester left, reproduced by keys4 in a test of regions. It was not staged on live nodes.

**How it showed.** A flag is only in the last write of a node that stays off. One of its witnesses is erased, and later rekeyed. The node returns, and the flag's record is stored with that witness's testimony, for good. So is the record of such a vehicle's own flag.

**Cause.** A new record leaves out the vehicles that are erased at present, so the lead was wrong about those. For one that is admitted again, the region had finished its search before the record came.

**Fix.** A region knows when such vehicles were erased, and leaves them out of a salvaged record from before that. The flag stays in the dossier, as after any erasure.

**Tests.** `SalvageTest.ItBringsBackNoTestimonyOfAWitnessThatWasErasedAndAdmittedAgain` and `NorTheRecordOfSuchAVehiclesFlagWhichStays` failed without the fix.
