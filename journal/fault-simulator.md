# What the fault simulator is, and what it found

## The problem

The register and custody each have a model and tests of their own. But the promises are about their sum with the region,
the trust engine and the client, and a live test tries a few dozen interleavings a minute. The aim was 100,000 seeds in
a quarter of an hour, of the real code, with every rule checked at every step.

## Choices

- **A convoy on a ring, not the traffic simulator.** Five cars with six objects keep a seed near 25 ms of CPU, and
  a lie always has witnesses, so "the liar is caught" can be demanded of every run.
- **What is committed** could be read from the disks: whatever two of them hold. That is wrong here, as a recovering
  replica may copy a state that a deposed leader never committed. So the ledger takes each leader's word, and tests
  it twice: the state must be on two disks, and must build on the last one. That needs nothing of the protocol, and one
  read-only accessor on the host.
- **A few kinds of fault a run**, since all at once mostly keeps everything down.
- **A process for each seed**, so that a failed invariant names its seed.

## What it found

The register and custody never failed in it. Every bug was in the code round them.

| bug | how often | mended in |
| --- | --- | --- |
| a view held up on a link kept a liar's old weight for up to 440 ms after its flag | a few in 8,000 | ff56207 |
| a new holder passed on its stamp from an earlier visit, so a neighbour showed a version going down | 1 in 8,000 | ff56207 |
| after 1.8 s without a leader on a bend, a pair didn't find its truck again, and the liar's sum began anew | 1 in 80, with a slow catch | 453b54d |
| a report resent across a takeover was judged twice | 1 in 900 | 453b54d, 3a82c2d |
| after long delays, a client never doubted a restarted node, and lost three reports in four for 6 s | 1 in 50,000 | 8c717ec |
| a stale hint of the holder sent every report round a loop, so the vehicle was never judged again | 1 in 12,000 | 3a82c2d |
| one report dated in the future shut its vehicle out for a second | 3 in 100,000 | 8a7db61, 3f0d869 |
| a node refused reports for 5 s by an offset learnt from wrong clocks | 1 in 100,000 | 8a7db61 |
| a node's clock set back made a repeat look new. The mend of the future dates caused this | 1 in 100,000 | 48e1b39 |

Later runs, on a changed engine, found two more. A moving phantom's pair was not carried over a gap in judging (12f1edb).
And while a node's clock was 400 ms fast, two honest vehicles were taken to have slow clocks, bore each other out, and got
a third flagged. That caused 11 of 17 failures in 100,000 seeds, and is mended in 9b3a7f5.

Four seeds in 100,000 still failed at 9b3a7f5. All four pass there once 6f46178 and the changes of 7c94bb1 are applied.

| seed | cause |
| --- | --- |
| 331564 | a report dated ahead was judged again as on time, after a newer one had replaced it and its date had come near |
| 343615 | the truck's track began as an echo of a misdated sighting, and nobody was ever blamed for missing an echo. The first guess, that the region had learnt that the view was blind, was wrong |
| 392459 | three vehicles shared a lead of 0.15 s and two had none, so each side bore itself out. An honest one reached 9.4 nats |
| 376644 | the liar's whole report was out of place for a while, and its phantom's evidence then grew slowly. The mends change this run, so its passing proves little |

A radio that stays 200 to 400 ms slow could keep such a split alive, and in `tests/trust/clock_test.cpp` that flagged honest
vehicles. A report with a lead or lag is now also tried as sent, and the one that more witnesses bear out wins.

Nearly every rare failure needed a wrong time of day. Reports are told apart by their dates, and each mend of that left a
rarer case. The client's sequence number, kept in the dossier, would end them all, and has not been tried.

For the late view, the simple mend was to compare times of day, but a wrong clock must never cost trust. Instead each batch
carries a reading of its sender's monotonic clock, and the holder says when its stamps lapse on the receiver's own.
In a 40 s replay of 500 vehicles, that moved the time with `null` trust from 0.53% to 0.54%.

## Where the simulator was wrong

- It counted a weight as old after an operator had cleared the flag.
- It demanded empty outboxes, which a convoy that changes region every second never has. It now demands that the
  transfers under way when the faults end are finished.
- It demanded that beliefs survive every takeover. They can't where the tracks' committed positions are long out of date,
  or where a wrong time of day hides their age. The check is narrower now, and the second case is a stated limit.
- Its first 300 seeds never parked a dossier, since each takeover restarts the 10 s wait. The tally of what runs did showed
  it. Faults in that story now wait for the parking.
- A planted bug, the late view again, went unfound in 12,000 seeds once the engine flagged sooner, before most faults
  began. With the ambush story (a5028c5) it takes 68. Another was found only through a side effect, which showed that the
  250 ms lease had no check of its own.
- Two planted bugs that were found within 6,000 seeds at 3a82c2d were not within 20,000 at 3f0d869. Both need a
  region's knowledge of a dossier to be long out of date, which the convoy seldom brings about.
  Neither needed a rarer story. Both did happen, and healed before anything showed, so each now has a rule of its own, on
  the home's pointer and on the stamps that a holder sends.
- A third, the stale hint of the holder, then went unfound in 40,000. It needs a dossier left in a region that the vehicle has
  driven through, so some strandings now last that long.

## The runs

| commit | seeds | failures |
| --- | --- | --- |
| 9b3a7f5 | 100,000 | the four above |
| e89eba3 | 100,000 | none |
| a0ca9e5 | 30,000 | nine in which a follower had no loan yet (f4072ea), and one late catch after wrong clocks that was not diagnosed |
| 1673816 | 60,000 | 106773 |
| 130a69a | 100,000, those 60,000 among them | none |
| 4511cc7, with the rule for glimpses | stopped early | five, each just after a takeover (ba20096, 17c7dc3) |
| 17c7dc3 | 100,000 | none |

In 106773 a vehicle's clock is wrong for 2.6 s, which leaves misplaced copies of the cars as tracks that nobody sees. For a second
after the faults the hider is asked about those, and never about the truck. A dead copy of the truck cast a shadow
until it died. Since 7dd490a, an object that nobody sees casts one for 0.4 s at most.

Two later seeds had a liar that was not caught in the calm.

| commit, seed | cause | mended in |
| --- | --- | --- |
| 8c65213, 312546 | a phantom settled on an echo, which nobody is asked to see. Its witnesses fell from four to none as they were handed to that region | 67424ba |
| 8405988, 405034 | a run that was not yet sure changed hands, and the new holder took its length as paid for | 69f6122 |

The simulator missed a slower catch that four live tests found at 856bbb7: after a second's outage a hider's run began again, as its truck had
moved on (c8de3c3). The simulator allows 3 s from recovery, however much was proved before. A scripted test now counts the judged time instead.
