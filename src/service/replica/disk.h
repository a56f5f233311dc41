// What a replica keeps on disk.
#pragma once

#include <memory>

#include "base/ids.h"
#include "base/state.h"

namespace harborline::replica {

enum class WriteId : std::uint64_t {};  // Rises by one with each write of a Registers.

struct StoredReplica {
  RegionId region{};
  Bytes header;  // Promise, epoch, sequence and membership. Opaque to the store.
  State state;
};

// One atomic step of one region's replica.
struct DiskWrite {
  WriteId id{};
  RegionId region{};
  bool wipe = false;                       // First erase all that the region has.
  Bytes header;                            // Empty, with `wipe`, leaves no trace of the region.
  std::shared_ptr<const Changes> changes;  // May be null.
  // A whole copy that this write replaces, and that had more than its region has now. It is kept aside.
  std::shared_ptr<const DiskWrite> superseded;
  Bytes coded;  // The leader's shorter form of the changes, if any, which a store may keep in their place.
};

inline std::size_t bytes_in(const DiskWrite& write) {
  std::size_t bytes = write.header.size();
  if (!write.changes) return bytes;
  for (const Change& change : *write.changes)
    bytes += sizeof(Key) + (change.value ? change.value->size() : 0);
  return bytes;
}

// Asks for a region's parked dossiers, as they are after the writes before it.
struct DiskRead {
  RegionId region{};
  std::optional<Key> key{};  // Or all of them.
};

// The value is copied, into the buffer that the last one left.
inline void apply_change(const Change& change, State& state) {
  if (change.value) {
    state[change.key] = *change.value;
  } else {
    state.erase(change.key);
  }
}

}  // namespace harborline::replica
