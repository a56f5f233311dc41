#pragma once

#include <array>

#include "diagnosis/verdict.h"
#include "diagnosis/votes.h"

namespace harborline::diagnosis {

// Finds the convention under which stated headings point the way that things move.
class HeadingCheck {
 public:
  static constexpr std::size_t kConventions = 7;

  void add(float stated, float course_deg);
  Verdict verdict() const;

 private:
  // Of the headings that a convention would turn far, those that it puts right, and those that are right as
  // they are.
  struct Contest {
    float won = 0;
    float lost = 0;
  };

  std::array<float, kConventions> fits_{};
  std::array<Contest, kConventions> contests_{};
  Votes errors_deg_;
};

}  // namespace harborline::diagnosis
