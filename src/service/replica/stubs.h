// In memory, a parked dossier that is on the disk has a stub in its place. A stub is never sent or stored.
#pragma once

#include "base/state.h"

namespace harborline::replica {

// A zero, with which no message begins, and a hash of the value.
Bytes stub_of(ByteView value);

inline bool is_stub(const Key& key, ByteView value) {
  return key.table == Table::kParked && value.size() == sizeof(std::uint64_t) && value[0] == 0;
}

}  // namespace harborline::replica
