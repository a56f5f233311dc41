#pragma once

#include <algorithm>

namespace harborline::client {

// Pays for each copy of a report after the first. An overloaded node drops reports unanswered, which looks
// like loss, so with no budget its vehicles would send it four times as many.
class CopyBudget {
 public:
  void note_report() { credit_ = std::min(credit_ + 1, kMostCopies * kReportsPerCopy); }
  bool can_pay() const { return credit_ >= kReportsPerCopy; }
  // False if there is too little.
  bool pay() {
    if (!can_pay()) return false;
    credit_ -= kReportsPerCopy;
    return true;
  }

 private:
  // Fewer repair a worse radio, and add more to a lasting overload.
  static constexpr int kReportsPerCopy = 4;
  // Four takeovers' worth. More lengthens the burst with which an overload begins.
  static constexpr int kMostCopies = 20;

  int credit_ = kMostCopies * kReportsPerCopy;
};

}  // namespace harborline::client
