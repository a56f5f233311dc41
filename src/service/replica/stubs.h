// In memory, a parked dossier that is on the disk has a stub in its place. A stub is never sent or stored.
#pragma once

#include "base/state.h"

namespace harborline::replica {

// A zero, with which no message begins, and a hash of the value, and the count of its open flags.
Bytes stub_of(ByteView value);

// Of a parked dossier, or of its stub.
std::uint8_t open_flags_in(ByteView value);

inline bool is_stub(const Key& key, ByteView value) {
  return key.table == Table::kParked && value.size() == sizeof(std::uint64_t) + 1 && value[0] == 0;
}

}  // namespace harborline::replica
