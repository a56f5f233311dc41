# One roll of the witnesses that are not heard

## The problem

Three colluders invent a car before five witnesses, whose radio drops out for 0.5 s. One liar's trust rose from 0.6 to 0.7 while it lied, and the catches took 4.0, 5.5 and 7.5 s (Q8, with
[NH5](bugs/NH5-a-short-outage-frees-slow-colluders.md) and KC4). A stopped region freed phantoms 300 m into its neighbours (Z15). In overload, a quarter of the processor went to counting who had yet to speak (Z11).

All three came from one lack. `Hearings` knew of witnesses that had not answered a new track, `Absentees` of those that a known fault kept away, `LateWitness` of those behind a slow link, `Doubt` of silent
regions and `Completeness` of gaps. Each had its own rules, and none knew of a witness that had answered and then fell silent. Its vote simply vanished, and those that were left were a majority.

## The design

`fusion/Coverage` keeps one roll for a region, and everything that it knows is of one kind: a witness that has no weight, and can keep a question open.

- **A last word.** When a witness's votes lapse, or come too late, they move from the tracks' tallies to two counts beside them. That costs one step for each vote, is exact at every instant, and lets scenes and the
  judge read it with no search. It replaces `LateWitness`, and three rules of `Hearings`.
- **A new track** awaits those near it that have not reported since. A silent one is awaited until the track's first sender has been heard for 1.26 s on end, which shows that the radio works there.
- **A known fault** turns the silent on the roll into discs, once a round. They were rebuilt from all the dossiers at each turn of the lane, some 200 times a second.
- **A silent region** holds the four longest ranges that it last told of, any number of ordinary vehicles, and one more with the longest range that there is.

A pair also keeps its `peak`: the most guilt that it has had, until the claim is dropped or a majority bears it out. The peak sets the score and convicts of nothing, so the decision rule is as it was.

## What each part gave

| | Q8's catches, s | trust rose |
| --- | --- | --- |
| 0.5.0 | 7.5, 4.0, 5.5 | yes |
| the peak alone | 7.5, 4.0, 5.5 | yes |
| the peak and the roll, on eight seeds | 2.1 to 2.7 | no |

The peak alone did nothing there, since three that are heard against nobody are a majority. What it mends by itself is a lone claim that nobody can check any more, whose run is diluted.

A sweep of 216 streets varied the lie, one or three liars, whole, slow or thinned witnesses, who loses the radio, and for 0.5, 2 or 5 s. Trust rose in 61 on 0.5.0, and a wrong status showed in 13. With the roll it was 2 and 2.
Those were thinned witnesses that came back after 5 s: their first report took their word back and could deny nothing. It now opens a hearing on what they had denied, and the sweep gives none of either.
In that layout three that hide or move one object were never caught, by either program and whatever the dropout. That was not traced.

On the four generators the roll changed no catch and no accusation. The second tier grew from 0.31 to 0.36% of pairs at most.

## What failed

- **A wait of 1.26 s from each track's birth,** for anybody who was silent in the last 10 s. It is simpler, but three cars that had parked 2 s before held up every new object. What shows that a witness has left is that others
  near it are heard meanwhile.
- **Holding the peak wherever witnesses can't show a field.** Five honest vehicles that came after four with a false size stayed at 0.6, and so never outweighed them. A false account is now unproved only while under two witnesses
  see the object, or some that did are unheard.
- **A search of the open hearings for each vote.** At four times capacity it took 28% of the processor, and the node served 1,260 fresh scenes a second. With a table by slot, a count only once most votes are new, and a crowd's
  renewals once for each lease, it takes 2% and the node serves 3,800 to 5,200.
- **A word that stands for 10 s whoever gave it.** An accomplice that spoke for 0.4 s in every nine kept a liar free for good. A word now stands for twice as long as its witness had been heard. A hider with two such accomplices, before three witnesses, then keeps its weight for 9.8 s, where 0.5.0 gave it 1.8 s.
- **Only the ranges that a silent region told of.** Long sensors that set out after a cut then let two hiders get an honest vehicle flagged. Allowing for one such sensor covers that, since one seconder levels two against one.

## What it costs

- An accomplice that has long been heard can tell the lie once and fall silent, and a catch before just two witnesses then waits for up to 10 s. An honest seconder whose radio fails sends the same, and the accomplice could tie the vote by staying.
- Before just two witnesses, a phantom within 300 m of a stopped region still waits. Three hiders can get an honest vehicle flagged if its only seconders are several long sensors that set out beyond a cut.
- A phantom that begins while all its deniers have been silent for over a second is verified until they are back. They look like vehicles that have left.

## Left

- `Voters::prepare_for` still counts lapsed votes again for a report that was held up, now of 48 vehicles at most. Last words could convict in their place, if a flag could name them.
- A pair's `doubted_s` stays. Time that counts only if the witnesses uphold it is evidence, and must be stored with the pair.
- `Voters::expire` reads every voter when any is due, which is 3% at four times capacity. The search of the discs is 4%.
