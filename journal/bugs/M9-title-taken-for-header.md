# M9: `enrol` takes a title row for the header

Found by a tester of 0.4.0.

**How it showed.** With `Name:,Spring pilot,` above `name,group,make`, it enrolled a vehicle called "name", and gave no vehicle its group or make.

**Cause.** The first row with a cell that read "name" or "vehicle" was the header.

**Fix.** Every such row is weighed. A label such as "Name:,Spring pilot", or a lone row above one with more known headings, is a title. If two rows could each be the header, the list is
refused with both lines, since passing over the first might drop vehicles.

**Tests.** `FleetList.ATitleThatLooksLikeAHeadingIsNotTakenForTheHeader` and `FleetList.TwoRowsThatCouldEachBeTheHeaderAreRefused`.
