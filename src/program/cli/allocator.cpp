// jemalloc reads its options from this symbol. A report touches memory all over the heap, and with small
// pages a tenth of a node's time goes on finding them. Each arena rounds up to huge pages, so there are few.
// Freed pages are kept, for blocks of any size, since a takeover has no time to wait for new ones.
extern "C" {
const char* malloc_conf =
    "thp:always,metadata_thp:auto,narenas:2,dirty_decay_ms:-1,lg_extent_max_active_fit:16";
}
