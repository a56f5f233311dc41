# V22: an old C++ program loaded, and died at its first `read`

Found by a tester of 0.4.0.

- **How it showed:** a program built against 0.3.0 opened and submitted with the library of 0.4.0, and then ended with a symbol lookup error.
- **Cause:** the tag of the layout renamed only `read`, and functions are bound at their first call.
- **Fix:** the whole C++ interface is in an inline namespace that names its layout, and the header refers to a constant in it, which is bound as a program loads. Programs built against 0.3.0 or 0.4.0 have no such reference, and end as they construct their client.
- **Test:** `test_a_cxx_program_built_for_another_layout_does_not_load` in tests/live/test_client_process.py.

A new soname was rejected. It would have stopped every C program too, and the C interface is stable.
