#pragma once

#include "v2x/outfit.h"

namespace harborline::v2x {

// An object that is listed at its format's greatest length may be any longer, and hide more than its box. So
// its sender answers for nothing that the rest of it may hide.
void allow_for_longer_objects(Format format, Report& report);

}  // namespace harborline::v2x
