# G13: reports went unanswered once after `nodes replace`

Seen once, by a tester of 0.3.0. **Never reproduced, and not known to be fixed.**

- **How it showed:** 237 reports had no answer, 13 s after a replacement, with nothing in the logs.
- **What was tried:** [six replacements on 0.3.0](../one-queue-one-relay.md#the-237-reports) lost none of 278,000 reports. On 0.4.0, a tester replaced a dead leader among six nodes and watched for 45 s, and it did not show.
- **Cause:** not known. [V8](V8-replaced-seeds.md) mended a fault nearby, in which vehicles kept a replaced node's old key. Nothing shows that it was this one.
- **Test:** none, since no run is known that fails.
- **Tried again** for 0.7.0: 60 vehicles on six nodes, three replacements with at least 18 s of watching after each, and then seven rolling restarts, at a load average of 90 to 187 on 32 cores. All 89,996 reports were answered in time.
