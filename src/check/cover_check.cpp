#include "check/cover_check.h"

#include <absl/container/inlined_vector.h>
#include <fmt/format.h>

#include "base/contains.h"

namespace harborline::check {
namespace {

constexpr std::size_t kLeastWitnesses = 2;
// A reported object must be in a scene this soon: the deadline, and then the log's 100 ms between scenes.
constexpr Duration kShownWithin = kDeadline + 100ms;
// An object this near stands for the reported one. It allows for honest errors and for alignment.
constexpr float kShownGateM = 4;
constexpr std::size_t kMaxRecentScenes = 64;
constexpr std::size_t kMaxRecentAnswers = 8;
// Until this long after a report, a scene may list its vehicle for the report before, though this one was
// lost.
constexpr Duration kListedForEarlierReport = 180ms;
// The service may refuse a report that is later than this, or that follows the last one sooner than this.
constexpr Duration kSurelyOnTime = 100ms;
constexpr Duration kSurelySpaced = 80ms;
// Added to a vehicle's reach, for how far it and an object can have moved since it last covered the object.
constexpr float kReachSlackM = 15;

}  // namespace

void CoverCheck::add(const SceneRecord& record, std::shared_ptr<const SceneObjects> objects) {
  check_thin_cover(record);
  if (standpoints_.empty()) return;
  Shown shown{std::move(objects), {}, record.scene.truncated, record.scene.frame};
  for (const Contributor& contributor : record.vehicles) {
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

// Besides reading the scene's own count, it counts the groups with weight that are even near enough.
void CoverCheck::check_thin_cover(const SceneRecord& record) {
  std::vector<Standpoint> weighted;
  for (const Contributor& contributor : record.vehicles) {
    if (!contributor.stamp || contributor.stamp->down_weighted()) continue;
    const auto known = standpoints_.find(contributor.vehicle);
    const Standpoint anywhere{.group = GroupId{raw(contributor.vehicle)},
                              .reach_m = static_cast<float>(kNever)};
    weighted.push_back(known == standpoints_.end() ? anywhere : known->second);
  }
  for (const SceneObject& object : record.scene.objects) {
    if (object.status == Status::kUnverified) continue;
    absl::InlinedVector<GroupId, kLeastWitnesses> groups;
    for (const Standpoint& standpoint : weighted) {
      if (groups.size() == kLeastWitnesses) break;
      if (norm(standpoint.position - object.position) <= standpoint.reach_m + kReachSlackM &&
          !contains(groups, standpoint.group))
        groups.push_back(standpoint.group);
    }
    // The witnesses of an object at the edge of the scene's margin need not be among its vehicles.
    const bool in_reach =
        groups.size() == kLeastWitnesses || city_.segment_at(object.position) != record.scene.segment;
    if (object.witnesses >= kLeastWitnesses && in_reach && !record.scene.degraded) continue;
    summary_.breaches.add(
        Breach::kThinCoverDecided,
        {record.scene.time,
         {},
         fmt::format("object {:x} of {} is {} with {} witnesses, and {} in reach", raw(object.id),
                     city_.segment(record.scene.segment).name, name_of(object.status), object.witnesses,
                     in_reach ? "enough" : "too few")});
  }
}

void CoverCheck::add(Claims claims) {
  const auto [entry, first] = standpoints_.try_emplace(claims.vehicle, Standpoint{claims.group});
  Standpoint& last = entry->second;
  const bool spaced = first || (claims.measured >= last.measured + kSurelySpaced &&
                                claims.arrives >= last.arrives + kSurelySpaced / 2);
  float reach_m = claims.range_m;
  for (const Vec2 place : claims.objects) reach_m = std::max(reach_m, norm(place - claims.position));
  // A vehicle answers for the range that it has shown, even if it later claims less.
  last = {last.group, std::max(last.measured, claims.measured), claims.arrives, claims.position,
          std::max(reach_m, last.reach_m)};
  if (spaced && std::chrono::abs(claims.arrives - claims.measured) <= kSurelyOnTime)
    awaited_.push_back(std::move(claims));
}

void CoverCheck::add(const DeliveryRecord& delivery) {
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

// Empty if the log can't say.
std::optional<bool> CoverCheck::shows(const Claims& claims, const DeliveryRecord* answer, Vec2 place) const {
  const std::optional<SegmentId> segment = city_.segment_at(place);
  if (!segment) return std::nullopt;
  // Live, the report may never have got to that segment. Otherwise the segment owes a scene.
  bool owed = !summary_.options.live;
  bool listed_throughout = true;
  if (const auto recent = recent_.find(*segment); recent != recent_.end()) {
    for (const Shown& shown : recent->second) {
      if (shown.objects->time() < claims.arrives) continue;
      if (shown.objects->nearest(place, claims.measured, kShownGateM) != nullptr) return true;
      if (shown.truncated) return std::nullopt;
      if (answer == nullptr) continue;
      listed_throughout &= std::ranges::binary_search(shown.vehicles, claims.vehicle);
      owed |= answer->segment == *segment
                  ? shown.frame >= answer->frame
                  : shown.objects->time() - claims.arrives >= kListedForEarlierReport && listed_throughout;
    }
  }
  return owed ? std::optional(false) : std::nullopt;
}

void CoverCheck::advance_to(WallTime time) {
  for (; !awaited_.empty() && awaited_.front().arrives + kShownWithin <= time; awaited_.pop_front()) {
    const Claims& claims = awaited_.front();
    // A vehicle that no scene lists had its report refused.
    const auto listed = last_listed_.find(claims.vehicle);
    if (listed == last_listed_.end() || listed->second < claims.arrives) continue;
    const DeliveryRecord* answer = answer_to(claims);
    for (const Vec2 place : claims.objects) {
      const std::optional<bool> shown = shows(claims, answer, place);
      if (!shown) continue;
      summary_.accuracy.reported_shown.add(*shown);
      if (*shown) continue;
      const LatLon where = city_.plane().to_lat_lon(place);
      summary_.breaches.add(Breach::kObjectMissing,
                            {claims.measured, claims.vehicle,
                             fmt::format("at {:.6f}, {:.6f}, {:.0f} m from the vehicle", where.lat, where.lon,
                                         norm(place - claims.position))});
    }
  }
}

}  // namespace harborline::check
