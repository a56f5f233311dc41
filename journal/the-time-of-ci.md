# The time of CI

**The problem.** `.ci/run` took 49 minutes on 32 cores, in three steps that each waited for the last. Samples gave these costs:

| work | cost |
| --- | --- |
| the build, and again with sanitizers | 5,000 CPU s each |
| clang-tidy | about 4,800 CPU s |
| six old releases | about 8,000 CPU s |
| 1,400 replay cases | about 1,000 CPU s |
| 1,100 cases on real nodes, 14 at once, with the machine to themselves | 18 to 30 min |

So the tests on real nodes were the critical path, though they mostly wait. No faster compiler could have brought the sum under 30 minutes.

## Options

| option | verdict |
| --- | --- |
| More tests on real nodes at once | 20 had already failed, with replays among them that take every core. It is now 18, with the replays taken out. 60 fault cases passed with about a core each |
| Everything else beside them, at `SCHED_IDLE` | **Chosen.** An idle task gives way when another wakes. 72 upgrade cases passed at a load of 110, beside compilers that were only niced |
| Cores of their own for each side, by `taskset` | Not tried. Either side's cores would idle when it ends, and nodes size their threads by what they see |
| Old releases as files, and only the last one built | **Chosen.** It saves five builds, and each test no longer plays traffic to an old cluster first |
| Precompiled headers, or another linker | Not tried. They shorten only the first build, of about four minutes, since the other compilers are now off the critical path. Such headers also hide missing includes |
| Temporary folders in memory | Refused: a sync would cost nothing, so the tests would show less |

## Which tests have deadlines

Marks on 2,700 cases would go stale. `tests/live/schedule.py` follows the names in a test's code, its fixtures and their helpers. A test that can reach no cluster, socket, thread or sleep is `offline`, and 1,600 were. They take 1,860 CPU s.
Those that count fresh scenes or measure gaps are `timed`, and so are the others of their files, about 300 in all. The largest files go first.

At first the timed tests only went last in one run, on the guess that the compilers would have finished by then. They had not. All 1,170 cases on real nodes took 939 s, 18 at once, on a machine that other work kept at a load of 100 to 200,
and the sanitizers' build was a quarter done. Three tests of fronts failed beside it. So the timed tests, which sum to 4,900 of 15,000 s, now wait until every idle check has ended, and run 14 at once as before.

The unit tests and the offline ones run before the compilers start, since they give up on a command after two minutes.

## The frozen files

`tests/live/freezing.py` has each release's own program write them. They take 9.5 MB.

- The first sizes were 3.4 MB a release, since a log of rounds hardly compresses. Three platoons instead of eight, and one node for the town, brought that to about 1.3. One node is also stricter: no peer can mend what a power cut in the migration broke.
- The programs' clocks are set back to the start of 2025. Otherwise the files would be from the future on some machines, and a test that depends on their age would fail only months later.
- A cluster's ports are in its signed file, so each has its own, and tests of one file take turns.
- An old node's first bytes on a link are frozen too, and a socket that hangs up stands in for it. The first recording was of the operator's command, which called before the node did.
- 0.6.0's console was the only program that left roles to the nodes. `tests/lax` builds one that does.

What is lost is every test in which a program before 0.7.0 runs: the way back to those releases, their libraries, and clusters that mix them with this one. None of that is supported any longer.

## What stays of the old protocol

Version 1 of the datagram is gone. The plan was to drop the tables in blocks and in Exp-Golomb codes with it, on the guess that only old libraries read them. The guess was wrong:

- Archives store their scenes in those forms, so the readers are a stored format.
- A leader sends them to its fronts, so they are part of the format between nodes.
- The protocol's page promises that the simplest client of version 2 needs only blocks, so their writer must stay.

Only the writer of Exp-Golomb codes could go. It is about ten lines, since it shares a template with Rice codes.

## The first whole run: 47 minutes

**The aim of 30 is missed,** and the estimate of 27 to 30 was wrong. This was a fresh clone with no cache. For its first five minutes, another run's idle tests shared the machine.

| phase | from, s | to, s |
| --- | --- | --- |
| the build, beside 0.7.0's | 2 | 493 |
| unit, then offline | 493 | 891 |
| clusters | 493 | 1,127 |
| lint | 891 | 1,589 |
| **sanitized:** 920 s to build, and 580 s of tests | 891 | 2,394 |
| timed, and the demos | 2,394 | 2,824 |

