#pragma once

#include "diagnosis/sender.h"
#include "diagnosis/verdict.h"

namespace harborline::diagnosis {

// Finds a sensor that repeats one list. It needs no neighbour.
class FreezeCheck {
 public:
  // Returns whether the sender's latest list is a repeat, though something in it should have moved.
  bool add(const Sender& sender);
  Verdict verdict() const;

 private:
  float looks_ = 0;
  float repeats_ = 0;  // In a row.
  float most_repeats_ = 0;
};

}  // namespace harborline::diagnosis
