# GA23: a sender is not judged for misses on its ground outside one sector

Found while mending [GA5](GA5-flagged-outside-its-sensors.md). It is open.

A report has one sector about its sender's heading. A sender with a front and a rear sensor can hide a truck behind it, and one that watches polygons away from its reference position may answer for nothing.
The judge's guess at a wider sector caught some of these, and flagged honest senders too. A fix needs the ground itself in the report, and so a new format.

**Test.** `test_a_hider_of_what_its_rear_sensor_covers_is_flagged`, which is expected to fail.
