#include "diagnosis/motion.h"

#include <fmt/format.h>

#include <algorithm>

#include "city/plane.h"

namespace harborline::diagnosis {
namespace {

// Longer averages out more noise, and blurs more of a turn.
constexpr Duration kStretch = 480ms;
// Slower than this, a direction of travel is mostly noise.
constexpr float kMovingMps = 4;
constexpr float kAtRestMps = 0.3F;
// How far an object with no id may move between close reports, and still be taken for the same.
constexpr float kSameObjectM = 3;
constexpr Duration kClose = 350ms;
// An id is only a hint. It is no track if more than this share stray further than hard braking explains.
constexpr float kMostLeaping = 0.03F;
constexpr float kHardestMps2 = 8;
constexpr int kRatioSteps = 4;
constexpr float kLargestRatio = 8.5F;
constexpr float kSmallestRatio = 0.04F;
constexpr float kLeastRatios = 4;
constexpr float kLeastObjectRatios = 12;
// No vehicle's turn changes by this from one report to the next.
constexpr float kJumpDeg = 12;
constexpr float kLeastTurns = 10;
constexpr float kMostJumps = 0.3F;
constexpr float kMostStray = 0.1F;

// Null unless exactly one object has it.
const Detection* with_id(const Detection& object, const Report& report) {
  if (std::ranges::count(report.objects, object.id, &Detection::id) != 1) return nullptr;
  return &*std::ranges::find(report.objects, object.id, &Detection::id);
}

float median_of(std::vector<float>& values) {
  const auto middle = values.begin() + static_cast<std::ptrdiff_t>(values.size() / 2);
  std::nth_element(values.begin(), middle, values.end());
  return *middle;
}

// A stated speed over the one that positions show.
Verdict judge_speed(float ratio, const char* subject) {
  const auto is_near = [&](float known) { return std::abs(ratio / known - 1) < 0.1F; };
  if (ratio > 0.7F && ratio < 1.4F) return Verdict::sound();
  return Verdict::faulty(fmt::format("{} {:.1f} times what the positions show{}. Send metres a second",
                                     subject, ratio,
                                     is_near(3.6F)    ? ", as in km/h"
                                     : is_near(2.24F) ? ", as in mph"
                                                      : ""));
}

}  // namespace

bool MotionCheck::add(Sender& sender) {
  const Fix& fix = sender.latest();
  const bool is_first = sender.recent.size() == 1;
  ++headings_;
  stray_headings_ += !fix.report.heading() && fix.report.heading_deg != kUnknownHeadingDeg ? 1 : 0;
  if (is_first) {
    sender.course_deg = fix.report.heading();
    sender.velocity = direction_of(sender.course_deg.value_or(0)) *
                      (sender.course_deg ? fix.report.speed().value_or(0) : 0);
  } else {
    test_ids(sender);
    follow_objects(sender.recent[sender.recent.size() - 2].report, fix.report);
    follow_heading(sender);
  }
  sender.recent.back().drifts = drifts_of(sender);
  const bool closes = !is_first && fix.report.measured - stretch_.start >= kStretch;
  if (closes) close_stretch(sender);
  if (is_first || closes) stretch_ = {fix.report.measured, fix.position};
  return closes;
}

void MotionCheck::test_ids(const Sender& sender) {
  if (sender.recent.size() < 3) return;
  const auto three = std::span(sender.recent).last(3);
  const auto first_s = static_cast<float>(seconds(three[1].report.measured - three[0].report.measured));
  const auto second_s = static_cast<float>(seconds(three[2].report.measured - three[1].report.measured));
  for (const Detection& object : three[2].report.objects) {
    if (!object.id) continue;
    const bool is_shared = with_id(object, three[2].report) == nullptr;
    lasting_ids_ += is_shared ? 1 : 0;
    leaping_ids_ += is_shared ? 1 : 0;
    const Detection* first = is_shared ? nullptr : with_id(object, three[0].report);
    const Detection* second = first != nullptr ? with_id(object, three[1].report) : nullptr;
    if (second == nullptr) continue;
    const Vec2 expected = second->offset + (second->offset - first->offset) * (second_s / first_s);
    ++lasting_ids_;
    leaping_ids_ +=
        norm(object.offset - expected) > kSameObjectM + kHardestMps2 * second_s * second_s ? 1 : 0;
  }
}

bool MotionCheck::goes_by_id(const Detection& object) const {
  return object.id && leaping_ids_ <= kMostLeaping * lasting_ids_;
}

const Detection* MotionCheck::same_object(const Detection& object, const Report& earlier) const {
  if (goes_by_id(object)) return with_id(object, earlier);
  const auto distance = [&](const Detection& other) {
    return other.kind != object.kind ? kSameObjectM : norm(other.offset - object.offset);
  };
  const auto nearest = std::ranges::min_element(earlier.objects, {}, distance);
  return nearest != earlier.objects.end() && distance(*nearest) < kSameObjectM ? &*nearest : nullptr;
}

// An object with no id is looked for where it would be if it kept pace with the sender, and then if it stood.
std::vector<std::optional<Vec2>> MotionCheck::drifts_of(const Sender& sender) const {
  const Fix& now = sender.latest();
  std::vector<std::optional<Vec2>> drifts(now.report.objects.size());
  if (sender.recent.size() < 2) return drifts;
  const Fix& before = sender.recent[sender.recent.size() - 2];
  const auto span_s = static_cast<float>(seconds(now.report.measured - before.report.measured));
  const Vec2 driven = turned_clockwise(now.position - before.position, -now.north_deg);
  for (std::size_t index = 0; index < drifts.size(); ++index) {
    Detection object = now.report.objects[index];
    if (object.velocity) continue;
    const Detection* in_step = same_object(object, before.report);
    object.offset += driven;
    if (const Detection* earlier = in_step != nullptr ? in_step : same_object(object, before.report))
      drifts[index] = (object.offset - earlier->offset) * (1 / span_s);
  }
  return drifts;
}

// An object's velocity over the ground, less the change in its offset, is the vehicle's own velocity in
// whatever axes it uses for objects.
void MotionCheck::follow_objects(const Report& before, const Report& next) {
  const Duration span = next.measured - before.measured;
  const auto span_s = static_cast<float>(seconds(span));
  std::vector<float> east;
  std::vector<float> north;
  for (const Detection& object : next.objects) {
    const Detection* earlier =
        object.velocity && (goes_by_id(object) || span <= kClose) ? same_object(object, before) : nullptr;
    if (earlier == nullptr) continue;
    const Vec2 moved = object.velocity.value_or(Vec2{}) * span_s - (object.offset - earlier->offset);
    east.push_back(moved.x);
    north.push_back(moved.y);
  }
  if (east.empty()) return;
  stretch_.seen_motion += {median_of(east), median_of(north)};
  stretch_.seen_s += span_s;
}

void MotionCheck::follow_heading(const Sender& sender) {
  const auto report = [&](std::size_t back) -> const Report& {
    return sender.recent[sender.recent.size() - 1 - back].report;
  };
  const bool lacks_heading = !report(0).heading() && report(0).fov_deg < 360;
  without_heading_ += ((lacks_heading ? 1.0F : 0.0F) - without_heading_) / 20;
  if (!report(0).heading() || !report(1).heading()) return;
  const bool is_at_rest = std::abs(report(0).speed_mps) + std::abs(report(1).speed_mps) < 2 * kAtRestMps;
  float jump_deg = signed_deg(report(0).heading_deg - report(1).heading_deg);
  if (!is_at_rest) {
    if (sender.recent.size() < 3 || !report(2).heading() ||
        report(0).measured - report(2).measured > 2 * kClose)
      return;
    jump_deg -= signed_deg(report(1).heading_deg - report(2).heading_deg);
  }
  ++turns_[is_at_rest ? 1 : 0];
  jumps_[is_at_rest ? 1 : 0] += std::abs(jump_deg) > kJumpDeg ? 1 : 0;
}

// Follows each object back through the recent reports, to see how fast it really moves.
void MotionCheck::time_objects(const Sender& sender) {
  const Fix& now = sender.latest();
  for (const Detection& object : now.report.objects) {
    if (!object.velocity) continue;
    const Detection* first = &object;
    const Fix* then = &now;
    for (std::size_t index = sender.recent.size() - 1; index-- > 0;) {
      const Fix& fix = sender.recent[index];
      if (!goes_by_id(object) && then->report.measured - fix.report.measured > kClose) break;
      if (const Detection* earlier = same_object(*first, fix.report)) {
        first = earlier;
        then = &fix;
      }
    }
    const Duration span = now.report.measured - then->report.measured;
    if (span < kStretch) continue;
    const Vec2 moved =
        turned_clockwise(now.position - then->position, -now.north_deg) + object.offset - first->offset;
    const float speed_mps = norm(moved) / static_cast<float>(seconds(span));
    const float stated_mps = norm(*object.velocity + first->velocity.value_or(*object.velocity)) / 2;
    if (speed_mps > kMovingMps)
      object_speeds_.add(std::log(std::clamp(stated_mps / speed_mps, kSmallestRatio, kLargestRatio)));
  }
}

void MotionCheck::close_stretch(Sender& sender) {
  time_objects(sender);
  const Fix& fix = sender.latest();
  const Report& report = fix.report;
  for (const Detection& object : report.objects) {
    if (object.heading_deg && object.velocity && norm(*object.velocity) > kMovingMps)
      object_headings_.add(*object.heading_deg, heading_of(*object.velocity));
  }
  sender.velocity = turned_clockwise(fix.position - stretch_.position, -fix.north_deg) *
                    static_cast<float>(1 / seconds(report.measured - stretch_.start));
  const float speed_mps = norm(sender.velocity);
  sender.course_deg = report.heading();
  if (speed_mps < kMovingMps) return;
  const float course_deg = heading_of(sender.velocity);
  sender.course_deg = course_deg;
  if (report.heading()) heading_.add(report.heading_deg, course_deg);
  if (report.speed()) speed_ratios_.add(std::min(std::abs(report.speed_mps) / speed_mps, kLargestRatio));
  if (stretch_.seen_s == 0) return;
  const float seen_ratio = norm(stretch_.seen_motion) / stretch_.seen_s / speed_mps;
  seen_speed_ratios_.add(std::min(seen_ratio, kLargestRatio));
  if (seen_ratio > 0.5F) axes_.add(std::array{heading_of(stretch_.seen_motion)}, course_deg, course_deg);
}

Verdict MotionCheck::heading() const {
  if (stray_headings_ >= std::max(kLeastTurns, kMostStray * headings_))
    return Verdict::faulty(
        "it is often over 360, as in tenths of a degree. Send degrees, or 3601 when it is unknown");
  if (without_heading_ > 0.5F)
    return Verdict::faulty("it is unknown, so its fov under 360 degrees points nowhere");
  for (const std::size_t at_rest : {0, 1}) {
    if (turns_[at_rest] < kLeastTurns || jumps_[at_rest] < kMostJumps * turns_[at_rest]) continue;
    return Verdict::faulty(fmt::format(
        "it is unreliable: it jumps by over {} degrees in {:.0f}% of reports{}. Send 3601 when it is unknown",
        kJumpDeg, 100 * jumps_[at_rest] / turns_[at_rest], at_rest == 1 ? " at a standstill" : ""));
  }
  return heading_.verdict();
}

Verdict MotionCheck::speed() const {
  const std::optional<float> ratio = speed_ratios_.agreed(kRatioSteps, kLeastRatios);
  return ratio ? judge_speed(*ratio, "it is") : Verdict::unknown();
}

Verdict MotionCheck::object_speeds() const {
  const std::optional<float> log_ratio = object_speeds_.agreed(kRatioSteps, kLeastObjectRatios);
  return log_ratio ? judge_speed(std::exp(*log_ratio), "they are") : Verdict::unknown();
}

Verdict MotionCheck::object_velocities() const {
  const std::optional<float> ratio = seen_speed_ratios_.agreed(kRatioSteps, kLeastRatios);
  if (!ratio) return Verdict::unknown();
  return *ratio < 0.3F ? Verdict::faulty("they are relative to the vehicle. Send them over the ground")
                       : Verdict::sound();
}

}  // namespace harborline::diagnosis
