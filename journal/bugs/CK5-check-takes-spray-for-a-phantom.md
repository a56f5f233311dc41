# CK5: `check` takes verified spray for the phantom that it passes over

Seen in evaluations in rain, and reproduced in a review of the known issues. It is open.

**How it shows.** A liar's phantom car is unverified. Three honest vehicles list a ghost 0.8 m from it, which is verified as another object. `check` reports `phantom_verified`. At 3 m it does not.

**Cause.** Ghosts are not in the truth, and `check_phantom` takes any verified object of the phantom's class within 1 m for the phantom. To excuse whatever others report nearby would also excuse a phantom that
their ghosts had got verified, so the check stays on the strict side.

**Test.** `Spray.ThatPassesOverAPhantomIsNotTakenForIt` is expected to fail.
