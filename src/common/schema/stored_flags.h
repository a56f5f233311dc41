// Flags and their later events as values of a region's state.
#pragma once

#include "base/state.h"
#include "model/evidence.h"

namespace harborline::schema {

Bytes stored(const FlagEvidence& evidence);
Bytes stored(const FlagEvent& event);

// Nothing unless the value is whole, and about the vehicle whose id is the key's.
std::optional<FlagEvidence> read_flag(const Key& key, ByteView value);
std::optional<FlagEvent> read_flag_event(const Key& key, ByteView value);

}  // namespace harborline::schema
