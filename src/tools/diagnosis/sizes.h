#pragma once

#include <array>

#include "diagnosis/surroundings.h"
#include "diagnosis/verdict.h"
#include "diagnosis/votes.h"

namespace harborline::diagnosis {

// Compares the sizes that a sender gives with its neighbours' for the same things, and with their classes'.
// One neighbour may be the faulty one, and one object may be unusual, so neither alone convicts of a small
// error.
class SizeCheck {
 public:
  void add(const Sender& sender, std::span<const Reference> references);

  Verdict objects() const;
  Verdict own() const;

 private:
  // The logarithms of given lengths, widths and heights over others.
  struct Ratios {
    void add(Size given, Size other);
    std::optional<float> agreed(std::size_t side) const;

    std::array<Votes, 3> votes{Votes(0.05F), Votes(0.05F), Votes(0.05F)};
  };

  Ratios to_classes_;
  Ratios to_neighbours_;
  Ratios own_to_neighbours_;
  Size own_;
};

}  // namespace harborline::diagnosis
