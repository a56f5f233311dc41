# `prove` on simulated makes

Nobody had seen `prove` give a verdict since it began to grade a safe witness. Each run had three nodes and a simulated fleet of one make, on a very busy machine.

| make | sample | what `prove` said |
| --- | --- | --- |
| eight times the errors, 120 vehicles | 2.7 hours | Refused it after two minutes, at the diagnosis: 115 vehicles had wrong headings. |
| production-grade, 480 vehicles | 25.6 hours | "Not yet shown", with 3 accused, or 1.9% in ten minutes. It asked for 26 more hours. It caught 96% of hidden trucks and 95% of phantoms in time. |

So 25 hours admit only a make with none accused. One that is near 1% should need about 100, by the bound alone.

**Time.** The diagnosis and the fit of 25 hours took about 20 minutes of one core. That is why a script that allowed 200 s for three hours timed out under load (TA1).

**A fault, not mended.** If `--seconds` runs out during a fit that asks for more, `prove` fits the same sample again before it gives up. That costs time, and changes no verdict.