The tests on real nodes are no longer the critical path. The sanitized phase is, and it was alone for its last 13 minutes. Its tests' times add up to 10,900 s, of which the fault simulator's seeds seem to take most.
Three of the timed tests failed when they ran beside the idle checks, so they now wait for a quiet machine, which adds seven minutes.

So the next steps are less work, not another order: precompiled headers or fewer units for both builds, and a faster sanitized simulator.

## Precompiled headers

Parsing was 70 to 88% of a typical unit's time. Ten random units took 80 CPU s, and 54 with the standard, abseil, fmt, protobuf and gtest headers precompiled. Two of the ten could not use them in that trial, and the machine was busy.
They are now precompiled once for libraries, once for programs and once for tests. The linter does without, so it still finds a missing include.

A larger heap for g++'s collector gave 64 s alone, and nothing on top of that. Joining a folder's units into one would save more, but their unnamed namespaces clash.

## The tests of fronts shared cores

A whole run then failed in three tests of fronts. They tied each node to a core by the worker's process id, and the new order ran all ten at once, so two clusters' busy nodes shared a core.
Run so on an idle machine, 7 of 10 failed, and 5 of 10 on 0.7.0. Each cluster now waits for eight cores to which no other is tied. With that, 1 of 10 failed, while compilers took the load from 3 to 74.

## The demo took a frozen cluster's ports

The next whole run passed every check but one. The demo picks its ports at random, and had drawn those of a frozen cluster that a test then started. The demos now have a network of their own.
That run took 29 minutes, but its plain build was already made and a compiler cache was warm. So it does not show that a fresh one takes under 30.

## 38 minutes, and what was taken off

A fresh run with no cache took 2,315 s: the build 307, unit 137, offline 173, sanitized 1,304 and timed 393. From the start to the timed suite the cores are nearly always full, so only less work and shorter tails help.
These are CPU seconds, scaled from samples of 2% of the units on a busy machine, or summed from a run's log. Samples of one file differed by up to a factor of two, so variants ran side by side.

| work | CPU s |
| --- | --- |
| the build (tests 4,000 of it), on the busy machine | 10,200 |
| the sanitized build, likewise | 14,100 |
| unit tests; the same sanitized | 4,670; 9,630 |
| offline tests | 2,190 |

| change | gain by itself | verdict |
| --- | --- | --- |
| The longest unit tests first. The simulator's soak had no cost, so it started last | The sanitized tests took 493 s, and their sum is 301 s on 32 cores | **Kept** |
| The fuzzers are built beside the offline tests, whose last minutes were one calibration after another | About 75 s, by reckoning | Undone: on a busy machine a calibration then ran past its time limit |
| `OMP_WAIT_POLICY=passive` | A calibration's CPU fell from 39 to 23 s, with the same model. It had taken up to 89 of the 120 s that a command may take | **Kept** |
| `OMP_THREAD_LIMIT=1` for the offline tests | The same model in the same 12 s, and no thread waits for another | **Kept** |
| g++ collects from 1 GB; jemalloc under it | 4%; 11% more, on seven sanitized units | **Kept** |
| The tests' own code at `-O1` | A third of their compile time, on six units | **Kept** |
| `malloc_context_size=2` | 5 to 15% of the soak. At 1, leaks go unseen | Undone: seven tests then failed on blocks that glibc allocates as the sanitizer starts a thread |
| Huge pages for the heap | Nothing for g++, and 11% for clang-tidy | Refused: compacting memory could stall the tests of clusters |
| Sanitized tests' code at `-O0`, or with checks as calls | None | Dropped |
| A precompiled header for each folder of tests | Half of a unit in `faults`, and nothing in `region` or `replica`. Each is up to 500 MB | Dropped |
| A search for `typedef`, for `modernize-use-using` | None. It seemed 57% of the checks' time, but only builds the map of parents that the next check needs | Dropped |
| mold | About 5 s of each of 55 sanitized links | Not worth a package |
| The timed files' other tests among the clusters | They are 171 of 341 tests, but only 26% of the time. The timed ones would be more crowded | Refused |

**By reckoning this makes about 34 minutes, so the aim of 30 is still missed.** What is left is the two builds. Joining units is the one large saving, and needs their unnamed namespaces made distinct. The last release could also be built with precompiled headers, for about 30 s.
