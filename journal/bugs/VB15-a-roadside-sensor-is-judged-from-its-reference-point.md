# VB15: a roadside sensor is judged from its reference point, and not from where it stands

Found by a tester of the clients, in 0.6.0.

**Promise.** Honest senders are not flagged, and a miss counts only in clear view.

**How it showed.** A roadside unit's CPMs centre their one sensor's circle 30 m from their reference position. From there, a longer and taller truck hides another. The unit was flagged for hiding it
after 2.7 s, in 3 runs of 3. With the reference position at the sensor, it is not.

**Cause, from reading.** `CpmReader::read_outlook` uses a shape's centre only to find a sector about the reference position. The report has that position, so nodes cast shadows from there.

**Fix.** A roadside sensor whose circle or wedge starts over 8 m from the reference position adds no ground. Its sightings count, and its misses don't. Moving the report there was not built, since a circle may as well be an area that is watched from the reference position.

**Test.** `Outlook.ARoadsideSensorThatStandsElsewhereAnswersForNothingFromHere`.
