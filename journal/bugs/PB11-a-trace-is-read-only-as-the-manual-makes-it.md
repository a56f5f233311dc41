# PB11, PB12: a SUMO trace is read only as the manual's command makes it

**How it showed.** A trace was refused once a vehicle's type became `car@f.1`. With SUMO's default attributes, a bus's passengers were pedestrians at 14 m/s.

**Cause.** A type had to be in a file by its whole name, and only the attribute `vehicle` marked a passenger.

**Fix.** A type that ends in `@` and the vehicle's own id is the type before that. SUMO 1.15 gives a passenger its vehicle's place to the last digit, so a person with no `vehicle` attribute rides if a vehicle is just
there. One that goes over 6 m/s rides too, since its vehicle may not be traced. Each guess is said once. Places far from the city are refused, since small coordinates in metres pass for degrees.

**Not chosen.** Speed alone would put passengers in the street at each stop. Demanding the attribute would refuse SUMO's default output.

**Still so.** A passenger of an untraced vehicle is a pedestrian while it goes slowly.

**Tests.** tests/sim/floating_cars_test.cpp.
