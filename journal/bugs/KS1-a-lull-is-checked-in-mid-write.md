# KS1: the fault simulator takes any write in a lull for a standby that is behind

Found in a run of 1,000 strained seeds. The story was at fault, and the product was not.

**How it showed.** At 55130201, `fault-simulator --strain --seed 5638` failed with "standbys catch up: not in a lull".

**Cause.** Six seconds into a lull, the story of vouching requires that each disk has every record. It also required that no machine had any write under way at that instant. But sleeping regions still write now and then.
A print of the disks at each millisecond showed that all five had the same records from 2.0 s into the lull until it ended. One machine was in a write of 5 ms at 6.0 s, which changed no record.

**Fix.** The check is made at the same instant, and compares the same synced records. In place of no write at all, it requires that no write under way wipes a region or changes its record. That is what the vouch which follows relies on.
Waiting for a quiet instant was not chosen, since that would give a late standby more time.

**Test.** With only this change on 55130201, the seed passes. With `kStandbyInterval` raised to 30 s as well, it fails with the same message, so the check still finds a standby that is behind.
