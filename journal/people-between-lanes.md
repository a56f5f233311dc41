# People between the lanes of a yard

In 20 s of `scenarios/yard.toml`, 34 of 940 honest vehicles were flagged, nearly all for a real person. We logged every strong vote against a lone person, with the truth.
Wrong votes came from 3 to 6 m, mostly from tall sensors, and a third were in what the judge called a plain view. She stood beside a long vehicle whose near end was nearer than she was.

The simulator lets that vehicle hide her, though she is in front of its side. That is crude geometry, and mending it would have made these flags go. We left it: a lidar that clusters points also takes the two for one, and so does any generator that sorts boxes by distance.

| a yard of 400, for 22 s | honest accused | real people refuted | phantoms in time |
| --- | --- | --- | --- |
| before | 7 | 0.56% | 85% |
| each vote loses the logarithm of the crowd's size, times 1.5, or 0.7 in a plain view | 2 | 0.18% | 77% |
| a line of sight that grazes a nearer vehicle counts a head, and excuses the miss | 0 | 0.002% | 85% |
| that, and the logarithm times 1, or 0.5 | 0 | 0 | 77% |

The third is kept. Applied everywhere, it lost one phantom each on flatland and raycast. Applied among 120 looks or more, it missed a small yard (6 accused in three drives), and so did asking for three vehicles near her (8), since two trucks are enough.
So it asks for 6 m of vehicles within 3 m of her, which accuses none there.
