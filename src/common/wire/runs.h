// Packs columns that are mostly zeros, as each run of zeros and the value after it. It makes deltas a quarter
// smaller than `pack` does, and takes longer.
#pragma once

#include "base/codec.h"
#include "wire/frame.h"

namespace harborline::wire {

// In Exp-Golomb codes.
void pack_runs(const Columns& columns, Bytes& out);
// In Rice codes with an Exp-Golomb tail, and with no runs in a column that has few zeros.
void pack_rice(const Columns& columns, Bytes& out);

// They fill columns that were reset to the right number of rows. A fault fails the reader.
void unpack_runs(Reader& reader, Columns& columns);
void unpack_rice(Reader& reader, Columns& columns);

}  // namespace harborline::wire
