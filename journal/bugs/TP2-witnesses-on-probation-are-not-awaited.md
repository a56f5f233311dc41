# TP2: witnesses on probation are neither counted nor awaited

Found by a tester of 0.8.0. It is fixed, but for the fields of an unverified object, which those with weight still give alone.

**Promise.** No fault gets an honest vehicle flagged. An object is refuted only by witnesses that outnumber those that see it or are not heard.

**How it showed.** After a restart by a majority, only the vehicles of some homes begin a probation, each when it next drives. Two hiders and one honest car have weight, and three honest cars are on probation.
A real truck that all four list is refuted in unmarked scenes for over 4 s, and the honest car with weight is flagged after 1.9 s. With no power cut the truck is verified, and only the hiders are flagged.
Likewise, three inventors got a phantom verified before five honest witnesses, and one liar made an unverified car of a truck that three on probation listed.

**Cause, as read.** One on probation passes for a vehicle on trial. So `Witnesses::note_votes` and `Region::note_member` dismiss it from the roll, and a sender with weight is judged without its ballot.
A witness whose dossier is only [out of reach](AC2-witnesses-whose-dossiers-are-out-of-reach.md) is awaited.

**Fix.** A vehicle on probation stays on the roll, and its votes are last words, as a late witness's are. They have no weight, so they verify nothing and convict nobody that has it, but they level a vote and make a verdict wait.
The engine now joins probation to the trial's bit, and not the region, so it still knows who is really on trial. Those keep nothing open. Neighbours learn the difference from the view's `keeps_voice`, so no format changed.
Those on probation have each other's votes in their ballots already, so `count_once` takes them out of what is unheard.

**Cost.** A liar with weight whom enough on probation second is in doubt, and is not flagged until their probation ends or they are flagged. Their misses can leave a real object unverified. Each of their reports is copied into a last word.

**Test.** `test_two_hiders_convict_nobody_whom_three_on_probation_bear_out` in `tests/live/test_open_probation.py`. `MixedStreetTest` in `tests/region` shows the same. Both failed before the fix.
