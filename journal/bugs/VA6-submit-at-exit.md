# VA6: `hl_submit` in an exit handler writes to freed memory

**Found** by a tester of the library. A C program that sent a last report from `atexit` died for two of five sizes of list.

**Cause.** The codecs' buffers, and the text of `hl_error`, were `thread_local`. Those are destroyed before exit handlers, globals' destructors and a thread's own key destructors run.

**Fix.** Every such buffer that the library reaches is now a `wire::per_thread`, which a thread-specific key frees. That happens after all of those, never on the thread that calls `exit`, and a later use makes the buffer anew. The library is linked so that `dlclose` leaves it loaded.

**Test.** `test_the_library_works_while_a_thread_or_the_program_ends`.
