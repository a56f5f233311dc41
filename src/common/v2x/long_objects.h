#pragma once

#include "v2x/outfit.h"

namespace harborline::v2x {

// An object that is listed at its format's greatest length may be any longer, and hide more than its box. So
// its sender answers for nothing that the rest of it may hide.
class LongObjects {
 public:
  void allow_for(Format format, Report& report);

 private:
  // A thinned list does not give it each time.
  struct Remembered {
    Detection object;
    LatLon place;
    WallTime listed;
  };

  void remember(Format format, const Report& report);

  std::vector<Remembered> remembered_;
};

}  // namespace harborline::v2x
