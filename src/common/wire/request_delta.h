// A request as changes to an earlier one. It is rebuilt byte for byte, and then read as any other.
#pragma once

#include "base/bytes.h"
#include "base/time.h"

namespace harborline::wire {

// A node keeps up to this many of a run's latest requests, for at least this long.
inline constexpr std::uint32_t kBasesKept = 16;
inline constexpr Duration kBasesKeptFor = 3s;

// Both are a request's head and then its report, and well formed.
void write_request_delta(ByteView base, ByteView request, Bytes& out);

// False unless that gives the very request that the delta was made of, by its checksum.
bool read_request_delta(ByteView base, ByteView delta, Bytes& request);

}  // namespace harborline::wire
