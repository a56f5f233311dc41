// The headers and vouches of 0.3.0 and earlier. Each function leaves any other value as it is.
#pragma once

#include "base/bytes.h"

namespace harborline::released {

void convert_header(Bytes& bytes);
void convert_vouch(Bytes& bytes);

}  // namespace harborline::released
