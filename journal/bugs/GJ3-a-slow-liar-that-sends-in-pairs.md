# GJ3: a liar at 1 Hz that sends a second report just after each is still caught late

Found by a tester of the judge. It is what [EC4](EC4-a-slow-liar-is-caught-late.md)'s fix leaves, and no regression.

**The promise.** A vehicle that steadily hides or invents an object is caught within 3 s. The known issue is only of sensors that slip.

**How it showed.** In `replay`, an exact liar before eight exact witnesses lies in every report. At an even 1 Hz it is caught in 2.1 s. With gaps of 0.1 and 0.9 s in turn, a phantom person or truck takes 4.1 s and
a hidden truck 3.1 s. With 0.2 and 0.8 s they take 3.4 and 3.1 s.

**Cause.** The interval is the lesser of the last two gaps, so the long gap counts for 0.5 s, and each second for 0.6 s.

**To repeat.** With tests/live/sketch.py, put `ring(8, (0, 0), 24)` and a liar 15 m from (0, 0) that lies from 6 s on. Keep the first two of every ten of its reports.

**Fix.** A gap also counts in full, up to 1 s, if the sender has had two as long within 10 s. The hider is then caught in time.

**Left.** The inventor is caught by its report at 3.0 s, where it took 4.1 s. Its reports until then span 2.1 s, and an honest ghost may last as long.

**Tests.** `SlowestLiar.GainsNoTimeToHideByReportingInPairs` in tests/region/slow_liars_test.cpp. `NorToInvent` shows what is left, and is expected to fail.
