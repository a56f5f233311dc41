# GA18: `unbound_senders` is split among threads

**Found** by a tester of gateways. With a limit of 10, 3 of 8 senders were carried.

**Cause.** Each shard had an equal share, and station ids need not fall evenly.

**Fix.** The shards draw on one count.

**Test.** `AShard.SharesTheRoomForStrangersWithTheOthers`.
