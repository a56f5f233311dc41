# How dossiers move between regions

## The problem

A liar must not be able to shed its record by driving on, and a crash during a handoff must neither lose the record nor
leave two. In the pilot a vehicle crosses a boundary about every 20 s, so the city makes about 200 handoffs a second. At
first start, every home sends its vehicles' dossiers to their regions at once.

## Options

| | what a vehicle waits for | what it costs | |
| --- | --- | --- | --- |
| the home grants each move | three regions' commits | a home's outage stops handoffs all over the city | not built |
| refuse a transfer whose hop count is not above the last seen for that vehicle | two commits | every region remembers every vehicle that ever passed, for ever, since a letter may be arbitrarily late | not built |
| sequence numbers for each pair of regions | two commits | 34 bytes for each other region: 4 KB with 120 regions and 41 KB with 1,200, written only when used | **chosen** |

The first two were ruled out by reasoning, not measured. With the third, a round with nothing to send costs under 0.1 us
with 1,199 channels open, since only busy channels are visited, and a whole handoff of a 600-byte dossier costs both ends
together 1 to 2.3 us (a throwaway loop over `Custody`, on a shared 32-core AMD EPYC virtual machine). That is too small
to be worth tuning.

Within it, a receiver could keep transfers that arrive early, or drop them and let the sender go back. Letters travel on
ordered links, so a gap means a broken link or a new leader, and then everything after it is lost too. Going back needs no
buffer. One at a time would take a commit for each dossier, which is minutes for a start-up's 4,000, so the window is
512. It shrinks to 8 while nobody answers, so that a dead region draws 40 letters a second from each sender, not 2,560.

## Wrong guesses

- **Handoffs should ask for an early commit** (5041e98 has `urgent()`). The region does better: it goes on judging until
  its ordinary commit and releases the dossier in that, so the vehicle is unjudged only while the commit is being synced,
  and there is no extra write.
- **"Only the next number" is always live.** It isn't once an operator vouches for an old disk. A receiver that has
  forgotten waits for ever for transfers that the sender has dropped. Worse, a sender that has forgotten reuses numbers,
  and the receiver acknowledges its new dossiers as repeats and drops them. So a transfer says what its sender has seen
  acknowledged, and a receipt for numbers never sent makes the sender renumber. With no disk lost, neither changes
  anything that can be committed. A sender that has already reused a number when the receipt comes still loses that dossier.

## What the model showed

`spec/custody.pml` has no violation with three moves (70,948 states, 3 s) or four (1,132,881 states, 62 s, with
`-DMOVES=4`). CI runs three, which is enough for a counterexample to each of the ten safeguards. Two are easy to miss.
An answer from the home must name the hop, or a late answer about an earlier visit stops the notice for this one. And a home
must believe only a higher hop, not just to keep its pointer right: a late notice would otherwise overwrite a parked dossier.
