#pragma once

#include <deque>

#include "v2x/cpm.h"

namespace harborline::v2x {

// Joins the CPMs over which one sender has split a list. A part is never passed on alone, since its sender
// would seem to hide the rest.
class Segments {
 public:
  // The whole list, once this completes it. Throws Error if the numbering is wrong.
  std::optional<cpm::Payload> join(cpm::Payload part);
  // How many lists have lacked a part, with those that still wait.
  std::size_t incomplete() const { return abandoned_ + waiting_.size(); }

 private:
  struct Waiting {
    std::int64_t time = 0;
    std::vector<std::optional<cpm::Payload>> parts;
  };

  std::deque<Waiting> waiting_;
  std::size_t abandoned_ = 0;
};

}  // namespace harborline::v2x
