# TV2: the Python client sends a detection with slots as zeros

Found by a tester of 0.4.0.

- **Promise:** every object in an accepted report appears in the scene, within 3.6 m of the sighting.
- **How it showed:** an application adds a field of its own to `Detection`, in a subclass with `@dataclass(frozen=True, slots=True)`. `submit` takes its pedestrian 20 m away without an error, and the scene lacks it.
- **How often:** 3 runs of 3.
- **Control:** the same subclass without `slots=True` is shown in its place.
- **Cause:** `_filled` in src/vehicle/bindings/python/harborline/__init__.py copies `vars(given)`. That is empty when the values are in slots, so the object is sent as of unknown class, at the vehicle's own position.
- **Fix:** the fields are read by name.
- **Test:** `test_a_subclass_of_detection_is_sent_as_it_is` in tests/live/test_client_library.py.
