// A frame's objects as changes to those of a base. A whole frame is a delta against an empty one.
#pragma once

#include "base/codec.h"
#include "wire/frame.h"

namespace harborline::wire {

// If `out` would grow past `runs_above_bytes`, the tables are packed as runs, unless that saves nothing.
void write_delta(const Frame& base, const Frame& frame, Bytes& out, std::size_t runs_above_bytes = SIZE_MAX);
// The smallest form, for clients that ask for it.
void write_rice_delta(const Frame& base, const Frame& frame, Bytes& out);

// Fills the objects of a frame whose head is already read. A fault fails the reader.
void read_delta(const Frame& base, Reader& reader, Frame& frame, bool is_rice = false);

}  // namespace harborline::wire
