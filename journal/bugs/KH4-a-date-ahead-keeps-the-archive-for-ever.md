# KH4: what the archive stored under a date far ahead never ages out

A cost of OE1's fix, reproduced by keys4 in a test of the archive's file.

**How it showed.** A watch that was stored while the keeper's date was a year ahead, with or without the nodes', outlasted `--max-days` by a year.

**Cause.** A watch must be old by both clocks' dates.

**An attempt that failed,** in a478ad1d. A watch is older than any that was stored after it. So when one has just come of age, the earlier ones go whose dates are either old or still to come.

**Options.** Setting future dates back to the present, or dropping all that came before any old watch, is simpler. But then a moment with a date far behind, as when a machine starts in 1970, empties the archive. That is why the later watch must have come of age within the last hour.

**Open.** Two dates that were behind then emptied the archive (VW3). Losing records is worse than keeping them too long, so it is undone.

**Tests.** `AnArchive.DropsWhatItStoredUnderADateFarAheadOnceWhatFollowedIsOld` is expected to fail. `KeepsWhatCameBeforeASpellOfDatesFarBehind` guards against those options.

## Age by the time watched

A watch is at least as old as the later watches are long, and their lengths owe nothing to the date if each counts for at most its usual 5 s. So the first watch now also goes once `--max-days` of watching has followed it.
No wrong date can make that drop anything early. `DropsWhatItStoredUnderADateFarAheadOnceItHasWatchedForAsLongAsItKeeps` tests it.

**Left.** Time in which no keeper ran does not count, so the expected failure, whose keeper runs for 15 s in a week, stays. Its file is the same as one whose first date was right, and whose clock then leapt a year back and twice forward within seconds.
`CannotTellAWeekAfterADateAheadFromMinutesOfDatesBehindAndSoKeepsBoth` plays both, and finds the files equal byte for byte. A clock that counts from the boot would part them only if the machine stayed on, and was not tried.
