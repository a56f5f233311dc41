// Packs columns that are mostly zeros, as each run of zeros and the value after it, in Exp-Golomb codes. It
// makes a busy junction's deltas a quarter smaller than `pack` does, and takes several times as long.
#pragma once

#include "base/codec.h"
#include "wire/frame.h"

namespace harborline::wire {

void pack_runs(const Columns& columns, Bytes& out);

// Fills columns that were reset to the right number of rows. A fault fails the reader.
void unpack_runs(Reader& reader, Columns& columns);

}  // namespace harborline::wire
