#pragma once

#include <deque>

#include "v2x/cpm.h"

namespace harborline::v2x {

// Joins the CPMs over which one sender has split a list. A part is never passed on alone, since its sender
// would seem to hide the rest.
class Segments {
 public:
  // The parts that wait may have had this many bytes in all. Past that, the oldest list is given up.
  explicit Segments(std::size_t most_bytes) : most_bytes_(most_bytes) {}

  // The whole list, once this completes it. Its objects count from its first part's position. Throws Error if
  // the numbering is wrong.
  std::optional<cpm::Payload> join(cpm::Payload part, std::size_t bytes);
  // Whether that list had parts whose positions are apart.
  bool was_scattered() const { return was_scattered_; }
  // How many have been given up for want of bytes.
  std::size_t too_long() const { return too_long_; }
  // How many lists have lacked a part, with those that still wait.
  std::size_t incomplete() const { return abandoned_ + waiting_.size(); }

 private:
  struct Waiting {
    std::int64_t time = 0;
    std::vector<std::optional<cpm::Payload>> parts;
    std::size_t bytes = 0;
  };

  void keep_within_bounds();

  std::size_t most_bytes_;
  std::deque<Waiting> waiting_;
  std::size_t abandoned_ = 0;
  std::size_t too_long_ = 0;
  bool was_scattered_ = false;
};

}  // namespace harborline::v2x
