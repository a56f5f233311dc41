# TP2: witnesses on probation are neither counted nor awaited

Found by a tester of 0.8.0. It is open.

**Promise.** No fault gets an honest vehicle flagged. An object is refuted only by witnesses that outnumber those that see it or are not heard.

**How it showed.** After a restart by a majority, only the vehicles of some homes begin a probation, each when it next drives. Two hiders and one honest car have weight, and three honest cars are on probation.
A real truck that all four list is refuted in unmarked scenes for over 4 s, and the honest car with weight is flagged after 1.9 s. With no power cut the truck is verified, and only the hiders are flagged.
Likewise, three inventors got a phantom verified before five honest witnesses, and one liar made an unverified car of a truck that three on probation listed.

**Cause, as read.** One on probation passes for a vehicle on trial. So `Witnesses::note_votes` and `Region::note_member` dismiss it from the roll, and a sender with weight is judged without its ballot.
A witness whose dossier is only [out of reach](AC2-witnesses-whose-dossiers-are-out-of-reach.md) is awaited.

**Test.** `test_two_hiders_convict_nobody_whom_three_on_probation_bear_out` in `tests/live/test_open_probation.py`. It is expected to fail, and passes with no power cut.
