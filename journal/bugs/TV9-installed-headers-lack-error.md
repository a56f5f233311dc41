# TV9: the installed C++ headers don't declare the `Error` that the client throws

Found by a tester of 0.4.0.

- **Promise:** the installed C++ client works, and its header says that the constructor and `submit` throw `Error`.
- **How it showed:** against the installed package, `catch (const harborline::Error&)` does not compile.
- **How often:** 3 runs of 3.
- **Control:** the same program compiles with `std::exception`, which does catch it.
- **Cause:** src/vehicle/bindings/CMakeLists.txt does not install base/error.h, and client/client.h does not include it.
- **Fix:** the header names `std::runtime_error`, which it includes. Installing `Error` would make every user need the formatting library. The test now catches whatever type the installed header names.
- **Test:** `test_the_installed_cxx_headers_declare_what_the_client_throws` in tests/live/test_client_library.py.
