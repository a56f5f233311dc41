# An adversary that searches

Scripted liars test the lies that somebody thought of. The adversary was written without reading the detector that it attacks, and
knows the product only through `replay`, so the same code runs on 0.3.0.

**Moves, not raw fields.** Fuzzing the fields of single reports was rejected unbuilt: a lie has to be kept up for seconds to do anything,
and a finding would be 300 reports long. A recipe of up to five moves is a line, and shrinks by dropping words. Python is enough, since
the honest vehicles' lines are made once for each world. A trial takes 0.2 to 0.4 s.

**Harm is measured from the log and the truth, never from the recipe**, and against the same world with no attack. So the search
can't be credited with a lie that it only meant to tell, and it finds lies that no move is named for, such as phantoms made by turning a true list.

| program | trials | distinct breaches |
| --- | --- | --- |
| 0.3.0, seeds 1 and 2, with no hints | 960; 2,400 | 19; 41 |
| the new tracker and judge as first merged (ee4d888), seeds 5, 6 and 7 | 1,920; 2,400; 1,920 | 5; 4; 18 |
| after the first fixes (7659acd), seed 10 | 1,920 | 9 |

On 0.3.0 it found by itself that false velocities move objects and get honest vehicles down-weighted, that phantoms shield each other, and
that heaped objects cost too much. The phantom with a speed and the single date for every report were confirmed from written recipes. New were a
sender moving its own witnessed body, two identical phantoms that were never caught, and a second liar shielded for 7 s.

The worst breach of the new tracker was a true report followed 20 ms later by one with every object 2 m off. It walked the honest vehicles'
alignment away, and had false cars verified for 27 s. Seed 4 found it, and seeds 5 and 6 missed it. That is why a quarter of the trials now vary
earlier breaches, and why moves copy each other's targets. Seed 7, the first with the former, found it again and a new kind besides. A clean search
of a few thousand trials is therefore weak evidence.

Two wrong turns. The first layouts let the pedestrian walk into the witnesses' view of the truck, so for most of a run the truck didn't count; a test
that plants each harm in a real log showed it. And the least of three runs against one ordinary run gave a false cost on a busy machine, so the
two now take turns. Costs near the limit still come and go.
