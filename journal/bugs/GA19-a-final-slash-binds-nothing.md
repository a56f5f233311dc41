# GA19: a topic that ends in `/` binds nothing

**Found** by a tester of gateways. The sender was unbound, and no fault was shown.

**Cause.** Prefixes were looked up only without their slash.

**Fix.** They are looked up with it too.

**Test.** `Channels.ATopicWithAFinalSlashBindsThoseUnderIt`.
