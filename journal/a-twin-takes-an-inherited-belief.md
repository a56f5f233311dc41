# A twin takes an inherited belief

## The problem

`test_random_faults_around_a_crowd_break_no_promise` failed in one run of seven. Its log showed a standing truck with 37 witnesses and an existence of 0.97.
In the next leader's first scene, 230 ms later, that id was gone. A new one stood on the spot, with 30 witnesses and the prior, and a round later it had 0.97.

Only a merge ends a track so soon. To see whether it did, `takeover_beliefs` plays the failed run's recording through one engine, with a change of leader every 760 ms, a backlog of
reports for each new one, and a round that ends while a commit is pending. It counts the objects with 10 witnesses and 0.9 that have under 0.6 within 300 ms. A print in `Tracks::merge` showed the same thing three times in about 150 takeovers:
a track born in that round, with 34 to 39 votes and 7.6 of evidence, outlived an inherited one with no more than 2 votes and 10.

1. A new leader has no votes, so one misaligned report moves a track, and the next report starts a twin, which gets the rest.
2. The merge keeps the track with clearly more evidence, or else the one with more votes. In a crowd, one round nearly fills a track's memory, so the twin wins.
3. Scenes show only committed beliefs, and the twin's first commit was still pending.

The same tool showed a second way. If a leader's clock is unconfirmed, the traffic dates its tracks, but each stayed marked as misdated until it was seen. So any stray sighting within five seconds' drive
in its lane could take it. Two of those were trucks.

## The options

Sixteen seeds, with 124,900 firm beliefs:

| | vehicles lost | people lost |
| --- | --- | --- |
| before | 36 | 412 |
| the surviving twin takes the belief and the id | 28 | 406 |
| and tracks that three reports have dated count as dated | 15 | 426 |

Letting the inherited track win the merge was set aside unbuilt. It would void 30 votes for a round, and leave the object where the one bad report put it.

Only a corroborated track hands its belief on. Otherwise a liar could start a twin of its refuted phantom, which has 0.81 for the round before anybody denies it, and clear the refutation.

The four generators' catches and accused are the same to the last digit, since they have no takeovers.

## What is left

About a third of the 15 keep their id, and fall to 0.58 by honest misses. In most others a misaligned first report drags a moving car's track away, and a doubted ghost's track takes its place. None was a truck in the 12 seeds that were read.
People in a crowd stand a metre apart, and trade tracks when their witnesses' last votes are gone. Both would need a restored track to hold its place against its first few votes. The belief is back within two rounds.
