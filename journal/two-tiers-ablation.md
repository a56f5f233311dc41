# Do the two tiers earn their place?

## The question

Screening, a second tier and leave-one-out each cost code. One pooled score for each vehicle, as in MATE, costs almost none.

## Method

`bench/evaluate/run --seed 7000000 --only ablation`, at c7cb2a7. Every variant replaces only the examiner, so all share the
product's fusion, and each gets the same recordings. Its trust feeds back into its own scenes. Each runs at three settings, to
give a curve: run limits of 0.5, 1 and 1.4 times the default, or three thresholds for the pooled score. Today's tables
and curves are in docs/detection.md at 1c44c98. The variants are in `bench/variants`.

Share caught within 3 s at the default setting, as simulator / held out:

| | hidden truck | moved car | phantom |
| --- | --- | --- | --- |
| two tiers | 95% / 74% | 97% / 96% | 98% / 97% |
| no second tier | 83% / 57% | 97% / 96% | 96% / 99% |
| no screening | 2% / 5% | 2% / 7% | 94% / 91% |

## What it showed

- **A pooled score can't do the job at any threshold.** At 0.5 it caught none of 693 liars. At 0.8 it flagged over a third of
  honest vehicles in two minutes, and still caught under a fifth in time. The broad Beta alone caught none either.
- **Screening matters most, and not for the expected reason.** We took it for a saving, and it is one: a dossier is 13 to 17 times
  smaller, and judging takes half as long. But judging is 4% of a report's cost. The real gain is that a sum stops at zero. A Beta
  kept from the first look banks credit while the liar tells the truth, and the lie must spend that first. Phantoms, which
  have no honest past, are caught as well without screening. Hidden and moved objects are hardly caught at all.
- **Leave-one-out is worth 6 to 8 points** at the default setting. But counting a vehicle's own vote also lowers false flags, and the
  two curves lie within each other's intervals. It stays because it is a rule: a vehicle's own vote must not be one of two witnesses.
- **The second tier's gain is small: 4 to 5 points, all in hidden trucks, with no fewer false flags.** With the first detector
  (ff56207) it had halved false flags on the held-out model, from 63 of 187 short drives to 29, by discounting weak references.
  Later work moved that caution into the evidence itself, which the variant shares.

## Again, with the ladders of views

At 3a3010c and `--seed 13000000`, on the simulator / held out, the product caught 96% / 81% of the three lies in 3 s. Without the second tier
it caught 95% / 77%, without leave-one-out 86% / 72%, and without screening 27% / 28%. A pooled score caught 4% at best. So leave-one-out
now lies clear of its interval on the simulator, and the second tier's gain is within chance on both.

## Again, with length and sureness

At `--seed 60000000` the product caught 98% / 82%. Without the second tier it caught 97% / 82%, without screening 72% / 50%, and a pooled score 14% at
best. The first run gave the second tier a gain of 27 to 34 points, all in moved cars. That was a fault in the variant, which we found because the gain
was too good. Leave-one-out now shows no gain, but its variant no longer removes it whole: a run's sureness is worked out before the examiner, without
the vehicle's own vote.

## What it doesn't show

The one-stage variants use the product's evidence for each look, but not its slow sum, its count of a phantom's returns, or its
way of finding a pair again when a track changes. Some of the second tier's gain on trucks may be theirs. No variant was tuned
beyond its three settings: a Beta for every pair with a memory shorter than 30 s would do better, by becoming more like a sum.
With about 21 hours of driving a side, false-flag rates under about 0.2 an hour can't be told apart.

## Decision

Keep both tiers and leave-one-out. Nothing simpler catches more at a like rate of false flags. If one part had to go, it would be the
second tier.
