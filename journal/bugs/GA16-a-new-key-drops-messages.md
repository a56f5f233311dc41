# GA16: a new key file drops a second of messages

**Found** by a tester of gateways. After `gateways add`, 6 to 8 unmarked scenes lacked a pedestrian whom three senders listed.

**Cause.** The gateway began anew: it closed its inputs, forgot certificates and sensors, and warmed up again.

**Fix.** Inputs and shards now outlast the key. The threads stop for a moment, take what waits, and are told the members' new places. A member's shard goes by its id, so no list moves it. Publishing to a broker still pauses for about 200 ms.

**Test.** `AShard.KeepsWhatItKnowsOfASenderThroughANewList`.
