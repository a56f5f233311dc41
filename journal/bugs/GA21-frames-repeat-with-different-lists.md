# GA21: frames repeat while two gateways have different lists

**Found** by a tester of gateways. A vehicle's topic had 40 scenes in 2 s, and at one phase half did not rise.

**Cause.** Gateways take turns only if their lists are the same, so that two fleets can share a pattern of topics.

**Fix.** Each publisher says ten times a second which vehicles it has taken, and leaves alone those of others. Taking turns by the gateway's name would have failed for a pair with two keys.

**Cost.** A vehicle's first scene comes 100 ms later, and the broker carries 80 bytes a second for each.

**Test.** `Claims.AVehicleOfTwoListsHasOnePublisherAndPassesToTheOther`.
