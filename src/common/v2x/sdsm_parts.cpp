#include "v2x/sdsm_parts.h"

#include <algorithm>
#include <utility>

namespace harborline::v2x {
namespace {

constexpr int kMostParts = 8;  // As of a CPM.

}  // namespace

bool SdsmParts::is_new(const Detection& object) const {
  return std::ranges::none_of(objects_, [&](const Detection& known) {
    return known.id == object.id && known.offset == object.offset;
  });
}

bool SdsmParts::is_continued_by(const Report& part) const {
  return part.measured == date_ && parts_ < kMostParts &&
         std::ranges::any_of(part.objects, [this](const Detection& one) { return is_new(one); });
}

bool SdsmParts::join(Report& part) {
  // A straggler can't be completed, and one stray date must not make stragglers of all that follow.
  if (part.measured < date_ && date_ - part.measured < 1s) return std::max(parts_, expected_) == 1;
  if (std::exchange(date_, part.measured) != part.measured) {
    expected_ = std::max(std::exchange(parts_, 0), 1);
    objects_.clear();
  }
  std::erase_if(part.objects, [this](const Detection& one) { return !is_new(one); });
  objects_.insert(objects_.end(), part.objects.begin(), part.objects.end());
  if (++parts_ < expected_) return false;
  part.objects = objects_;
  part.measured += (parts_ - expected_) * 1ms;
  return true;
}

}  // namespace harborline::v2x
