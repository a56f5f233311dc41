// What each fuzzer defines.
#pragma once

#include "base/bytes.h"

namespace harborline::fuzz {

// Well-formed inputs to start from. They are made by today's code, so no corpus goes out of date.
std::vector<Bytes> seeds();
void run(ByteView input);

}  // namespace harborline::fuzz
