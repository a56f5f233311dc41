# PB3, PB4, PB5: a map's tags are read in one form, and by their first digits

**How it showed.** QGIS's layer name `1_main_roads` lifted a street to level 1, where a liar went uncaught. ogr2ogr's `all_tags` was not read, so a tunnel lay on the ground and a real truck in it was refuted.
A street whose `highway` was a list was dropped. None of this was said.

**Cause.** Each tag was looked up as text at the moment of use, with one search of `other_tags`, and a number was whatever digits came first. Nothing could report a doubt.

**What the programs write.** One small map went through each of the first three. The last two rows are from memory of their output, and were not run.

| program | form |
| --- | --- |
| ogr2ogr, of GDAL 3.6 | hstore text in `other_tags` or `all_tags`, with escaped quotes. A column's `:` becomes `_` |
| osmium export | Plain properties. A closed way comes twice, as a line and as a polygon |
| OSMnx 1.2 | Lists for `highway`, `lanes` and `osmid`. Three ways of which one is a bridge become one edge of 595 m with `bridge=yes` |
| QGIS's merge | `layer` and `path` name each feature's source |
| pandas, OGR and PostgreSQL as text | `nan` or `None` for a blank, and `['a', 'b']`, `(2:a,b)` or `{a,b}` for a list |

**Fix.** `Tags` unpacks every form once, when the feature is read. A tag has a list of values. A number must be a whole value, and one that is not yields to a packed tag of the same key. An `Account` takes a note of
all that is left out or guessed, and every command that reads a map prints it.

OSMnx's edge was the surprise. Reading its lists alone would have lifted 400 m of ground onto a bridge, which 0.7.0 did wherever the ways had one `highway`. Nothing says which part is the bridge, so the edge is put on both levels.
Refusing it would refuse OSMnx's default output.

**Cost.** Few lies can be caught on such an edge, and the account says so. A value such as `2 lanes` is no longer a number.

**Tests.** tests/importer/exports_test.cpp. A SUMO district of 20 km imports to the same bytes as before.
