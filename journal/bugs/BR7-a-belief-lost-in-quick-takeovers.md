# BR7: a belief is lost in takeovers that follow each other quickly

Found by a fixer's run of the fault simulator, as seed 6594.

**How it shows.** Nodes lose power and restart several times in a second, behind slow uplinks, and a region changes epoch twice in 0.12 s. A truck's existence then falls from 0.95 to 0.50.
The seed passed at 5355966, but any change makes a seed another run, so that does not date the bug.

**Cause.** The belief that fell was a ghost's. The region had had no leader for over 4 s, so its restored tracks were to stay out of scenes until they were seen again, and the truck had rightly begun anew at the prior.
They were kept out by dating their last sightings 600 ms back. The node's clock was unconfirmed, and a report moved every track 0.35 s on to [its own time line](G8-fresh-seeds-fail.md), sightings and all.
That brought the old truck back into one scene, 20 m behind and at 0.95. The next leader did not show it.

**Fix.** Such a track is marked `withheld`, and its last sighting is not moved. It is also dated a step further back, since it showed in a scene that was cut at the very instant of the restore.

**A wrong guess.** The ghost stood on a car, so the car's sighting seemed to have taken the track. Refusing a sighting of another family on any track that needs dating left the seed failing,
and gave a liar about a class up to a second more after a takeover (`Outage.GivesALiarNoTrustAndLittleTime`).

**Test.** `TrackerTest.ATrackThatMayBeLongOutOfDateIsNotShownUntilItIsSeenAgain` fails without the fix, in both ways. It replaces the pinned seed, which passes on 7015ad8 with the fix.
