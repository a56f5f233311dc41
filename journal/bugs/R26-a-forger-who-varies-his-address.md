# A forger who varies his address makes a gateway lose messages

**Found** by reading, and recorded in [the gateway's design](../the-gateway.md).

**Cause.** Suspect origins shared a table by their hashes. Forgeries from many addresses soon filled it, so honest units waited in the forgers' queue, and were shed with them.

**Fix.** An origin that has brought a bound sender's good message has an entry of its own. Only the others share the table, which is now small, so it fills at once.

**Left.** Forgeries that come through an honest unit, or that fill the kernel's buffer, can't be told apart before they have cost their time. Such losses are counted, and told to the nodes.

**Test.** `AnInbox.KeepsAKnownUnitAheadOfAForgerWithManyAddresses`.
