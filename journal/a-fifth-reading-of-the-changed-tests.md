# A fifth reading of the changed tests

A reader who wrote none of the changes went through each change to an existing test, the rig and CI, from "Bring Harborline to 0.8.0" to 9784fdb2. Nothing was built or run.

No check left CI, no seed or floor changed, no assertion of a wrong answer was dropped, and every node's store is still on the disk. Existing C++ tests only gained lines.

| change | verdict | why, and the smallest remedy |
| --- | --- | --- |
| `--basetemp` in CI's `PYTEST_ADDOPTS` | **Mistake that fails a sound commit** | test_verdicts.py starts a pytest of its own, which inherits it. The new session fixture asks for the base folder, so that pytest empties it, with every worker's files. Give it an empty `PYTEST_ADDOPTS` |
| `fuzz-build` beside `fuzzers` | **Mistake** | Both configure build-fuzz at once, and only compiling is locked. Drop `fuzz-build`, since the fuzzers' script builds |
| postmortem.py | Mistake | It also runs for expected failures, and walks folders that nodes may still change. An error there ends the whole run. Suppress `OSError` |
| restarts.py | Mistake | Both loops have no bound, so epochs that stop rising hang the phase. Count the turns |
| bulk.py, and CI's folder | Leaks | A killed worker's files stay in memory, and a run that passes leaves its folder. Remove both as CI ends |
| Workers in sessions of their own | Can leak | Ctrl-C reaches them 5 s late, and they are killed 5 s after that, perhaps before their nodes are stopped |
| Two cores, or a user who is not root | Works | Precedence is then skipped. But `check` and `simulate` lost `nice`, which mattered where sessions don't share the processors. Keep it for them |
| `await_parked` | **Looser** | A dossier had 12 or 14 s to reach its home, and now has 30 s more. Wait longer only if an epoch changed |
| `put_back`, and the leader in `clearing_a_flag_that_took_a_lost_ones_number` | **Looser** | Old disks had 3 s to lead, and now have `up`'s usual time, or 30 s more. Allow 3 s and the stalls |
| Preferred leaders lead before the lies, the salvage and the rolling restart | **Gentler workload** | These tests no longer meet a handover there. Even the "unforced" cases wait, though CI failed one of them with an honest car that had no weight. Give those cases a plain `up` |
| Precedence, 14 workers for 18, no compilers beside the clusters, logs in memory | Gentler machine | The limits are the same, but a fault that needs starved nodes or a busy disk will show less often. Only a separate run under load would restore that |
| A watcher for each core | Looser in stalls | It logs short stalls that were missed, and one core's stall excuses every cluster. The caps are the same. Its test pauses only the watcher of syncs |
| The zone's status, and the late erasure's wait | Looser in stalls | Each may come about 3 s later. The answer has no part in whether a look is repeated |
| The restarted follower's state | Stricter and looser | It must be up by 19 s, but need no longer be up when the recording ends |
| The lone follower's silence | Fair | The window ends earlier only if healing took over 0.15 s, and still lasts 1.35 s |
| The simulated far leader | Fair | It waits 1 s only if nobody leads, which now passes. Its seeds and verdict are the same |
| The browser's and the erasure's retries | As strict | They repeat only a read that a reload or a rename broke |
| AO5, RS3, the forced epochs, `frames_went_back`, `only_its_dossier_showed`'s rows | As strict or stricter | The controls keep their times, and cases and assertions were added |
| CI stops at a failed stage, and the demos share the machine's network | As strict | A pass still needs every phase. Another program on the broker's port can now fail the gateway's demo |

## What was done about it

The inner pytest gets no options, the postmortem lets a folder change, both loops are bounded, a run that passes removes its folders, and `nice` is back.
`await_parked` waits longer only if an epoch changed, old disks have their 3 s and the stalls, the unforced cases have a plain `up`, and the restarted follower is looked at again at the end.
`fuzz-build` stays, since it ends before the fuzzers start. The waits for preferred leaders stay in the forced cases, the salvage and the rolling restart, and so does all that is looser only in a measured stall.
