#include "check/cover_check.h"

#include <fmt/format.h>

#include "model/family.h"

namespace harborline::check {
namespace {

constexpr int kLeastWitnesses = 2;
// The log has a scene this often for a segment with a reporting vehicle on it.
constexpr Duration kSceneEvery = 100ms;
// Promise 3: a scene that is cut this long after a report has its objects, or is marked truncated.
constexpr Duration kAppearsWithin = 100ms;
// A live report may take until the deadline to arrive, and the log has only some of the scenes.
constexpr Duration kShownWithin = kDeadline + kAppearsWithin + kSceneEvery;
// A sighting that nobody repeats stays for 300 ms, by a clock that may differ a little from the log's.
constexpr Duration kShownFor = 280ms;
// A vehicle's last few reports have no delivery if its library refused them.
constexpr Duration kMayLackDeliveries = 1s;
constexpr std::size_t kMaxRecentScenes = 64;
constexpr std::size_t kMaxRecentAnswers = 8;
// Until this long after a report, a scene may list its vehicle for the report before, though this one was
// lost.
constexpr Duration kListedForEarlierReport = 180ms;
// The service refuses a report that is over 500 ms old, and may refuse one within 20 ms of the last. A replay
// takes a step of 10 ms to bring one to another region.
constexpr Duration kSurelyOnTime = 490ms;
constexpr Duration kSurelySpaced = 30ms;
// Added to a vehicle's reach, for how far it and an object can have moved since it last covered the object.
constexpr float kReachSlackM = 15;
constexpr float kPartingMps = 35;  // More slack, for a sender that lists an object seldom.
constexpr float kBoxMarginM = 1.5F;
constexpr float kLongestHalfM = 30;  // A tram's.

// A long vehicle's box shows what was listed as a part of it, but not a person beside it.
bool has_object_for(const SceneObjects& shown, Vec2 place, ObjectClass kind, WallTime time) {
  const bool may_be_part = kind == ObjectClass::kUnknown || !is_small(family_of(kind));
  const auto is_there = [&](const SceneObject& object) {
    return stands_for(object, shown.position_of(object, time), place, kShownGateM);
  };
  return shown.nearest(place, time, kShownGateM) != nullptr ||
         (may_be_part && shown.nearest(place, time, kLongestHalfM, is_there) != nullptr);
}

}  // namespace

bool stands_for(const SceneObject& object, Vec2 centre, Vec2 place, float gate_m) {
  const Vec2 offset = place - centre;
  if (norm_squared(offset) <= gate_m * gate_m) return true;
  const Vec2 half{object.size.length / 2 + kBoxMarginM, object.size.width / 2 + kBoxMarginM};
  if (norm_squared(offset) > norm_squared(half)) return false;
  const Vec2 facing = direction_of(object.heading_deg);
  return std::abs(dot(offset, facing)) <= half.x && std::abs(cross(offset, facing)) <= half.y;
}

void CoverCheck::add(const SceneRecord& record, std::shared_ptr<const SceneObjects> objects) {
  if (part_.has(record.scene.segment)) check_thin_cover(record);
  if (standpoints_.empty()) return;
  Shown shown{std::move(objects), {}, record.scene.truncated, record.stale, record.scene.frame};
  for (const Contributor& contributor : record.vehicles) {
    if (!part_.has(contributor.vehicle)) continue;
    shown.vehicles.push_back(contributor.vehicle);
    last_listed_[contributor.vehicle] = record.scene.time;
  }
  std::ranges::sort(shown.vehicles);
  auto& recent = recent_[record.scene.segment];
  recent.push_back(std::move(shown));
  while (recent.size() > kMaxRecentScenes ||
         recent.front().objects->time() < record.scene.time - 2 * kShownWithin)
    recent.pop_front();
}

bool CoverCheck::Standpoint::reaches(Vec2 place) const {
  const auto near = [&](Vec2 from) { return norm(from - place) <= reach_m + slack_m; };
  return near(position) || (leapt_from && near(*leapt_from));
}

// The groups with weight that are even near enough, less one if the reporter must be among them. It stops
// counting at what the object claims.
int CoverCheck::possible_witnesses(const SceneObject& object, std::span<const Listed> by_group) {
  std::optional<GroupId> counted;
  int groups = 0;
  bool weightless_reporter = false;
  for (const Listed& listed : by_group) {
    if (groups > object.witnesses) break;
    if (listed.standpoint != nullptr && !listed.standpoint->reaches(object.position)) continue;
    weightless_reporter |= !listed.weighted;
    if (listed.weighted && std::exchange(counted, listed.group) != listed.group) ++groups;
  }
  return std::max(groups - (weightless_reporter ? 0 : 1), 0);
}

void CoverCheck::check_thin_cover(const SceneRecord& record) {
  std::vector<Listed> by_group;
  for (const Contributor& contributor : record.vehicles) {
    const auto known = standpoints_.find(contributor.vehicle);
    const Standpoint* standpoint = known == standpoints_.end() ? nullptr : &known->second;
    by_group.push_back({standpoint != nullptr ? standpoint->group : GroupId{raw(contributor.vehicle)},
                        contributor.stamp && !contributor.stamp->down_weighted(), standpoint});
  }
  std::ranges::sort(by_group, {}, &Listed::group);
  for (const SceneObject& object : record.scene.objects) {
    if (object.status == Status::kUnverified) continue;
    const int possible = record.scene.degraded ? 0 : possible_witnesses(object, by_group);
    if (object.witnesses >= kLeastWitnesses && object.witnesses <= possible) continue;
    summary_.breaches.add(Breach::kThinCoverDecided,
                          {record.scene.time,
                           {},
                           fmt::format("object {:x} of {} is {} with {} witnesses, of {} possible",
                                       raw(object.id), city_.segment(record.scene.segment).name,
                                       name_of(object.status), object.witnesses, possible)});
  }
}

void CoverCheck::add(const std::shared_ptr<const Claims>& shared) {
  const Claims& claims = *shared;
  const auto [entry, first] = standpoints_.try_emplace(claims.vehicle, Standpoint{claims.group});
  Standpoint& last = entry->second;
  const bool spaced =
      first || (claims.measured > last.measured && claims.arrives >= last.arrives + kSurelySpaced);
  // A vehicle answers for the range that it has shown, even if it later claims less.
  last.reach_m = std::max({claims.range_m, claims.farthest_m, last.reach_m});
  last.slack_m = kReachSlackM + kPartingMps * static_cast<float>(seconds(claims.unrepeated));
  if (!first && norm(claims.position - last.position) > kReachSlackM) {
    last.leapt_from = last.position;
    last.leapt_at = claims.arrives;
  }
  if (claims.arrives - last.leapt_at > kBearsOutFor) last.leapt_from.reset();
  last.measured = std::max(last.measured, claims.measured);
  last.arrives = claims.arrives;
  last.position = claims.position;
  if (!part_.has(claims.vehicle)) return;
  ++summary_.accuracy.reports_examined.total;
  if (spaced && claims.arrives - claims.measured <= kSurelyOnTime) awaited_.push_back(shared);
}

void CoverCheck::add(const DeliveryRecord& delivery) {
  if (!part_.has(delivery.vehicle)) return;
  WallTime& last = last_delivered_[delivery.vehicle];
  last = std::max(last, delivery.time);
  if (standpoints_.empty() || delivery.latency.value_or(Duration::max()) > kDeadline) return;
  auto& answers = answers_[delivery.vehicle];
  if (answers.size() == kMaxRecentAnswers) answers.pop_front();
  answers.push_back(delivery);
}

const DeliveryRecord* CoverCheck::answer_to(const Claims& claims) const {
  const auto answers = answers_.find(claims.vehicle);
  if (answers == answers_.end()) return nullptr;
  const auto found = std::ranges::find_if(answers->second, [&](const DeliveryRecord& delivery) {
    return std::chrono::abs(delivery.time - claims.measured) < 1ms;
  });
  return found == answers->second.end() ? nullptr : &*found;
}

// A scene was cut for the answer, so a live log with none about then has a hole. A sighting that was not
// repeated may have been shown, and have lapsed, within that.
bool CoverCheck::lapses_in_a_hole(const Claims& claims, const DeliveryRecord& answer, Vec2 place) const {
  // The usual wait for a scene is no hole, however old the report was when it came.
  const WallTime until = std::max(claims.measured + kShownFor, claims.arrives + kAppearsWithin + kSceneEvery);
  const auto has_hole = [&](SegmentId segment) {
    const auto recent = recent_.find(segment);
    return recent == recent_.end() || std::ranges::none_of(recent->second, [&](const Shown& shown) {
             return shown.objects->time() >= claims.arrives && shown.objects->time() <= until;
           });
  };
  return summary_.options.live && has_hole(answer.segment) &&
         has_hole(segments_.at(place).value_or(answer.segment));
}

// Empty if the log can't say.
std::optional<bool> CoverCheck::shows(const Claims& claims, const DeliveryRecord* answer, Vec2 place,
                                      ObjectClass kind) const {
  const std::optional<SegmentId> segment = segments_.at(place);
  if (!segment) return std::nullopt;
  // Live, the report may never have got to that segment. Otherwise the segment owes a scene.
  bool owed = !summary_.options.live;
  bool listed_throughout = true;
  const WallTime seen = std::min(claims.measured, claims.arrives);  // As the service dates an early report.
  const WallTime due =
      claims.arrives + (answer != nullptr ? answer->latency.value_or(0s) : 0s) + kAppearsWithin;
  if (const auto recent = recent_.find(*segment); recent != recent_.end()) {
    for (const Shown& shown : recent->second) {
      if (shown.objects->time() < claims.arrives) continue;
      if (has_object_for(*shown.objects, place, kind, seen)) return true;
      if (shown.truncated) return std::nullopt;
      if (answer != nullptr) {
        listed_throughout &= std::ranges::binary_search(shown.vehicles, claims.vehicle);
        owed |= answer->segment == *segment
                    ? shown.frame >= answer->frame
                    : !shown.stale && shown.objects->time() - claims.arrives >= kListedForEarlierReport &&
                          listed_throughout;
      }
      if (owed && !shown.stale && shown.objects->time() >= due) return false;
    }
  }
  return owed ? std::optional(false) : std::nullopt;
}

void CoverCheck::check_shown(const Claims& claims, const DeliveryRecord* answer, Vec2 place,
                             ObjectClass kind) {
  const std::optional<bool> shown = shows(claims, answer, place, kind);
  if (!shown) return;
  if (!*shown && answer != nullptr && lapses_in_a_hole(claims, *answer, place)) {
    ++summary_.accuracy.sightings_in_holes;
    return;
  }
  summary_.accuracy.reported_shown.add(*shown);
  if (*shown) return;
  const LatLon where = city_.plane().to_lat_lon(place);
  summary_.breaches.add(Breach::kObjectMissing,
                        {claims.measured, claims.vehicle,
                         fmt::format("at {:.6f}, {:.6f}, {:.0f} m from the vehicle", where.lat, where.lon,
                                     norm(place - claims.position))});
}

void CoverCheck::check_scene_followed(const Claims& claims) {
  const std::optional<SegmentId> segment = segments_.at(claims.position);
  const auto in_time = [&](const Shown& shown) {
    return shown.objects->time() >= claims.arrives && shown.objects->time() <= claims.arrives + kSceneEvery;
  };
  if (!segment || std::ranges::any_of(recent_[*segment], in_time)) return;
  summary_.breaches.add(Breach::kObjectMissing,
                        {claims.measured, claims.vehicle,
                         fmt::format("{} has no scene for 100 ms", city_.segment(*segment).name)});
}

void CoverCheck::advance_to(WallTime time) {
  for (; !awaited_.empty() && awaited_.front()->arrives + kShownWithin <= time; awaited_.pop_front()) {
    const Claims& claims = *awaited_.front();
    const auto listed = last_listed_.find(claims.vehicle);
    if (listed == last_listed_.end() || listed->second < claims.arrives) {
      if (!segments_.at(claims.position)) continue;
      Unlisted& own = unlisted_.try_emplace(claims.vehicle, Unlisted{claims.measured}).first->second;
      own.last = claims.measured;
      ++own.reports;
      continue;
    }
    ++summary_.accuracy.reports_examined.hits;
    if (!summary_.options.live) check_scene_followed(claims);
    const DeliveryRecord* answer = answer_to(claims);
    if (claims.is_object) check_shown(claims, answer, claims.position, ObjectClass::kUnknown);
    for (std::size_t index = 0; index < claims.objects.size(); ++index)
      check_shown(claims, answer, claims.objects[index], claims.classes[index]);
  }
}

// A replay refuses no timely report from the map. A live one may be lost, but has a delivery.
const Summary& CoverCheck::finish() {
  for (const auto& [vehicle, own] : unlisted_) {
    const auto delivered = last_delivered_.find(vehicle);
    if (delivered != last_delivered_.end() ? own.last <= delivered->second + kMayLackDeliveries
                                           : summary_.options.live && last_listed_.contains(vehicle))
      continue;
    summary_.breaches.add(
        Breach::kObjectMissing,
        {own.first, vehicle, fmt::format("the log has no scenes for {} of its timely reports", own.reports)});
  }
  return summary_;
}

}  // namespace harborline::check
