#include "diagnosis/coverage.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

namespace harborline::diagnosis {
namespace {

// Any working sensor finds most things in plain view this near.
constexpr float kNearM = 40;
constexpr float kRangeStepM = 5;
constexpr float kSectorDeg = 10;
constexpr float kLeastLooks = 24;
// A sensor that finds less than the first share is not blind in one place only, and one that finds less than
// the second finds nothing but by chance.
constexpr float kWorking = 0.6F;
constexpr float kBlind = 0.05F;
constexpr float kMovingMps = 4;
// A longer vehicle's end may be seen round a corner that blocks its own sensor.
constexpr float kLongestCarM = 6;
// For errors of position, at the edges of shadows and of the field of view.
constexpr float kShadowMarginM = 0.5F;
constexpr float kViewMarginDeg = 8;

float bearing_of(Vec2 offset, float heading_deg) { return signed_deg(heading_of(offset) - heading_deg); }

std::size_t sector_of(float bearing_deg) {
  return static_cast<std::size_t>((bearing_deg + 360) / kSectorDeg) % 36;
}

float gate_of(const Detection& object) {
  return kSamePlaceM + size_or_typical(object.size, object.kind).length / 3;
}

const Detection* match_for(const Detection& object, std::span<const Detection> listed) {
  const float gate_m = gate_of(object);
  const auto found = std::ranges::find_if(
      listed, [&](const Detection& own) { return is_within(gate_m, own.offset, object.offset); });
  return found == listed.end() ? nullptr : &*found;
}

bool may_hide(const Detection& nearer, Vec2 place) {
  const Vec2 ray = place * (1 / norm(place));
  const float along_m = dot(nearer.offset, ray);
  const Size size = size_or_typical(nearer.size, nearer.kind);
  const float aside_m = std::abs(cross(nearer.offset, ray)) - kShadowMarginM;
  if (along_m <= 0 || along_m >= norm(place) - kSamePlaceM || aside_m > size.length + size.width)
    return false;
  const Vec2 axis = direction_of(nearer.heading_deg.value_or(heading_of(ray) + 90));
  return 2 * aside_m < size.length * std::abs(cross(axis, ray)) + size.width * std::abs(dot(axis, ray));
}

std::uint32_t neighbours_that_see_it(std::span<const Reference> references) {
  std::uint32_t seeing = 0;
  for (const Reference& reference : references) {
    if (is_within(2 * kSamePlaceM, reference.object.offset, {})) seeing |= reference.listed_by;
  }
  return seeing;
}

// With no map, a neighbour that neither sees the sender nor is seen by it may be behind a wall or on a
// bridge.
std::uint32_t neighbours_in_sight(std::span<const Reference> references, std::span<const Detection> listed) {
  std::uint32_t in_sight = neighbours_that_see_it(references);
  for (const Reference& reference : references) {
    if (reference.body_of != 0 && match_for(reference.object, listed) != nullptr)
      in_sight |= reference.body_of;
  }
  return in_sight;
}

}  // namespace

void CoverageCheck::add(const Sender& sender, std::span<const Reference> references) {
  const Report& report = sender.latest().report;
  declared_range_m_ = report.range_m;
  if (!report.heading() && report.fov_deg < 360) return;
  std::vector<Detection> listed;
  for (const Fix& fix : sender.recent) append_as_seen_from(sender.latest(), fix, listed);
  for (const Fix& fix : std::span(sender.recent).last(sender.thinned ? sender.recent.size() : 1)) {
    for (const Detection& object : fix.report.objects) {
      ++listed_in_[sector_of(bearing_of(object.offset, report.heading().value_or(0)))];
      ++listed_as_[raw(object.kind)];
      farthest_m_ = std::max(farthest_m_, norm(object.offset));
    }
  }
  if (!listed.empty()) near_senders_ = 0;
  const std::uint32_t in_sight = neighbours_in_sight(references, listed);
  const std::uint32_t seeing = report.size.length > kLongestCarM ? 0 : neighbours_that_see_it(references);
  const float own_half_m = size_or_typical(report.size, ObjectClass::kCar).length / 2 + kSamePlaceM;
  for (const Reference& reference : references) {
    const Vec2 place = reference.object.offset;
    const bool is_in_view =
        report.fov_deg >= 360 ||
        std::abs(bearing_of(place, report.heading().value_or(0))) < report.fov_deg / 2 - kViewMarginDeg;
    if (!is_in_view || norm(place) < own_half_m || norm(place) > 0.8F * report.range_m) continue;
    near_senders_ += reference.body_of != 0 && norm(place) < kNearM ? 1 : 0;
    if (std::popcount((reference.listed_by | reference.body_of) & in_sight) < 2) continue;
    const auto hides = [&](const Detection& other) {
      return norm(other.offset) > own_half_m && may_hide(other, place);
    };
    if (std::ranges::none_of(references, hides, &Reference::object) &&
        std::ranges::none_of(report.objects, hides))
      look_for(reference.object, sender, listed, (reference.body_of & seeing) != 0);
  }
}

void CoverageCheck::look_for(const Detection& object, const Sender& sender, std::span<const Detection> listed,
                             bool sees_sender) {
  const Report& report = sender.latest().report;
  const float range_m = norm(object.offset);
  const auto step = static_cast<std::size_t>(range_m / kRangeStepM);
  if (is_road_vehicle(object) && object.kind != ObjectClass::kUnknown && step < looks_by_range_.size())
    ++looks_by_range_[step];
  if (range_m > kNearM || object.kind == ObjectClass::kUnknown) return;
  const bool is_remembered = match_for(object, listed) != nullptr;
  const bool is_hit = sender.thinned ? is_remembered : match_for(object, report.objects) != nullptr;
  near_.resize(kSectors);
  const std::size_t sector = sector_of(bearing_of(object.offset, report.heading().value_or(0)));
  telling_misses_[sector] += !is_hit && (sees_sender || norm(sender.velocity) >= kMovingMps) ? 1 : 0;
  auto& [looks, hits] = near_[sector][raw(object.kind)];
  if (looks < UINT16_MAX) {
    ++looks;
    hits += is_hit ? 1 : 0;
  }
  if (!is_remembered) return;
  ++in_latest_.looks;
  in_latest_.hits += is_hit ? 1 : 0;
}

// Over the classes that it lists at all. No look is for an unknown object, so if it lists only those, over
// all.
CoverageCheck::Tally CoverageCheck::outside(Arc arc) const {
  const Tally listed = outside(arc, false);
  return listed.looks == 0 && listed_as_[raw(ObjectClass::kUnknown)] > 0 ? outside(arc, true) : listed;
}

CoverageCheck::Tally CoverageCheck::outside(Arc arc, bool is_of_all_classes) const {
  Tally tally;
  for (std::size_t sector = 0; sector < near_.size(); ++sector) {
    for (std::size_t kind = 0; kind < kObjectClassCount; ++kind) {
      if (arc.has(sector) || (listed_as_[kind] == 0 && !is_of_all_classes)) continue;
      tally.looks += static_cast<float>(near_[sector][kind][0]);
      tally.hits += static_cast<float>(near_[sector][kind][1]);
    }
  }
  return tally;
}

// Of the runs of sectors in which it lists nothing, the one with the most misses, cut to where they are. One
// object that it misses, one class or a short reach doesn't make a blind arc.
CoverageCheck::Arc CoverageCheck::blind_arc() const {
  Arc blind;
  if (is_dead() || (farthest_m_ < kNearM - kRangeStepM && reach().is_fault())) return blind;
  float most_misses = kLeastLooks;
  for (std::size_t first = 0; first < near_.size(); ++first) {
    float misses = 0;
    bool misses_a_listed_class = false;
    for (std::size_t count = 1; count < kSectors; ++count) {
      const std::size_t sector = (first + count - 1) % kSectors;
      float looks_here = 0;
      for (std::size_t kind = 0; kind < kObjectClassCount; ++kind) {
        const auto [looks, hits] = near_[sector][kind];
        looks_here += static_cast<float>(looks);
        misses += static_cast<float>(looks - hits);
        misses_a_listed_class |= hits < looks && listed_as_[kind] > 0;
      }
      if (listed_in_[sector] > kBlind * looks_here || (count == 1 && looks_here == 0)) break;
      if (count >= 3 && misses_a_listed_class && looks_here > 0 &&
          (misses > most_misses || (misses == most_misses && first == blind.first))) {
        blind = {first, count};
        most_misses = misses;
      }
    }
  }
  return blind;
}

Verdict CoverageCheck::sectors() const {
  const Arc arc = blind_arc();
  const Tally rest = outside(arc);
  if (rest.looks < kLeastLooks) return Verdict::unknown();
  if (arc.count == 0 || rest.hits < kWorking * rest.looks) return Verdict::sound();
  float telling = 0;
  for (std::size_t sector = 0; sector < kSectors; ++sector)
    telling += arc.has(sector) ? telling_misses_[sector] : 0;
  if (telling < kLeastLooks / 2) return Verdict::unknown();
  return Verdict::faulty(
      fmt::format("it lists nothing from {:.0f} to {:.0f} degrees clockwise of its heading, where others see "
                  "objects. "
                  "Clear the sensor, or declare a narrower fov",
                  static_cast<float>(arc.first) * kSectorDeg,
                  static_cast<float>((arc.first + arc.count - 1) % kSectors + 1) * kSectorDeg),
      Fault::kPartlyBlind);
}

Verdict CoverageCheck::classes() const {
  const Arc arc = blind_arc();
  const Tally rest = outside(arc);
  if (rest.looks < kLeastLooks || rest.hits < kWorking * rest.looks) return Verdict::unknown();
  std::vector<std::string> faults;
  for (std::size_t kind = 0; kind < kObjectClassCount; ++kind) {
    Tally tally;
    for (std::size_t sector = 0; sector < kSectors; ++sector) {
      if (arc.has(sector)) continue;
      tally.looks += static_cast<float>(near_[sector][kind][0]);
      tally.hits += static_cast<float>(near_[sector][kind][1]);
    }
    if (tally.looks < kLeastLooks || listed_as_[kind] > kBlind * tally.looks) continue;
    faults.push_back(fmt::format(
        fmt::runtime(tally.hits < tally.looks / 2 ? "it never lists a {} that others see in its view"
                                                  : "it gives every {} another class"),
        name_of(static_cast<ObjectClass>(kind))));
  }
  return {true, fmt::to_string(fmt::join(faults, ", and "))};
}

bool CoverageCheck::is_dead() const { return near_senders_ >= kLeastLooks; }

Verdict CoverageCheck::reach() const {
  const auto looks_beyond = [&](float range_m) {
    const auto first =
        std::min(static_cast<std::ptrdiff_t>(range_m / kRangeStepM) + 1, std::ssize(looks_by_range_));
    return std::accumulate(looks_by_range_.begin() + first, looks_by_range_.end(), 0.0F);
  };
  if (is_dead())
    return Verdict::faulty(fmt::format("it {} nothing at all, with other senders within {} m",
                                       farthest_m_ == 0 ? "lists" : "has come to list", kNearM),
                           Fault::kDead);
  if (looks_beyond(0) < kLeastLooks) return Verdict::unknown();
  if (looks_beyond(farthest_m_ + kRangeStepM) < kLeastLooks) return Verdict::sound();
  return Verdict::faulty(fmt::format("it lists nothing beyond {:.0f} m, and declares a range of {:.0f} m",
                                     farthest_m_, declared_range_m_),
                         Fault::kPartlyBlind);
}

Verdict CoverageCheck::thinning() const {
  if (in_latest_.looks < kLeastLooks) return Verdict::unknown();
  if (in_latest_.hits >= in_latest_.looks / 2) return Verdict::sound();
  return Verdict::faulty(
      fmt::format("an object that it sees is in only {:.0f}% of its reports. If it follows ETSI's CPM rules, "
                  "enrol it as thinned",
                  100 * in_latest_.hits / in_latest_.looks));
}

}  // namespace harborline::diagnosis
