#include "v2x/parts.h"

#include <algorithm>
#include <tuple>
#include <utility>

namespace harborline::v2x {
namespace {

constexpr int kMostParts = 8;  // As of a CPM.
// Longer judges a first part alone more seldom, and holds back more lists that have only shrunk.
constexpr Duration kHabitLasts = 5s;
// Since a whole list. Longer rides out more losses in a row, and lets a hider be judged more seldom.
constexpr Duration kLongestExcuse = 450ms;

}  // namespace

bool Parts::is_new(const Detection& object) const {
  return std::ranges::none_of(objects_, [&](const Detection& known) {
    return known.id == object.id && known.offset == object.offset;
  });
}

bool Parts::is_continued_by(const Report& part) const {
  return part.measured == date_ && parts_ < kMostParts &&
         std::ranges::any_of(part.objects, [this](const Detection& one) { return is_new(one); });
}

bool Parts::join(Report& part) {
  // A straggler can't be completed, and one stray date must not make stragglers of all that follow.
  if (part.measured < date_ && date_ - part.measured < 1s) return most_parts_ == 1;
  std::optional<Report> earlier;
  if (std::exchange(date_, part.measured) != part.measured) {
    earlier = std::exchange(waiting_, std::nullopt);
    parts_ = passed_on_ = 0;
    objects_.clear();
  }
  std::erase_if(part.objects, [this](const Detection& one) { return !is_new(one); });
  objects_.insert(objects_.end(), part.objects.begin(), part.objects.end());
  if (++parts_ > 1) part.objects = objects_;
  if (parts_ >= most_parts_ || std::chrono::abs(date_ - most_parts_at_) > kHabitLasts)
    std::tie(most_parts_, most_parts_at_) = std::pair(parts_, date_);
  if (parts_ == most_parts_ || (objects_.size() >= whole_objects_ && !earlier)) {
    waiting_.reset();
    part.measured += passed_on_++ * 1ms;
  } else {
    waiting_ = std::move(part);
    if (!earlier) return false;
    part = std::move(*earlier);
    if (part.objects.size() < whole_objects_ &&
        std::chrono::abs(part.measured - whole_at_) < kLongestExcuse) {
      // It may have lost a part, so it shows its objects and denies none.
      part.range_m = 0;
      part.sector_is_partial = true;
      part.ground = {};
      return true;
    }
  }
  std::tie(whole_objects_, whole_at_) = std::pair(part.objects.size(), part.measured);
  return true;
}

}  // namespace harborline::v2x
