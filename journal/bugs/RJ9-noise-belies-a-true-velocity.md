# RJ9: noise in a walker's places belies her true velocity

Found by a tester of the fixes. 0.4.0 does not have it: it came with J11's fix.

**The promise.** A scene gives each object's velocity as its honest witnesses report it.

**How it showed.** One car lists a pedestrian who walks at 1.4 m/s. Its velocities are exact, and its places have the 0.3 m of noise that it claims. In 3 of 201 scenes her
velocity is out by over 0.7 m/s, and by up to 2.6. With three cars and 0.5 m of noise it is 2 scenes. It shows in every run of `replay`.

**Control.** With 0.15 m of noise her velocity is exact in every scene. So it is in 0.4.0 with 0.5 m.

**Cause,** from reading the code. `find_velocity` (tracker/update.cpp) disbelieves a velocity that claims 1.2 m in about a second, if the places made under half of that.
A walker claims just over 1.2 m, and the test takes no account of the sighting's sigma. The velocity is then derived afresh from one noisy step.

**Fix.** The two ways must also differ by 3 of the sighting's sigmas in two reports running, or by 4.2 in one. With 3 sigmas in one report, 1 scene of 201 was still wrong.

**Tests.** `test_a_walkers_true_velocity_is_believed_though_her_places_are_noisy` in tests/live/test_open_judge_fixes.py.
