# Tests that assumed a calm end

Three live checks failed by chance, though the nodes kept their promises.

- **Late faults ran into the recording's end.** Each fault waits for `dossier`, `status` and `up`, which take longer on a busy machine. The last one ended at 9.7 s of 13, or at up to 12.3 s under load.
  The healed window then held only the scenes after the last report, in which no vehicle has weight. Recordings now have spare traffic, and the window is always 2 s.
- **A region is handed back about 2 s after a takeover,** which marks three of its scenes, as promise 3 allows. A test demanded no marks from 1 s after its last cut. Most cuts cause no takeover, so it usually passed.
  With the cuts ended at other points, 2 of 32 runs had such a handover in the calm. With a takeover staged at the end, 8 of 8 had 7 to 18 marks.
  A segment's first change of leader after the faults may now mark scenes for 0.35 s, and a second may not. Excusing only its own scenes failed once in those eight, since a neighbour was marked too.
- **A leader that saved no round ended an outage.** In about one run in twelve under load, a leader lost its followers within 250 ms of taking over, between outages of 1.5 s each.
  Its successor's tracks were over 3 s old, so it showed them as unverified, as promise 2 allows. The check now counts from the last leader that outlived its first lease.
