# AV1: a long, wide or tall box is cut short in the next region's scenes

Found by a tester of the clients and connectors.

- **Promise:** an object's `length`, `width` and `height` may be 0 to 100 m (docs/file-formats.md), and a scene's box is the mean of the votes (docs/fusion.md). V24 fixed the same cut in the report's own coding.
- **How it shows:** three cars in region 0 list a tram of 56 x 2.4 x 3.4 m and a crane of 27 x 20 x 40 m, which stand in region 1. A car in region 1 gets them as 51 x 2.4 x 3.4 m and
  27 x 12.8 x 12.8 m, verified, in scenes with no mark. With witnesses on both sides, the size is a mean of the true and the cut one. It takes no fault, and shows every time, live and in `replay`.
- **Control:** with the cars and the objects in one region, both sizes are right.
- **Cause:** `PackedSize` in src/service/tracker/packing.h has a byte for each side, and saturates at 51 m and 12.75 m. `pack` in src/service/fusion/view_codec.cpp uses it for every view that goes to a neighbour. Saved tracks use it too.
- **To repeat:** a straight road with regions that meet at 500 m. Cars at 460, 470 and 480 m list each other, and the tram at 540 m. Read the scenes of a car at 800 m.

**Fix.** A side that is too long for its byte is sent and saved in steps of 0.4 m, up to 102 m. A view's row is still 20 bytes, and saved tracks list the few such boxes in a new field.

**Tests.** `ViewCodec.KeepsBoxesOfEverySizeThatAReportMayGive` and `TrackerTest.AVeryLargeBoxIsRestoredWhole`. Both fail with the coarse steps taken out.
