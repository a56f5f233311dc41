# The Python library ignores half a velocity

**Found** by a tester of the clients, as a lead. An object with `v_east` and no `v_north` was sent with no velocity, and nothing said so.

**Cause.** `_struct_of` set `has_velocity` only if both were given.

**Fix.** `submit` raises an error that names both. Taking the other for zero would be a guess that the sender is then judged by.

**Test.** `test_python_refuses_half_a_velocity`.
