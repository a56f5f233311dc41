# GT3: the conversion that `city import` advises fails for a network from OpenStreetMap

Found by a tester of the tools, in trying to break [EV7](EV7-origin-turns-a-projected-network.md)'s fix. Both faults are loud.

**How it showed.** The second `netconvert` command in the refusal stops with "Type 'highway.primary' used by edge '10' was not defined", for any network whose edges have types. With `--ignore-errors.edge-type` or `-t plain.typ.xml` it works.
Also, a network in exact UTM whose projection has `+vunits=m` is refused as "not UTM in metres on WGS84". 0.4.0 imports it.

**Promise.** Any other projection "is refused, with the `netconvert` commands that convert it" (docs/file-formats.md).

**Cause.** `kMendNetwork` leaves the types out, and `fits_wgs84` doesn't know that word.

**To repeat.** Run `netconvert --osm-files FILE --proj "+proj=tmerc +lon_0=9 +ellps=GRS80"`, import the result, and do as it says.

**Fix.** The second command has `--ignore-errors.edge-type`, and `+vunits=m` is accepted.

**Tests.** `Sumo.TheAdvisedConversionNeedsNoEdgeTypes` and `Sumo.UtmMaySayThatItsHeightsAreInMetres`.
