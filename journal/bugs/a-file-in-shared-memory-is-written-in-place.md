# A file in /dev/shm is written in place

**Found by** a run of the offline tests with their folders in `/dev/shm`, where `test_an_earlier_output_is_replaced_in_one_step` failed.

**Cause.** A file that is named as `/dev/stdout` is open elsewhere, so it is written over and not replaced. That rule took in every path under `/dev`, so a crash could tear an output in `/dev/shm`.

**Fix.** Only `/dev/std*`, `/dev/fd/` and `/proc/` name descriptors. It costs nothing.

**Test.** `ReplaceFile.AFileInSharedMemoryIsReplacedInOneStep` failed without the fix.
