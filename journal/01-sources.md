# What we take from the literature

We searched public pages for each paper. What we could open was abstracts and summaries, and no full
text, so no equation in the product comes from a paper.

| source | what we opened | what we take |
| --- | --- | --- |
| SABER, arXiv 2610.07875 | nothing: the search didn't find it. We know it only from a description that the project started from | the idea of two tiers, with a Beta only for pairs that a cheap screen picks out |
| MATE, Hallyburton and Pajic, [arXiv 2503.04954](https://www.emergentmind.com/papers/2503.04954) | the abstract, and a summary | trust as Bayesian beliefs about both agents and tracks, updated from what each agent should have seen, and fed back as fusion weights. That is our tier 1. Its update, as that same description gives it, is the benchmarks' pooled baseline |
| CAD, Zhang and others, [USENIX Security 2024](https://www.usenix.net/conference/usenixsecurity24/presentation/zhang-qingzhao) | the abstract | benign vehicles jointly reveal a fabrication. It detects 91.5% of attacks at 3% false positives, which told us to count false flags by the drive: a vehicle meets hundreds of objects in one |
| CATS, Asavisanu and others, [arXiv 2503.00659](https://arxiv.org/html/2503.00659v1) | the abstract, and a summary | a majority on the spot combined with a lasting reputation. The summary gives under 58 s to ban a liar, so our verdict is reached locally and travels with the vehicle |
| TrustFlip, Liu and others, [arXiv 2605.22122](https://tomesphere.com/paper/2605.22122) | the abstract | consistency checks can be turned against honest vehicles with a real object, in up to 87.7% of scenarios. So a disputed object blames nobody, and a miss counts for less when other witnesses miss it too. We have not tested against that attack |

We did not look up EMP or VIPS, and take nothing from them.

## Our own

The cumulative sum and the Beta distribution are textbook. These are ours, and [the method](../docs/trust-method.md) gives each:

- the surprise of a run, with its limit and grace, and the extra for a phantom's return;
- the pair Beta whose prior makes it cross a half exactly at conviction, and the slow sum;
- kinds of sight whose worth a region learns, and the rule on abrupt onsets;
- leave-one-out references from running sums, with one seat for each group;
- the calibration by a trimmed log-normal tail.
