# VB8: an unbound sender takes another's object out of the scenes

Found by a tester of the clients, in 0.6.0.

**Promise.** What an unbound sender lists is shown, and it can't verify, refute, move or excuse anything.

**How it showed.** One unbound sender lists a standing person twice a second. Another lists her in the same place with a speed of 140 m/s. Scenes lacked her with no mark in 3 runs of 3, and in the one
that was counted, 47 of 48 did. The table of unbound objects was nearly empty. If the second gives her true speed, every scene has her.

**Cause, from reading.** `Rumours::hear` replaces a matching rumour's whole claim, whoever made it. The rumour then flies off and lapses. Its size and class can be replaced in the same way.

**Fix.** While two senders list an object, neither moves it from its course by more than 1 m/s, or its velocity by more than 2 m/s². A sighting with a very different velocity is another object.

**Test.** `test_an_unbound_sender_cannot_move_what_another_lists` in tests/live/test_unbound.py.

That limit held a braking car back, and was replaced by a word for each sender ([VC10](VC10-two-gateways-make-two-of-an-unbound-sender.md)).
