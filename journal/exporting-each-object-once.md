# Exporting each object once

## The problem

An analyst who opened a log in GDAL got nothing, and one who flattened it counted each object 2.4 times, since a scene reaches 50 m beyond its segment.

## Which copy counts

An export is a series of **moments**, 0.1 s apart by default. A moment takes the first scene of each segment in it.

| option | verdict |
| --- | --- |
| one copy of each id | Two regions may give one object two ids, which then both stay. Two distant objects may draw one id, and one is then lost |
| each scene cut to its own segment, as the console does | Scenes are some milliseconds apart, so an object that crosses between segments is in both or in neither |
| **the word of the region that the object is in, and then one copy of each id within 30 m** | It has neither fault, unless an object with two ids crosses between regions within that moment |
| one line for each object's whole track | Its status and class change along the way, and GIS tools join points by `id` anyway |

These were weighed by the cases in `object_export_test.cpp`, and only the third was built. In 20 s of `town.toml` on three nodes, the log had 442,883
objects and the export 181,436. Of 37,511 verified cars, none shared a square metre with another. Each format took 0.9 s, for 34 MB of CSV or 78 MB of GeoJSON.

## No vehicle is named

An archive keeps names that `erase` can't reach. Masking them would need the cluster file, so an export would depend on `--dir`, and would leak whenever that was
old. An analyst needs no names, so the export has none. `archive show` still has them, for an incident.

## Formats

GDAL's library would bring about fifty packages to every node, to write two plain formats, so it is used only to test them. The CSV has a `WKT` column,
which GDAL takes for the geometry with no option. A file is replaced only once the new one is whole, which takes as much room again in the temporary folder.
