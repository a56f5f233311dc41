// What a sender keeps leaving out, and what of its messages is set aside, though they decode.
#pragma once

#include "v2x/translator.h"

namespace harborline::v2x {

class Omissions {
 public:
  // Of a translation that gave a report.
  void note(const Translation& translation);
  // A phrase for each, once there have been enough reports to tell.
  std::vector<std::string> phrases(const SenderTranslator& sender) const;

 private:
  std::size_t reports_ = 0;
  std::size_t without_heading_ = 0;
  std::size_t objects_ = 0;
  std::size_t without_velocity_ = 0;
  std::size_t without_class_ = 0;
};

}  // namespace harborline::v2x
