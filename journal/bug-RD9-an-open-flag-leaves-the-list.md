# RD9: an open flag left the list after 8,192 later ones

A tester of the fixes suspected it from reading.

**How it showed.** In a unit test, a confirmed flag and an open one were gone from the archive. Their dossiers would keep them, so a vehicle
would stay down-weighted for a flag that no list shows.

**Cause.** A region dropped its oldest flag, whatever its state.

**Fix.** Beside its latest 8,192 flags, a region keeps up to 8,192 older ones that it doesn't know to be closed. Past that, held flags go last.

**What is left.** A region doesn't learn of what is done to a flag while another region holds the dossier. Such a flag takes up room though it is closed,
and has no precedence though it is held. So after 16,384 later flags an open one can still leave the list. `dossier` shows it.
Dropping closed flags first within one limit would let those stale ones push out recent history.

**Cost.** A full region's record may be twice as large, and each commit after a new flag then reads through its flags and events.

**Tests.** `tests/region/archive_test.cpp`.
