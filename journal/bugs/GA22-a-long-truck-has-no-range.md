# GA22: a long truck with a front sensor has no range

**Found** by a tester of gateways. A truck of 16.5 m hid another for 20 s with no flag.

**Cause.** A ray ended if its first sample, 8 m from the centre, was unseen. That lay behind the bumper.

**Fix.** The ground that is not asked about now reaches 5.75 m beyond the sender's ends, which for a car is the same 8 m.

**Test.** `Outlook.ALongTrucksFrontSensorReachesAsFarAsACars`.
