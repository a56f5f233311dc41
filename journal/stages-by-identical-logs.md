# Intake and witnesses, by steps that keep every log

## The problem

Two rewrites of the engine had lost, because each changed the tracker, the evidence and the tuning at once. Yet the next changes of mechanism had no one place to go.
`Source` and `FullList` had 38 fields between them, in which a sender's clock, its cadence, what is known of its gaps and the quotas of excuses were mixed. They read the judge's pairs, and wrote four fields of its dossier.
`Coverage` had five jobs in 670 lines, and the engine and the framer each kept some more of the doubt.

## The check came first

`bench/same_logs` runs the live tests once with a plug-in that keeps all that they give to `replay`, and skips any test that starts another command. With eight simulated recordings that is 1,395 distinct inputs, and 571 MB under zstd.
Two builds are compared by the hashes of their logs, messages and exit statuses, which are remembered under each program's hash. The quick set takes cases from each file of tests in turn.

- Keeping the logs themselves was the plan. A hash is enough, since both programs are at hand to show the first line that differs.
- The first comparison failed on the longest cases. `replay` prints its progress by the machine's clock, and those lines are now left out.
- `replay` has no takeover, stall or overload, so it does not reach a good part of both stages. The fault simulator's fingerprint does, and the tool compares that too.

## The cut

Each file is cut along a mechanism that is to be replaced, so that replacing it deletes a file.

| folder | file | owns |
| --- | --- | --- |
| intake | `order` | which reports are new, repeated, overtaken or too frequent |
| | `clock`, `cadence` | the time that a report stands for, and when the next is due |
| | `gaps` | which reports are known to be missing, and so whether a list is whole |
| | `thinning`, `recall` | the sightings that still stand, and what was listed before |
| | `excuses` | every quota: lost listings, unnumbered gaps and a gateway's pleas |
| | `kept` | all that outlasts a takeover. The dossier has it as one field |
| witnesses | `roll` | who has been heard, and when |
| | `last_words`, `hearings`, `silences`, `absentees` | the four kinds of witness that are in no tally |
| | `patience` | every time-out by which doubt ends |
| | `losses` | what is lost, placed or not, and which scenes that marks |

Neither folder includes the judge. Intake is told what the judge has against a sender as a list of `Lack`s, and hands on `Omissions`. The judge asks the witnesses through `sight::Unheard`.

## What stayed out, and why

- **One struct for all of a sender.** `Order` is in intake, but a region keeps it apart from the `Source`. A report is admitted on the lane's thread before one of a crowded region's engines is chosen, and each engine has its own sources.
  They can be one when clerks go.
- **The voter's times.** `overdue`, `expires` and the wait that recalls lapsed votes follow a voter's life of 2 s, and a source lives for 10. Moving them changes which reports count as held up, so it is a change of behaviour.
- **What a pair does in doubt.** `judge/waiting` reads and writes pairs in every line. It goes with the rules that a learned judge replaces.
- **The tracks' three counts of the unheard** stay in the track, because scenes read them in vectors. Only this stage writes them.
- **Fewer lines.** The cut adds headers and removes no rule. What it buys is that the rules can now go one file at a time.
