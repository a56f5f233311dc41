# A region that a node was joining does not restart by a majority

Found by seed 6201001 of `fault-simulator --blackout 1 --zones 3 --nodes 6`.

**How it showed.** A region had shrunk to three members, and a fourth was joining. One member then lost power, so the change could not be published, and soon all did. The other two and the newcomer returned, with five of the panel's six. The region had no leader until the last node was back.

**Cause.** Before it stands, a member counts the doubts of the present roster alone. It asked of those a majority of the next roster too, which needed the newcomer.

**Fix.** It stands with a majority of the present roster, as in any election. Winning still takes promises from a majority of both.

**Test.** `Panel.AMajorityRestartsARegionWithTheNodeThatWasJoiningIt` failed without it.
