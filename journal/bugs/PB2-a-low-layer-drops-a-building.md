# PB2: a building of a negative layer is dropped

**How it showed.** A warehouse with `layer=-1` and no height blocked no view, so an honest car was flagged for the truck behind it.

**Cause.** `layer` says only what is above what. Mappers give -1 both to a station under the street and to a shed under a viaduct, and the reader always guessed the first.

**Options.** Keeping every such building is safe for the honest, but walls in the street above each underground station, where no lie could then be caught. Dropping them accuses. So the tag is checked against the rest of the map.

**Fix.** It stands, unless another tag puts it underground, or over 10 m of an open street at ground level lies inside its outline. A viaduct, a passage and a service road don't count. Either guess is named.

**Cost.** An underground hall beside the street, with no other tag, costs witnesses until it gets `location=underground`. A city file may now give other buildings than it gave a running cluster, so `up --city` only
remarks on a map whose roads are the same, where it used to refuse it. The stored map does not change until `publish --city`.

**Test.** `Exports.ABuildingOfALowLayerStandsUnlessSomethingElseSaysThatItIsUnderground`.
