// Packs columns of small signed numbers. Each is zigzagged and split into a low and a high plane of bytes.
// A plane that is all zeros is left out. In the others, each block of eight takes the bits its largest needs.
#pragma once

#include "base/codec.h"
#include "wire/frame.h"

namespace harborline::wire {

void pack(const Columns& columns, Bytes& out);

// Fills columns that were reset to the right number of rows. A fault fails the reader.
void unpack(Reader& reader, Columns& columns);

}  // namespace harborline::wire
