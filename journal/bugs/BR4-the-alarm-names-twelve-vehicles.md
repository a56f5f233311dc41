# BR4: the alarm for lost records names only twelve vehicles

Found by reading what `status` prints.

**How it showed.** With 40 vehicles to restore, `status` and its JSON named twelve "and 28 more". No command listed the rest.

**Cause.** The alarm used the helper that shortens lists of nodes.

**Fix.** It names them all.

**Test.** `SurveyTest.ThatAlarmNamesEveryVehicleThatMustBeRestored`.
