#include "v2x/parts.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "v2x/places.h"

namespace harborline::v2x {
namespace {

// A list that has so many is marked as cut short, whatever else it had.
constexpr std::size_t kMostObjects = 2 * kMaxDetections;
// Longer judges a first part alone more seldom, and makes more lists wait.
constexpr Duration kHabitLasts = 5s;
// No two objects of a kind are nearer than this share of their width. One with the same id may be further
// off, the later it comes. More of any of these shows a relisted object twice more seldom, and drops more
// neighbours from a sender that reuses ids.
constexpr float kOverlap = 0.6F;
constexpr float kNoiseMps = 20;
constexpr float kMostNoiseM = 2;
// Two objects of one id and date are surely two if they are this far apart.
constexpr float kSurelyTwoM = 15;
// Less takes a wandering fix for a second pole, and more has a sender answer for ground that it can't see.
constexpr float kSamePlaceM = 2;

}  // namespace

void deny_nothing(Report& list) {
  list.range_m = list.fov_deg = 0;
  list.sector_is_partial = true;
  list.ground = {};
}

bool are_apart(LatLon one, LatLon other) { return norm(step_between(one, other)) > kSamePlaceM; }

bool Parts::is_scattered_with(const Report& part) const {
  return part.measured == date_ && (is_scattered_ || are_apart(position_, part.position));
}

std::vector<Detection> Parts::objects_from(LatLon position) const {
  std::vector<Detection> objects = objects_;
  if (objects.empty()) return objects;
  const Vec2 step = step_between(position, position_);
  for (Detection& object : objects) object.offset += step;
  return objects;
}

// A sender that dates its lists by its last fix gives several whole ones a date. An id alone does not show
// that, since another sender may number each part's objects anew.
bool Parts::is_given_again(const Detection& known, const Detection& object, WallTime came,
                           float noise_m) const {
  if (known.id != object.id) return false;
  const bool is_named = object.id && std::chrono::abs(date_ - reused_id_at_) > kHabitLasts;
  const auto later_s =
      is_named ? static_cast<float>(seconds(std::clamp<Duration>(came - first_came_, {}, 1s))) : 0;
  const float width_m =
      std::min(size_or_typical(object.size, object.kind).width, typical_size(object.kind).width);
  const float within_m = kOverlap * width_m + std::clamp(kNoiseMps * later_s, noise_m, kMostNoiseM);
  const Vec2 velocity = object.velocity.value_or(Vec2{});
  const Vec2 step = object.offset - known.offset;
  const auto is_along = [&](Vec2 way) {
    const float share = way == Vec2{} ? 0 : std::clamp(dot(step, way) / norm_squared(way), 0.0F, 1.0F);
    return norm(step - way * share) < within_m;
  };
  // Its offsets may count from the sender's last fix, or from where the sender now is.
  return step == Vec2{} || (known.kind == object.kind &&
                            (is_along(velocity * later_s) || is_along((velocity - velocity_) * later_s)));
}

// One object can't show whether it is a neighbour or is listed again, but a message can. Parts have no object
// in common, so a sender that gives most of them anew sends whole lists, whose objects pair off.
std::vector<Detection> Parts::new_in(const Report& part, WallTime came) {
  std::vector<Detection> unpaired = objects_from(part.position);
  std::size_t measured_anew = 0;
  const auto pairs_off = [&](const Detection& one, float noise_m) {
    const auto known = std::ranges::find_if(
        unpaired, [&](const Detection& other) { return is_given_again(other, one, came, noise_m); });
    if (known == unpaired.end()) return false;
    measured_anew += known->offset != one.offset ? 1 : 0;
    unpaired.erase(known);
    return true;
  };
  std::vector<Detection> fresh = part.objects;
  std::erase_if(fresh, [&](const Detection& one) { return pairs_off(one, 0); });
  if (2 * measured_anew > objects_.size()) relisted_at_ = date_;
  if (std::chrono::abs(date_ - relisted_at_) > kHabitLasts) return fresh;
  std::vector<Detection> rest = fresh;
  std::erase_if(rest, [&](const Detection& one) { return pairs_off(one, kMostNoiseM); });
  return 2 * unpaired.size() < objects_.size() ? rest : fresh;
}

bool Parts::reuses_an_id(const Report& part) const {
  return std::ranges::any_of(objects_, [&](const Detection& known) {
    return known.id && std::ranges::any_of(part.objects, [&](const Detection& one) {
             return one.id == known.id && norm(one.offset - known.offset) > kSurelyTwoM;
           });
  });
}

bool Parts::is_continued_by(const Report& part, WallTime came) {
  return part.measured == date_ && objects_.size() < kMostObjects && !new_in(part, came).empty();
}

std::optional<Report> Parts::stop_waiting() {
  std::optional<Report> list = std::exchange(waiting_, std::nullopt);
  if (list) {
    list->follows_loss = (parts_ < whole_parts_ && list->objects.size() < whole_objects_) ||
                         (gives_regions_apart_ && !has_regions_);
    if (!list->follows_loss) std::tie(whole_parts_, whole_objects_) = std::pair(parts_, list->objects.size());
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
  is_scattered_ = is_scattered_with(part);
  std::optional<Report> earlier;
  if (std::exchange(date_, part.measured) != part.measured) {
    earlier = stop_waiting();
    parts_ = passed_on_ = 0;
    had_bare_part_ = std::exchange(has_bare_part_, false);
    has_regions_ = false;
    first_came_ = came;
    velocity_ = part.heading() ? direction_of(part.heading_deg) * part.speed().value_or(0) : Vec2{};
    objects_.clear();
  }
  if (!waiting_) waiting_since_ = came;
  last_came_ = came;
  objects_ = objects_from(part.position);
  position_ = part.position;
  if (reuses_an_id(part)) reused_id_at_ = date_;
  part.objects = new_in(part, came);
  objects_.insert(objects_.end(), part.objects.begin(), part.objects.end());
  has_regions_ |= has_regions;
  has_bare_part_ |= has_regions && part.objects.empty();
  if (++parts_ > 1) {
    gives_regions_apart_ |= has_bare_part_ && had_bare_part_;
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
