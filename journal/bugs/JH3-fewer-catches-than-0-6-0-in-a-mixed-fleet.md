# JH3: on one seed, the mixed fleet catches 70 of 83 liars in time, where 0.6.0 caught 75

Found by comparing the two with `evaluate --only fleet/simulator/fine/default --seed 9100400 --seconds 600 --makes 16 --lie-runs 4 --apart`. It is not mended.

**The liars.** Seven are late only now, and two only in 0.6.0. We printed the looks of six of the seven, which show why each is late now. We did not find which change made the difference.

| liar | what holds it up |
| --- | --- |
| three phantom people, at 4.6 s or never | Up to eight witnesses miss each, but all except one only count a head for most of the run |
| a hidden truck, at 3.0 s | Its run stays weak until 0.4 s after its limit |
| a moved car, at 3.1 s | Another vehicle's sighting is on its false place for the first 0.8 s |
| a moved car, at 7.9 s | Its false sighting has no class, so the lie runs as the miss of a car. That run is broken once, and loses its strength after 2 s |

**The wrong guess** was XA1's rule that a vote through a disproved box only counts a head. With that off, all seven were still late.

**Most of the gap is the seed.** On seed 5100000 with `--seconds 100 --makes 200 --lie-runs 14`, in fine, rain, night and low sun, 927 of 1,126 liars are caught in 3 s, and 0.6.0 catches 935. 18 are late only now and 10 only then, which chance gives one time in five.
Phantom people are 7 and 2 of those, so a loss of about one point there is likely. The four of them that we printed also lacked two good views. What weakens those votes spares honest vehicles, so we changed nothing.
