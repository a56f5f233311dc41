# IC1: repeated outages raise a thinned liar's trust, and can free it

Found by the independent check of 0.6.0. It is mended for the faults of nodes, and [RA4](RA4-a-liar-gains-trust-while-its-witnesses-radio-fails.md) and [RA5](RA5-a-failing-radio-gets-thinned-senders-flagged.md) mend it for those of a radio.

**The promise.** No failure raises trust, and an outage adds at most half a second to a catch.

**How it showed.** Vehicles sent thinned CPMs through two gateways, and both were killed about once a second. Four inventors of a car had weight for 5.5 to 5.8 s of a 6 s lie, and were never flagged.
All four sent whole lists, and had thinned witnesses that used the gateways. Under mixed faults of nodes and gateways, four more liars went free.

The engine alone shows the case of a thinned liar, which lists a phantom car once a second. Each outage lasts 300 ms. The first comes 1.8 s into the lie, and the second 200 ms after the first has ended.

| outages | its trust after 1.8 s | time to the catch, with weight |
| --- | --- | --- |
| none | 0.5, 0.2 | 2.6 s |
| one | 0.5, 0.2 | 3.3 s |
| two pauses, and then one every 2 s | 0.5, **0.6**, 0.5, 0.2 | 4.7 s |
| two takeovers, and then one every 2 s | 0.5, **0.6**, 0.5, 0.2 | 5.7 s |
| two takeovers, and then one every second | 0.5, **0.6, 0.7** | not in 9 s |

The rise came at two phases of four. Liars with whole lists were caught within 3 s and thinned hiders within 4 s, with no rise. So the engine alone does not repeat the live cases of whole lists.

## How it was traced

We logged each pair at each judged report, and drew schedules of outages of 0.2 to 3.3 s, 0.2 to 2 s apart, from the start of a lie until its catch. They cover eight lies, three kinds of sender for the liar and three for its witnesses,
and seven kinds of fault, alone and mixed. The same schedules were played to honest vehicles. That showed a worse bug than the one that we looked for: **repeated pauses of a node flagged honest thinned senders.**

| cause | fix |
| --- | --- |
| A pause counts only heard time, and also served as the sighting's age. After one outage it was too small, so a listing that fell due in the next was taken to have been left out | A sighting that stands grows older in an outage. Once a listing has been swallowed, any outage may have the next |
| A listing that the witnesses had yet to answer counted as a look with no strength, and lost the second for which it had stood | That time waits, and counts when they deny it |
| While witnesses were missing, a standing sighting counted as a dropped lie, and an unanswered one earned no time | Both wait as they do with no doubt |
| A pair gave trust back as soon as its run ended, even if no report showed that the lie was over | It waits for such a report, or for 4 s, and in either case until the judge has resumed |
| Unheard time lengthened a thinned sender's run of misses, though it may have listed the object then | It does not |
| A node's own stall used up the two lost listings that a sender is allowed, so true objects became misses | The list begins anew, as it does under a new leader. A stall is now 200 ms without a round, and was 300 |

## Each step

These are 11,360 liars on seeds 0 to 19. A liar is late if it gains over 0.5 s an outage, and free if it keeps its weight for 20 s of judged time. Each row includes those above it that were kept.

| step | trust rose | free | late | trials in which pauses got a witness accused |
| --- | --- | --- | --- | --- |
| before | 367 | 62 | 795 | 96 |
| the first two fixes, trust waiting for the judge, and no unheard misses | 236 | 44 | 688 | 11 |
| a thinned list's omission does not show that a lie is over | 115 | 42 | 686 | 11 |
| waiting in doubt | 116 | 37 | 605 | 11 |

## The result, on new seeds

Seeds 500 to 519 give 1,420 liars for each fault. Each cell is before, and after.

| fault | trust rose | free | late | honest thinned senders accused, of 60 |
| --- | --- | --- | --- | --- |
| takeovers | 7, 0 | 11, 5 | 101, 63 | 0, 0 |
| takeovers that wait for the witnesses | 0, 0 | 25, 7 | 183, 77 | 0, 0 |
| pauses | 17, 0 | **2, 5** | **38, 73** | 8, 0 |
| unjudged spells | 0, 0 | 1, 1 | 10, 9 | 0, 0 |
| all reports lost | 71, 23 | 7, 6 | 63, 62 | 8, 4 |
| the liar's lost | 34, 18 | 0, 0 | **17, 20** | 9, 6 |
| the witnesses' lost | 116, 6 | 18, 17 | 67, 62 | 0, 0 |
| all of these mixed | 29, 1 | 2, 2 | 32, 16 | 1, 0 |

Pauses got a witness accused in 90 trials before, and in none after.

**Cost.** Thinned witnesses may deny nothing for 1.15 s after a stall, so more catches are late among pauses. A thinned hider is caught up to 0.8 s later on average, since outages no longer count against it.
Of 2,880 honest senders with two ghosts on one spot, 113 were accused before and 78 after. But thinned ones with ghost cars, in unjudged spells, went from 3 to 6 of 60.

## What failed

- **Crediting any phantom's pause when it is listed again after an outage.** It caught flashing phantoms sooner, and accused three times as many honest senders of whole lists with two ghosts (75 of 480, against 26). Only the time for which a thinned sighting stands is credited.
- **Putting a lost listing's next turn at a whole number of periods.** Rises fell from 115 to 98, but pauses accused witnesses in 22 trials and not 11.
- **No limit on lost listings.** With that, a radio's outages accused witnesses in 47 trials and not 180. But a hider could withhold reports for ever (J51).
- **A stall that renews each due listing, and uses up none.** No witness was accused on the first seeds, and 13 were on others, because an object that has lost its sighting has nothing to renew.
- **No rise of any trust until the judge has resumed.** It is committed and reverted. A newcomer with a wrong clock then stayed at 0.8 for over a second, which a live test forbids.

The first four were tried in a working copy.

## Left

- A gap that recurs passes for the sender's own rate, and a liar could choose it. So a radio's outages still end runs, and can get a thinned sender flagged.
- Outages that keep swallowing a liar's listings, or never let thinned witnesses be heard for 1.15 s, free it while they last. An honest street sends the same.
- A thinned liar that moves a car by 3 m, before thinned witnesses, was not caught in 9 s at these phases even with no fault. It is left out of the counts above, and had two causes.
  Its last true sighting still stood when the false one came, so no jump was seen. And just before its witnesses list the car again, its place is known only to a metre.
  A new, refuted sighting now counts as a jump when the true one lapses, and a place that was denied before gets no allowance for the witnesses' age. That catches it in 3 s, or in 5 to 7 s if it lists just before all of them (tests/live/test_thinned_movers.py).
- Live, seven of 82 liars were over the limit while both gateways kept being killed. We traced four. Three had only one or two witnesses that could deny anything, too weak to convict, and the fourth met [overlapping faults'](../overlapping-faults.md) doubt and then had one witness.

**Tests.** `RepeatedOutages` and `AgainAndAgainRaisesNoTrustAndAccusesNoWitness` in tests/fusion/outage_test.cpp. [CJ2](CJ2-an-outage-joins-two-ghosts.md) has the two ghosts.
