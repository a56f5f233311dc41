# GA9: a published CPM does not fit a radio's frame

**Found** by a tester of gateways. 80 objects gave 2,379 bytes, where GeoNetworking carries 1,394.

**Cause.** Scenes were split only at 200 objects.

**Fix.** For a roadside unit, segments are made smaller until each fits. A broker's stay as they were.

**Test.** `AScenesCpms.FitARadiosFrameAndLoseNoObject`.
