# VB18: a sender is flagged though it says that its only sensor is blinded

Found by a tester of the clients, in 0.6.0.

**Promise.** Honest senders are not flagged.

**How it showed.** A CPM sender describes its sensor with no shape, which is optional. When it is blinded, it gives that sensor a confidence of 1% and lists nothing. It was flagged for hiding a truck
6.3 s later, in 3 runs of 3. If the sensor has a shape, it is not.

**Cause, from reading.** `CpmReader::read_outlook` heeds a low confidence only if the sensor has a shape. Otherwise the enrolled range stands.

**Fix.** A sensor of under 50% confidence covers nothing, with or without a shape.

**Test.** `Outlook.ABlindedSensorWithNoShapeCoversNothing`.
