# KC2: among thinned witnesses, a takeover raises an inventor's trust, and one each second keeps it from being caught

Found by a tester of the core, on 80c963b. It is what the fixes of [XC7](XC7-a-handover-ends-a-run-among-slow-witnesses.md) and [AC3](AC3-an-outage-ends-a-thinned-phantoms-run.md) leave. The known issues name only a thinned hider.

**The promise.** No failure raises trust. An inventor is caught within 3 s even if it changes leader every second, and an outage adds at most half a second.

**How it showed.** One vehicle invents a standing car among four exact witnesses that are enrolled as `thinned`. Forty streets of one region each begin the lie at another phase.

| the liar | the fault | what came of it |
| --- | --- | --- |
| thinned | the leader is killed once, and restarts | Catches take up to 6.1 s, or 7.1 s at 3 m/s. In one or two streets its trust **rises** from 0.5 to 0.6 or 0.7 while it lies |
| thinned | two kills, 0.6 s apart | Its trust rises in four streets |
| whole lists | the leader is killed or stopped every second, ten times | No liar is caught until 1.3 s after the last change, which is up to 12.6 s. So it is with a phantom person |

**Controls.** With no fault every catch takes 2.0 to 2.2 s. Among witnesses with whole lists, ten kills leave every catch under 2.7 s, and one kill raises no trust.

**Cause,** from reading the code. As in [KC1](KC1-a-takeover-verifies-a-phantom-among-thinned-witnesses.md), a thinned witness denies nothing for 1.15 s at each new leader, and only a contradicted report convicts.
A thinned liar's one listing of that second goes unanswered. `Update::follow` (trust/pairs.cpp) marks it `relisted` and lets `quiet_s` grow, so the run ends as after a pause.

**To repeat.** Use KC1's scene with its first four witnesses and its first liar. For the rise, thin the liar, begin its lie 2.1 s before the kill, and read its trust in `drive`'s log.

**Partly fixed.** Since KC1's fix, thinned witnesses count as missing while a new leader can't use their omissions. In two runs of 40 streets with one kill, no trust rose, where it had in two streets.

**Open.** Catches are as late as before: up to 6.2 s after one kill, and 12.7 s with a kill each second. A leader that lives for under 1.15 s can count no omission, unless it inherits what each thinned witness has listed. That would add every such list to the saved state, and was not tried.
After a radio's delay of 0.7 s or outage of 3 s, the first of KC1's three liars still gains trust before it is caught, in 8 or 9 streets of 20, as it did before. Among witnesses at 1 Hz, an outage of 2 s does so in 4, down from 8. That rise is not traced, and has no test.

**Test.** `TakeoversDoNotHoldOffACatchAmongThinnedWitnesses` in tests/region/hearing_test.cpp is expected to fail.

**Since fixed,** by [one source for each sender](../one-source-for-each-sender.md) and [one roll of witnesses](../one-roll-of-witnesses.md). That test now passes.
