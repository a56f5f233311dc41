# DS6: once the count of ids wraps, two objects can share one

Found by a tester of 0.7.0.

**How it shows.** A truck stays parked while its region's count of ids goes all the way round, which takes [about ten hours in the pilot](../backup-and-restore.md). A person whom an unbound sender lists is then given the truck's id, and scenes have it twice. It was shown on a map of 8,193 regions, which shortens the count.

**Cause, as read.** tracker/tracks.cpp passes over ids that are in use when it starts a track. fusion/rumours.cpp and tracker/parties.cpp take the next id without that check.

**Not fixed.**

**Test.** No test yet. Going round the count takes a replay of about a minute.
