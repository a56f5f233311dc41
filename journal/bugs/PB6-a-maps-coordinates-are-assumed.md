# PB6, PB16: a map's system of coordinates is ignored, or matched by its spelling

**How it showed.** GeoJSON in degrees on the old German datum was imported 190 m out. A SUMO network with `+ datum=WGS84` was refused as not being on WGS84.

**Cause.** `crs` was never read. A projection was compared word by word, though PROJ needs no `+` and allows spaces.

**Fix.** A `crs` on the file, a feature or a geometry must name WGS84 or a datum within about 2 m of it. `gdalsrsinfo` shows no shift for any code on that list. Others are refused, with the command that converts them.
A projection is parsed into its parameters, and EPSG's codes for UTM zones are read too. That showed a third fault: a datum's turns were held to the limit of its shifts, so 1.9 seconds of arc, or up to 59 m, passed.

**Not chosen.** Converting would need PROJ and its grids on every machine, for a step that one `ogr2ogr` command does once.

**Tests.** `Exports.AnotherSystemOfCoordinatesIsRefusedWithTheCure` and `Sumo.UtmIsReadHoweverProjAllowsItToBeWritten`.
