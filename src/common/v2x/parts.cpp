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
// Two objects of one id and date are surely two if they are this far apart.
constexpr float kSurelyTwoM = 15;
// One list is excused for the lack of a part with only regions, once so many in a row have had one. Fewer
// rides out more losses, and lets more lists deny nothing.
constexpr int kBarePartIsUsualAfter = 4;

}  // namespace

void deny_nothing(Report& list) {
  list.range_m = list.fov_deg = 0;
  list.sector_is_partial = true;
  list.ground = {};
}

// A sender that dates its lists by its last fix gives several whole ones a date. An id alone does not show
// that, since another sender may number each part's objects anew.
bool Parts::is_new(const Detection& object, WallTime came) const {
  const bool is_named = object.id && std::chrono::abs(date_ - reused_id_at_) > kHabitLasts;
  const auto later_s =
      is_named ? static_cast<float>(seconds(std::clamp<Duration>(came - first_came_, {}, 1s))) : 0;
  const float width_m =
      std::min(size_or_typical(object.size, object.kind).width, typical_size(object.kind).width);
  const float within_m = kOverlap * width_m + std::min(kNoiseMps * later_s, kMostNoiseM);
  const Vec2 velocity = object.velocity.value_or(Vec2{});
  return std::ranges::none_of(objects_, [&](const Detection& known) {
    if (known.id != object.id) return false;
    const Vec2 step = object.offset - known.offset;
    const auto is_along = [&](Vec2 way) {
      const float share = way == Vec2{} ? 0 : std::clamp(dot(step, way) / norm_squared(way), 0.0F, 1.0F);
      return norm(step - way * share) < within_m;
    };
    // Its offsets may count from the sender's last fix, or from where the sender now is.
    return step == Vec2{} || (known.kind == object.kind &&
                              (is_along(velocity * later_s) || is_along((velocity - velocity_) * later_s)));
  });
}

bool Parts::reuses_an_id(const Report& part) const {
  return std::ranges::any_of(objects_, [&](const Detection& known) {
    return known.id && std::ranges::any_of(part.objects, [&](const Detection& one) {
             return one.id == known.id && norm(one.offset - known.offset) > kSurelyTwoM;
           });
  });
}

bool Parts::is_continued_by(const Report& part, WallTime came) const {
  return part.measured == date_ && objects_.size() < kMostObjects &&
         std::ranges::any_of(part.objects, [&](const Detection& one) { return is_new(one, came); });
}

bool Parts::may_lack_a_part(const Report& list, int parts) const {
  return excuses_ > 0 && parts < split_parts_ && list.objects.size() < whole_objects_ &&
         (excused_since_ < kExcusesInARow || std::chrono::abs(list.measured - whole_at_) < kLongestExcuse);
}

void Parts::conclude(Report& list, int parts) {
  if (may_lack_a_part(list, parts)) {
    --excuses_;
    ++excused_since_;
    deny_nothing(list);
  } else if ((parts == 1 || !has_bare_part_) && lists_with_bare_part_ == kBarePartIsUsualAfter) {
    deny_nothing(list);
  } else {
    std::tie(whole_objects_, whole_at_, excused_since_) = std::tuple(list.objects.size(), list.measured, 0);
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
    lists_with_bare_part_ =
        has_bare_part_ && parts_ > 1 ? std::min(lists_with_bare_part_ + 1, kBarePartIsUsualAfter) : 0;
    parts_ = passed_on_ = 0;
    has_bare_part_ = false;
    first_came_ = came;
    velocity_ = part.heading() ? direction_of(part.heading_deg) * part.speed().value_or(0) : Vec2{};
    objects_.clear();
  }
  if (!waiting_) waiting_since_ = came;
  last_came_ = came;
  if (reuses_an_id(part)) reused_id_at_ = date_;
  std::erase_if(part.objects, [&](const Detection& one) { return !is_new(one, came); });
  objects_.insert(objects_.end(), part.objects.begin(), part.objects.end());
  has_bare_part_ |= has_regions && part.objects.empty();
  if (++parts_ > 1) {
    if (!part.objects.empty()) excuses_ = std::min(excuses_ + kExcusesForAPart, kMostExcuses);
    part.objects = objects_;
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
