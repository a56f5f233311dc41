# GA13: a gateway carries no newcomer once its first nodes retire

**Found** by a tester of gateways. Three newcomers' truck was in none of 50 scenes, and the gateway called itself healthy.

**Cause.** Each sender's client started from the nodes in the key's file.

**Fix.** All of a gateway's clients note in one `NodeBook` which nodes serve them, and a new one starts there. An idle gateway asks for a frame every 2 s, so it follows the nodes at night too. After 10 s with no answer it is unhealthy.

**Test.** `test_an_idle_gateway_follows_the_nodes_and_says_when_it_has_lost_them`.
