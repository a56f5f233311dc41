# JA6: a phantom passes for a bollard that its sender omits

Found by a tester of 0.6.0.

**How it showed.** A truck 2.2 m from one, or a person 5 m off, counted as agreement.

**Cause.** It was taken for the bollard out of place, and nothing is judged by how it differs from clutter.

**Fix.** Clutter that is measured as under 1.3 m long stands only for what is on its spot, or for a person or rider within 2.6 m. With no limit of length, a camera was flagged for misplacing a car that radars list as a short box (JD1).

**Test.** `test_a_phantom_does_not_pass_for_a_bollard` in tests/live/test_plain_lies.py.
