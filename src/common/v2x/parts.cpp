#include "v2x/parts.h"

#include <algorithm>
#include <tuple>
#include <utility>

namespace harborline::v2x {
namespace {

// A list that has so many is marked as cut short, whatever else it had.
constexpr std::size_t kMostObjects = 2 * kMaxDetections;
// Longer judges a first part alone more seldom, and makes more lists wait.
constexpr Duration kHabitLasts = 5s;
// More of any of these rides out more losses, and lets a hider be judged more seldom.
constexpr int kExcusesForAPart = 2;
constexpr int kMostExcuses = 8;
// After a whole list, so many may be excused in a row, or all for this long.
constexpr int kExcusesInARow = 2;
constexpr Duration kLongestExcuse = 450ms;
// No two objects of a kind are nearer than this share of their width. One with the same id may be further
// off, the later it comes. More of any of these shows a relisted object twice more seldom, and drops more
// neighbours from a sender that reuses ids.
constexpr float kOverlap = 0.6F;
constexpr float kNoiseMps = 20;
constexpr float kMostNoiseM = 2;

void deny_nothing(Report& list) {
  list.range_m = list.fov_deg = 0;
  list.sector_is_partial = true;
  list.ground = {};
}

}  // namespace

// A sender that dates its lists by its last fix gives several whole ones a date. An id alone does not show
// that, since another sender may number each part's objects anew.
bool Parts::is_new(const Detection& object, WallTime came) const {
  const auto later_s = static_cast<float>(seconds(std::clamp<Duration>(came - first_came_, {}, 1s)));
  const float noise_m = object.id ? std::min(kNoiseMps * later_s, kMostNoiseM) : 0;
  const float moved_m = object.id ? (speed_mps_ + norm(object.velocity.value_or(Vec2{}))) * later_s : 0;
  const float own_room_m =
      kOverlap * std::min(size_or_typical(object.size, object.kind).width, typical_size(object.kind).width);
  return std::ranges::none_of(objects_, [&](const Detection& known) {
    return known.id == object.id && (known.offset == object.offset ||
                                     (known.kind == object.kind &&
                                      norm(known.offset - object.offset) < own_room_m + noise_m + moved_m));
  });
}

bool Parts::is_continued_by(const Report& part, WallTime came) const {
  return part.measured == date_ && objects_.size() < kMostObjects &&
         std::ranges::any_of(part.objects, [&](const Detection& one) { return is_new(one, came); });
}

bool Parts::may_lack_a_part(const Report& list, int parts) const {
  const bool has_less = list.objects.size() < whole_objects_ || (whole_had_regions_ && !has_regions_);
  return excuses_ > 0 && parts < split_parts_ && has_less &&
         (excused_since_ < kExcusesInARow || std::chrono::abs(list.measured - whole_at_) < kLongestExcuse);
}

void Parts::conclude(Report& list, int parts) {
  if (may_lack_a_part(list, parts)) {
    --excuses_;
    ++excused_since_;
    deny_nothing(list);
  } else {
    std::tie(whole_objects_, whole_at_, excused_since_) = std::tuple(list.objects.size(), list.measured, 0);
    whole_had_regions_ = has_regions_;
  }
}

std::optional<Report> Parts::stop_waiting() {
  std::optional<Report> list = std::exchange(waiting_, std::nullopt);
  if (list) {
    conclude(*list, parts_);
    list->measured += passed_on_++ * 1ms;
  }
  return list;
}

std::optional<Report> Parts::end_wait(WallTime part_came) {
  const bool is_over = part_came == last_came_ || part_came + kLongestWait - waiting_since_ >= kLongestHold;
  return is_over ? stop_waiting() : std::nullopt;
}

bool Parts::join(Report& part, WallTime came, bool has_regions) {
  // A straggler can't be completed, and one stray date must not make stragglers of all that follow.
  if (part.measured < date_ && date_ - part.measured < 1s) {
    if (split_parts_ > 1) deny_nothing(part);
    return true;
  }
  std::optional<Report> earlier;
  if (std::exchange(date_, part.measured) != part.measured) {
    earlier = stop_waiting();
    parts_ = passed_on_ = 0;
    has_regions_ = false;
    first_came_ = came;
    speed_mps_ = std::abs(part.speed().value_or(0));
    objects_.clear();
  }
  if (!waiting_) waiting_since_ = came;
  last_came_ = came;
  has_regions_ |= has_regions;
  std::erase_if(part.objects, [&](const Detection& one) { return !is_new(one, came); });
  objects_.insert(objects_.end(), part.objects.begin(), part.objects.end());
  if (++parts_ > 1) {
    part.objects = objects_;
    excuses_ = std::min(excuses_ + kExcusesForAPart, kMostExcuses);
  }
  if (parts_ >= split_parts_ || std::chrono::abs(date_ - split_at_) > kHabitLasts)
    std::tie(split_parts_, split_at_) = std::pair(parts_, date_);
  const bool waits = earlier || parts_ < split_parts_;
  waiting_ = std::move(part);
  std::optional<Report> list = waits ? std::move(earlier) : stop_waiting();
  if (list) part = std::move(*list);
  return list.has_value();
}

}  // namespace harborline::v2x
