# Floors under detection

**The problem.** Many changes to the judge were coming at once, and nothing in CI would notice fewer catches or more accused.

CI now runs `bench/evaluate/floors.py`: 16 drives and 16 runs of lies on each of four generators, with floors three points under 0.5.0's catches and one vehicle over its accused.
Each change was also compared on half as much traffic, on another seed.

**That is too little to see the accused rise.** Both small sets showed no rise, since they hold only 20 to 32 accused. A larger one, which guided no change, did:

```sh
build/evaluate --only '(simulator|validation|flatland|raycast)/production/default' --seed 7300000 \
  --seconds 100 --makes 200 --drives 60 --lie-runs 50
```

| | 0.5.0 | with `Coverage`, `Source`, visibility, fields, bodies, levels and the search for a shift |
| --- | --- | --- |
| accused: simulator, flatland, raycast, validation | 23, 12, 28, 19 | 24, 20, 28, 21 |
| hidden trucks in 3 s, of 846 | 611 | 609 |
| phantom pedestrians, of 1,358 | 1,304 | 1,306 |
| moved cars, of 1,323 | 1,259 | 1,259 |
| CPU for a report, µs, on a busy machine | 31 to 53 | 41 to 74 |

The worst cell for catches is raycast's trucks, from 53.8 to 51.3%. Flatland's eight more accused are [traced here](who-was-newly-accused.md).
