# Z1: the evidence of a held flag was erased by later flags

**How it showed.** An operator held a flag, 256 more were raised in its region, and `flags show` then had no evidence. A busy junction raises that many in about four hours.
The audit never had evidence, so nothing could have saved it.

**Cause.** Each new flag took the clip of the one 256 before it, whatever that one's state. Records had already been given another rule ([RD9](RD9-an-open-flag-leaves-the-list.md)).

| option | verdict |
| --- | --- |
| keep the clips of flags that the region knows to be held, and cap the rest | Not built. The usual hold comes after the vehicle has driven on, and is stored by another region. The region with the clip never hears of it |
| have the holder tell the raising region of each closing | Not built. It needs a reliable message to a region that may be down, for every working-off |
| **one sweep for clips and records, which takes only those of closed flags** | Chosen |

Beyond the latest 256, a clip goes once its flag is known to be closed: by the region's own events, or by the dossier while that is held there. The sweep used to run only after a new flag.
It now also runs at every twentieth sync, so a vehicle that passes through is enough.

**Cost.** A flag that was closed elsewhere keeps up to 8 KB until its vehicle returns. No vehicle has more than four flags open from one region's judging, and it is held there whenever it raises one.
So a region keeps at most 32 KB for each vehicle that it ever flagged and has not seen since. A ferry port, whose visitors never return, would add about 8 MB for each thousand such flags. That is calculated, and was not measured.

**The export.** A clip is up to 60 KB as JSON, which is more than a spreadsheet's cell holds, and a city keeps 30,000. So `audit --evidence` streams them to a file of their own, one flag a line.
Putting them into `audit --json` would have held them all in memory.

**Tests.** `test_open_flags_keep_their_evidence_however_many_follow_and_the_audit_exports_it` in tests/live/test_flag_records.py, which fails on 0.5.0, and two cases of `FullArchive`.

## A flag that was closed elsewhere

That cost broke docs/privacy.md, which keeps evidence only until a flag is closed and 256 more have been raised. A region with traffic now asks the holder about each vehicle whose old flags it keeps only because they may be open:
one vehicle a second, and again five minutes after the last. A question may be lost, so it needs no reliable message, which was the objection to having the holder tell. A parked dossier answers without waking. A holder of 0.6.0 does not answer.

**Tests.** `OldEvidenceTest` in tests/region/cross_check_test.cpp.
