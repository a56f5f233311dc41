#pragma once

#include "base/error.h"

namespace harborline::deltas {

// The disk works, but what it holds is not what was written.
class Corruption : public Error {
 public:
  using Error::Error;
};

}  // namespace harborline::deltas
