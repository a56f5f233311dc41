# L6: existence beliefs start again after an outage of over 2.55 s

Left over from [G6](G6-power-cut-loses-beliefs.md). **It is meant, and stays.**

A belief belongs to a track, and a track that nobody reports ends after 1.3 s even with no fault. After a longer outage, the first report of a truck that
stayed is the same as a liar's report of a phantom where a truck has left. Handing the belief to one hands it to the other, which was
[E11](E11-a-phantom-inherits-a-track.md): a failure gave a phantom credit, and kept its liar's weight for 21 s. So the object is shown as unverified until witnesses
see it again. The dossiers, with each vehicle's trust, pairs and flags, are kept.

What it costs is the objects' ids, and their standing until then. The 2.55 s is a choice, and nothing shows that it is the best one.

**Test.** `AfterALongOutageAPhantomInheritsNeitherItsIdNorItsBelief` in tests/region/outage_test.cpp demands this behaviour, so no test is expected to fail.
