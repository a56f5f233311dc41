// Reads the headers and vouches in stores of formats 1 and 2.
#pragma once

#include "replica/messages.h"

namespace harborline::replica {

std::optional<pb::Header> read_released_header(ByteView bytes);
std::optional<VouchRecord> read_released_vouch(ByteView bytes);

}  // namespace harborline::replica
