# EV7: `city import --origin` turns and stretches a projected SUMO network

Found by a tester of the clients and connectors.

**How it showed.** A network that `netconvert` projected to Gauss-Krüger, or to UTM on ED50, is refused with the advice to give `--origin`. With the exact place of its point (0, 0), it imports with status 0, and
a junction 2.8 km from there lands 38.5 m from its place. In Web Mercator it lands 1.9 km off, and 4 km of road become 6.7. In UTM on WGS84 the error is 0.0 m.
Polygons go through the same conversion, so vehicles would be served against the wrong roads, walls and bridges, as in TV7.

**Promise.** A city's positions are WGS84, and "a SUMO network that isn't in UTM on WGS84, ETRS89 or NAD83 needs `--origin`" (docs/file-formats.md).

**Cause.** With an origin, `Location` takes x and y for true east and north in metres, and never reads `projParameter`. A grid's north is off true north, by 0.8 degrees here and by up to about 2.5 at a zone's edge.
That is right only for a network with no projection, `"!"`.

**To repeat.** Nodes at 53.54 N 9.97 E, 2 km east of that, and 2 km north of the second. Run `netconvert --proj "+proj=utm +zone=32 +ellps=intl +units=m"`, and import with `--origin 53.54,9.97`.

**Fix.** `--origin` places only a network with no projection. One in UTM is placed by its own words, and an origin over 10 m from there is refused. Any other projection is refused, with
the two `netconvert` commands that convert it. They put Web Mercator, Gauss-Krüger, ED50 and SUMO's simple projection within a centimetre of the same nodes made in UTM.
A word of a UTM projection that we don't know, such as `+to_meter`, was ignored, and is now refused too.

**Not chosen.** PROJ would read these files directly, but would link libcurl and libtiff into the program that every node runs, and `netconvert` already has it.
`netconvert -s FILE --proj.utm` alone does not convert a network: it keeps the coordinates and changes the label to "UTM", which is refused.

**Cost.** An import that 0.4.0 took with `--origin`, and placed wrongly, now needs converting first.

**Tests.** `Sumo.AnOriginDoesNotStandInForAProjection` and `Sumo.AnOriginMustAgreeWithUtmAndThenChangesNothing`.
