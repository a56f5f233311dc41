# Z4 and Z5: the console stated what it did not know

## States in an outage

**How it showed.** Flags are confirmed and cleared after their vehicles have parked, and three nodes are killed. `flags list` and a new console then call a confirmed lie open, and say that good driving will work it off.
A flag is stored where it was raised, and each event where the dossier was at the time. So any silent region may have the latest event of any open flag.

| option | verdict |
| --- | --- |
| a note that the list may be incomplete | What 0.5.0 did. The rows still read as fact |
| call every open flag unknown while a region is silent | True, but one region of 120 would blank the whole list |
| **that, and then ask each vehicle's dossier** | Chosen. Only flags whose home or holder is down stay unknown |

A dossier knows whether each of its flags is open, held or confirmed. It does not know how one was closed, so a flag that was last known as open and is closed there stays unknown. A held one can only have been cleared.
Each question costs its holder a commit, so 32 are asked at once, newest flags first, and none begins after 1.5 s.

A running console used to keep a silent region's last answer as fact. That is wrong too if only the console is cut off, so it gets no exception.
Filters and decisions go by the last known state, since the holder checks each decision anyway.

## Names that are not yet published

`fleet` and `drive` publish their vehicles' names when they end. Until then another operator's console knew those vehicles only by id, and a search for a name said that no flags match.

Publishing during the run would send every node a new cluster file whenever a vehicle joined, in the very runs that measure latency. But an id is the hash of the name, so a search that hashes to a flagged vehicle's id
proves the name. The console keeps such names. Part of a name can't be matched in that way, and the list says so while it has flags of unnamed vehicles.

**Tests.** Two in tests/live/test_flag_records.py, which fail on 0.5.0, and `Ledger.WhileARegionIsSilentOnlyADossierMakesAnOpenFlagsStateSure`.
