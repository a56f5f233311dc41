# A gateway believed, dropped or skipped outside fields without a word

Found by testers of 0.7.0 who sent what other stacks really write (PB1, PB7, PB8).

**How it showed.**

- A car at 14 m/s whose CPMs were all right was flagged after 2.8 s, because its GeoNetworking header had a speed of 0. `status --gateway` said nothing.
- A sender of Orange's JSON fell to a trust of 0.5 for the members of a group that it listed as one.
- `gateways add` took a 120 degree camera for one that sees all round, because its column was headed `Field of view`.

**Cause.** Each field was either taken at its word or passed over, and nothing was counted or said.

## The header

GeoNetworking has no value for "unavailable", so a stack with no speed writes a zero. It may as well write km/h, or the last speed that it had. `HeaderCheck` holds the header against the sender's own places. Where it does not fit, the report is what the bare message would have given.

| option | why not |
| --- | --- |
| Treat a zero as unavailable | It mends one case, and takes the exact speed from every standing car |
| Never use the header | A standing sender of SDSMs would have no heading, and a speed from places is noisy: 0.2 m of noise gave errors of up to 2.7 m/s |
| Compare each message alone | The header is dropped just when the places are noisiest. A car that stops would also get its blank heading back |
| **Compare means over 1 s, and keep the verdict until the sender moves as its header says** | Chosen |

The first version of the means began at their first sample, and averaged the heading's error as a unit vector. With 0.2 m of noise, a standing car lost a right heading for good. Both means are now of velocities and start at zero, so the noise of one place cancels out of the next. Until they have filled, the last stretch alone decides.

A header's speed is now withheld for the first 0.2 s, as a bare message's is.

**Left.** Nothing can check the heading of a sender that has never moved. It is believed unless it is exactly 0. The heading in a CPM itself is the sender's own claim, and is left to the judge.

## Orange's JSON

Every name in its schema, version 2.1.1, was held against what a report takes from a CPM. Three were dropped: a group's outline, a group's profiles (so cyclists were pedestrians), and the point of one wedge among several. Version 2.0 has another layout, and is now refused by its version.

A misspelt container would make an honest sender a hider. So one message in 53 is walked for names that the schema lacks, and `status --gateway` and `diagnose` give them. Walking every message would cost a second pass for nothing, since a sender's software does not change between messages.

## Columns

`enrol` named unknown columns in its own command, and the readers of senders, pseudonyms and nodes did not. Now each reader says which columns it takes, and one function names the rest. Two columns of one meaning in a senders file are refused, where the first used to win.

**Tests.** `tests/v2x/header_check_test.cpp`, `tests/v2x/orange_test.cpp` and `tests/live/test_gateway_inputs.py`.
