# GA23: a sender is not judged for misses on its ground outside one sector

Found while mending [GA5](GA5-flagged-outside-its-sensors.md).

**Cause.** A report had one sector about its sender's heading. A sender with a front and a rear sensor could hide a truck behind it, and one that watches polygons away from its reference position answered for nothing.

**Fix.** A report with a partial sector carries the ground itself, as whole metres along 72 rays. The judge measures an object's depth in that as it does in a sector. A long vehicle's miss must then hold from both of its ends.

It needs no new format. A gateway sends the ground only while answers say that nodes read it, and never in a resend, so a node of 0.6.0 on the way costs one resend. Until then the sector stands, which lies within the ground.

**What failed.** The rays were first turned to the heading that witnesses bear out, as a claimed sector is. Of 1,000 honest senders with random shapes and a wrong heading, 16 were flagged, and 5 with the sector alone.
A CPM's shapes are east and north, so only the declared heading undoes the gateway's turning. That left 2, both for the rule that nothing hides in a narrow blind sector, which declared ground now overrides.

**Also found.** A CPM with no heading had its sector cut about north, and then judged about the heading that its movement gave. The heading is now completed first.

**Tests.** tests/fusion/ground_test.cpp, `Outlook.ASenderThatGivesNoHeadingHasItsSectorAboutTheWayThatItDrives`, and `test_a_hider_of_what_its_rear_sensor_covers_is_flagged`.

What is left has an expected failure: tests/live/test_open_converted_hiders.py.
