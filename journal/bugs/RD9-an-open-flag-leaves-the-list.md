# RD9: an open flag left the list after 8,192 later ones

A tester of the fixes suspected it from reading.

**How it showed.** In a unit test, a confirmed flag and an open one were gone from the archive. Their dossiers would keep them, so a vehicle
would stay down-weighted for a flag that no list shows.

**Cause.** A region dropped its oldest flag, whatever its state.

**First attempt.** Beside its latest 8,192 flags, a region kept up to 8,192 older ones that it didn't know to be closed. It had to stop somewhere, since it did not
learn of flags that were closed in another region. So after 16,384 later flags an open one could still leave the list.

**Fix.** An old flag is dropped only once it is known to be closed: by the region's own events, or by the vehicle's dossier while that is held there. A vehicle
is held wherever it raises a flag, so no vehicle can make the list grow without end.

**Cost.** A flag that was closed elsewhere stays until its vehicle is in the region when some flag is raised. In a full region each commit after a new flag reads through its flags and events.

**Tests.** `tests/region/archive_test.cpp`. The test of the old limit, which demanded that an open flag be dropped, is replaced by one that allows only the open flags beyond the 8,192.
