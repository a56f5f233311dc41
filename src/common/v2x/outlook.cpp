#include "v2x/outlook.h"

#include <absl/container/inlined_vector.h>

#include <bit>

#include "base/compass.h"
#include "base/overloaded.h"
#include "model/report.h"
#include "v2x/bits.h"

namespace harborline::v2x {
namespace {

constexpr float kRayDeg = Ground::kRayDeg;
constexpr float kHalfWidthM = 1;
// Nothing could stand unseen in a narrower gap between two shapes.
constexpr float kSeamM = 0.5F;
// An object's centre may lie this far outside the ground on which it is seen.
constexpr float kOverhangM = 5;
// Misses count only this near, so a sector gains little by reaching farther.
constexpr float kJudgedM = 50;
// Covers the rounding of angles to 0.1 degrees.
constexpr float kSlackDeg = 0.3F;
// A production car has about twenty sensors. Each patch or corner costs some microseconds.
constexpr std::size_t kMostPatches = 256;
constexpr std::size_t kMostCorners = 64;

// How far a ray runs under its sender, where nothing stands.
float under_body_m(float length_m, int ray) {
  const Vec2 way = direction_of(kRayDeg * static_cast<float>(ray));
  return 1 / std::max(std::abs(way.x) / kHalfWidthM, 2 * std::abs(way.y) / std::max(length_m, 1.0F));
}

// The ray just anticlockwise of a place.
int ray_before(Vec2 offset, float heading_deg) {
  return static_cast<int>((heading_of(offset) - heading_deg + 720) / kRayDeg) % kRays;
}

std::uint64_t metres_between(float from_m, float to_m) {
  const auto below = [](float whole_m) {
    return whole_m >= Ground::kFarthestM ? UINT64_MAX
                                         : (std::uint64_t{1} << (whole_m > 0 ? std::lround(whole_m) : 0)) - 1;
  };
  return below(to_m) & ~below(from_m);
}

float metres(cpm::Length length) { return 0.1F * static_cast<float>(length); }

Vec2 place_of(const std::optional<cpm::Point>& point) {
  return point ? Vec2{static_cast<float>(point->x), static_cast<float>(point->y)} * 0.01F : Vec2{};
}

// The older dictionary mostly counts clockwise from north, and the newer anticlockwise from east.
float heading_at(cpm::AngleValue angle, cpm::Dictionary dictionary) {
  const float degrees = 0.1F * static_cast<float>(angle);
  return dictionary == cpm::Dictionary::kCdd211 ? degrees : 90 - degrees;
}

}  // namespace

bool Vista::explains(Vec2 offset, float heading_deg) const {
  const int ray = ray_before(offset, heading_deg);
  const float range_m = norm(offset);
  const std::uint64_t about =
      metres_between(std::floor(range_m - kOverhangM), std::ceil(range_m + kOverhangM));
  const bool is_deep_in_the_blind =
      about != 0 && (blind_metres[ray] & blind_metres[(ray + 1) % kRays] & about) == about;
  return !is_deep_in_the_blind &&
         range_m <= std::max(farthest_m[ray], farthest_m[(ray + 1) % kRays]) + kOverhangM;
}

std::vector<Ground::Swath> Vista::swaths(int first_ray) const {
  const auto of_ray = [&](int ray) {
    return metres[(first_ray + ray) % kRays] & ~blind_metres[(first_ray + ray) % kRays];
  };
  const auto byte = [](int number) { return static_cast<std::uint8_t>(number); };
  std::vector<Ground::Swath> all;
  for (int first = 0, end = 0; first < kRays; first = end) {
    while (end < kRays && of_ray(end) == of_ray(first)) ++end;
    std::uint64_t left = of_ray(first);
    for (std::size_t room = Ground::kMostSwaths / kRays * (end - first); left != 0 && room > 0; --room) {
      const int from_m = std::countr_zero(left);
      all.push_back(
          {byte(first), byte(end - first), byte(from_m), byte(from_m + std::countr_one(left >> from_m))});
      left &= left + (std::uint64_t{1} << from_m);
    }
  }
  return all;
}

void Vista::cover_only(std::span<const Ground::Swath> swaths) {
  metres = {};
  for (const Ground::Swath& swath : swaths) {
    for (int ray = swath.first_ray; ray < swath.first_ray + swath.rays; ++ray)
      metres.at(ray) |= metres_between(swath.from_m, swath.to_m);
  }
}

// What is blind comes from the message in hand, so its bearings hold however the sender has turned.
void Vista::forget_bearings() {
  std::uint64_t all_round = UINT64_MAX;
  for (int ray = 0; ray < kRays; ++ray) all_round &= metres[ray];
  metres.fill(all_round);
}

void Outlook::Patch::cross_with(Vec2 start, Vec2 direction, std::vector<Stretch>& out) const {
  const Vec2 from = start - origin;
  absl::InlinedVector<float, 8> cuts;
  const auto cut_at_edge = [&](Vec2 one, Vec2 other) {
    const float side = cross(direction, one - from);
    const float other_side = cross(direction, other - from);
    if ((side > 0) != (other_side > 0))
      cuts.push_back(dot(one + (other - one) * (side / (side - other_side)) - from, direction));
  };
  if (!corners.empty()) {
    for (Vec2 last = corners.back(); const Vec2 next : corners) cut_at_edge(std::exchange(last, next), next);
    std::ranges::sort(cuts);
    for (std::size_t cut = 1; cut < cuts.size(); cut += 2) out.push_back({cuts[cut - 1], cuts[cut]});
    return;
  }
  if (along_m <= 0 || across_m <= 0) return;
  // |p + t d| = 1, where the ellipse is the unit circle.
  const auto scaled = [this](Vec2 way) {
    return Vec2{dot(way, axis) / along_m, cross(axis, way) / across_m};
  };
  const Vec2 p = scaled(from);
  const Vec2 d = scaled(direction);
  const float spare = norm_squared(d) - square(cross(p, d));
  if (spare <= 0) return;
  const float enters_m = (-dot(p, d) - std::sqrt(spare)) / norm_squared(d);
  const float leaves_m = (-dot(p, d) + std::sqrt(spare)) / norm_squared(d);
  if (least_cosine <= -1) return out.push_back({enters_m, leaves_m});
  cuts = {enters_m, leaves_m, -dot(from, direction)};
  const Vec2 aside = Vec2{axis.y, -axis.x} * std::sqrt(1 - square(least_cosine));
  for (const float side : {-1.0F, 1.0F}) cut_at_edge({}, (axis * least_cosine + aside * side) * along_m);
  std::ranges::sort(cuts);
  for (std::size_t cut = 1; cut < cuts.size(); ++cut) {
    const Vec2 middle = from + direction * ((cuts[cut - 1] + cuts[cut]) / 2);
    if (dot(middle, axis) >= least_cosine * norm(middle)) out.push_back({cuts[cut - 1], cuts[cut]});
  }
}

std::pair<Vec2, float> Outlook::Patch::bounds() const {
  if (corners.empty()) return {origin, std::max(along_m, across_m)};
  Vec2 centre;
  for (const Vec2 corner : corners) centre += corner * (1 / static_cast<float>(corners.size()));
  float radius_m = 0;
  for (const Vec2 corner : corners) radius_m = std::max(radius_m, norm(corner - centre));
  return {origin + centre, radius_m};
}

Outlook::Patch Outlook::wedge(Vec2 apex, Sector sector) {
  const float half_deg = sector.fov_deg / 2 + kSlackDeg;
  return {apex, direction_of(sector.heading_deg), sector.range_m, sector.range_m,
          half_deg >= 180 ? -1 : std::cos(half_deg * kRadiansPerDegree)};
}

void Outlook::add(Vec2 apex, Sector sector) { seen_.push_back(wedge(apex, sector)); }

void Outlook::add_unsure(const std::optional<cpm::Shape>& shape) {
  const std::size_t before = unsure_.size();
  if (shape) append(*shape, unsure_);
  if (unsure_.size() == before) unsure_.push_back(wedge({}, {kMaxOffsetM, 360}));
}

void Outlook::take_away_behind(Vec2 one, Vec2 other) {
  const float scale = 1 + kMaxOffsetM * norm(other - one) / std::max(std::abs(cross(one, other)), 1.0F);
  unseen_.push_back({.corners = {one, other, other * scale, one * scale}});
}

Sector Outlook::sector_of(const cpm::Sweep& sweep, cpm::Dictionary angles) {
  if (sweep.start == cpm::AngleValue::kMost || sweep.end == cpm::AngleValue::kMost) return {};
  const int tenths = (sweep.end - sweep.start + 7199) % 3600 + 1;  // Equal angles make a whole turn.
  return {metres(sweep.range), 0.1F * static_cast<float>(tenths),
          heading_at(sweep.start + tenths / 2, angles)};
}

void Outlook::append(const cpm::Shape& shape, std::vector<Patch>& patches) const {
  const auto ellipse = [&](const cpm::Axes& axes) {
    return Patch{place_of(axes.centre), direction_of(heading_at(axes.orientation.value_or(0), dictionary_)),
                 metres(axes.half_length), metres(axes.half_breadth)};
  };
  const auto rectangle = [&](const cpm::Rectangle& axes) {
    Patch& patch = patches.emplace_back(ellipse(axes));
    const Vec2 along = patch.axis * patch.along_m;
    const Vec2 across = Vec2{patch.axis.y, -patch.axis.x} * patch.across_m;
    patch.corners = {along + across, along - across, along * -1 - across, across - along};
  };
  const auto polygon = [&](const cpm::Polygon& given) {
    if (given.corners.size() > kMostCorners) refuse("a sensor's polygon has over 64 corners");
    Patch& patch = patches.emplace_back(Patch{.origin = place_of(given.origin)});
    for (const cpm::Point& corner : given.corners) patch.corners.push_back(place_of(corner));
  };
  const auto radials = [&](const cpm::Radials& given) {
    const Vec2 apex = place_of(cpm::Point{given.x.value, given.y.value});
    // These count from east in both dictionaries.
    for (const cpm::Sweep& sweep : given.sweeps)
      patches.push_back(wedge(apex + place_of(sweep.offset), sector_of(sweep, cpm::Dictionary::kCdd241)));
  };
  std::visit(Overloaded{rectangle, polygon, radials,
                        [&](const cpm::Ellipse& given) { patches.push_back(ellipse(given)); },
                        [&](const cpm::Circle& given) {
                          patches.push_back(wedge(place_of(given.centre), {metres(given.radius), 360}));
                        },
                        [&](const cpm::Radial& given) {
                          patches.push_back(wedge(place_of(given.apex), sector_of(given, dictionary_)));
                        },
                        [](Unknown) {}},
             shape);
  if (patches.size() > kMostPatches) refuse("its sensors have over 256 shapes");
}

std::array<float, kRays> Outlook::reaches_m(Vec2 apex, float length_m, float heading_deg,
                                            Vista& vista) const {
  std::array<float, kRays> reaches{};
  std::array<Vec2, kRays> directions;
  std::vector<Stretch> stretches;
  for (int ray = 0; ray < kRays; ++ray) {
    directions[ray] = direction_of(heading_deg + kRayDeg * static_cast<float>(ray));
    stretches.clear();
    for (const Patch& patch : seen_) patch.cross_with(apex, directions[ray], stretches);
    std::ranges::sort(stretches, {}, &Stretch::from_m);
    Stretch joined;
    for (const auto [from_m, to_m] : stretches) {
      joined = {from_m <= joined.to_m + kSeamM ? joined.from_m : from_m, std::max(joined.to_m, to_m)};
      vista.metres[ray] |= metres_between(std::ceil(joined.from_m), std::floor(joined.to_m));
      vista.farthest_m[ray] = joined.to_m;
      const float reached_m = std::max(reaches[ray], Ground::beside_m(length_m));
      if (from_m <= reached_m + kSeamM && to_m >= reached_m) reaches[ray] = std::min(to_m, kMaxOffsetM);
    }
    stretches.clear();
    for (const Patch& patch : unsure_) patch.cross_with(apex, directions[ray], stretches);
    for (const Stretch& stretch : stretches)
      vista.farthest_m[ray] = std::max(vista.farthest_m[ray], stretch.to_m);
  }
  const auto take_away = [&](const Patch& patch, bool is_blind) {
    const auto blind = [&](int ray, float from_m, float to_m) {
      if (is_blind) vista.blind_metres[ray] |= metres_between(std::floor(from_m), std::ceil(to_m));
    };
    bool is_met = false;
    for (int ray = 0; ray < kRays; ++ray) {
      stretches.clear();
      patch.cross_with(apex, directions[ray], stretches);
      for (const auto [from_m, to_m] : stretches) {
        is_met |= to_m > 0;
        blind(ray, from_m, to_m);
        const bool is_beside = stretches.front().from_m < length_m / 2 && to_m < Ground::beside_m(length_m);
        if (!is_beside) reaches[ray] = std::clamp(from_m, 0.0F, reaches[ray]);
        vista.has_more |= is_beside && to_m > under_body_m(length_m, ray);
      }
    }
    if (is_met) return;
    // It lies between two rays.
    const auto [centre, radius_m] = patch.bounds();
    const int before = ray_before(centre - apex, heading_deg);
    for (const int ray : {before, (before + 1) % kRays}) {
      reaches[ray] = std::clamp(norm(centre - apex) - radius_m, 0.0F, reaches[ray]);
      blind(ray, norm(centre - apex) - radius_m, norm(centre - apex) + radius_m);
    }
  };
  for (const Patch& patch : unseen_) take_away(patch, true);
  for (const Patch& patch : crowds_) take_away(patch, false);
  for (float& reach : reaches) reach = std::round(2 * reach) / 2;
  return reaches;
}

float Outlook::extent_m(const cpm::Shape& shape) {
  Outlook outlook({});
  outlook.add(shape);
  float extent_m = 0;
  for (const Patch& patch : outlook.seen_) {
    const auto [centre, radius_m] = patch.bounds();
    extent_m = std::max(extent_m, norm(centre) + radius_m);
  }
  return extent_m;
}

bool Outlook::is_turned(const Outlook& other, float turn_deg) const {
  // Messages give places in centimetres, and angles in tenths of a degree.
  constexpr float kRoundingM = 0.03F;
  constexpr float kRoundingRad = 0.004F;
  const Vec2 turn = direction_of(turn_deg);
  const auto is_within = [=](float slack, Vec2 own, Vec2 old) {
    return norm_squared(own - Vec2{old.x * turn.y + old.y * turn.x, old.y * turn.y - old.x * turn.x}) <=
           slack * slack;
  };
  const auto is_same = [&](const Patch& own, const Patch& old) {
    const bool is_round = own.along_m == own.across_m && own.least_cosine <= -1;
    return std::tie(own.along_m, own.across_m, own.least_cosine) ==
               std::tie(old.along_m, old.across_m, old.least_cosine) &&
           is_within(kRoundingM, own.origin, old.origin) &&
           (is_round || is_within(kRoundingRad, own.axis, old.axis)) &&
           std::ranges::equal(own.corners, old.corners,
                              [&](Vec2 one, Vec2 then) { return is_within(kRoundingM, one, then); });
  };
  return std::ranges::equal(seen_, other.seen_, is_same) &&
         std::ranges::equal(unseen_, other.unseen_, is_same) &&
         std::ranges::equal(unsure_, other.unsure_, is_same);
}

Vista Outlook::vista_from(Vec2 apex, float length_m, std::optional<float> heading_deg) const {
  const auto heading_of_ray = [&](int ray) {
    return heading_deg.value_or(0) + kRayDeg * static_cast<float>(ray);
  };
  Vista vista;
  const std::array<float, kRays> reaches = reaches_m(apex, length_m, heading_of_ray(0), vista);
  // An area does not say where its sensor stands, which for a fixed one that lies apart may be anywhere.
  const auto is_area = [](const Patch& one) { return !one.corners.empty() || one.along_m != one.across_m; };
  if (!heading_deg && std::ranges::any_of(seen_, is_area)) {
    for (std::uint64_t& ray : vista.metres) {
      const bool adjoins = static_cast<float>(std::countr_zero(ray)) <= Ground::beside_m(length_m);
      ray = adjoins ? ray & ~(ray + (ray & -ray)) : 0;
    }
  }

  const auto worth = [](Sector sector) {
    const float judged_m = std::min(sector.range_m, kJudgedM);
    return std::pair(judged_m * judged_m * sector.fov_deg, sector.range_m * sector.fov_deg);
  };
  Sector best{0, 360, heading_deg.value_or(0)};
  for (int middle = 0; middle < (heading_deg ? 1 : kRays); ++middle) {
    Sector sector{reaches[middle], 0, heading_of_ray(middle)};
    for (int side = 1; side <= kRays / 2; ++side) {
      sector.range_m = std::min(
          {sector.range_m, reaches[(middle + side) % kRays], reaches[(middle - side + kRays) % kRays]});
      sector.fov_deg += 2 * kRayDeg;
      if (worth(sector) > worth(best)) best = sector;
    }
  }
  vista.sector = best;
  for (int ray = 0; ray < kRays; ++ray) {
    const bool is_within = std::abs(std::remainder(heading_of_ray(ray) - best.heading_deg, 360.0F)) <=
                           best.fov_deg / 2 + kSlackDeg;
    vista.has_more |=
        vista.farthest_m[ray] > std::max(is_within ? best.range_m : 0, Ground::beside_m(length_m)) + kSeamM;
    if (!is_within || best.range_m == 0) continue;
    const std::uint64_t gaps = metres_between(0, std::floor(Ground::beside_m(length_m))) & ~vista.metres[ray];
    if (gaps == 0) continue;
    vista.gap_metres[ray] = gaps;
    vista.has_more |= static_cast<float>(std::bit_width(gaps)) > std::ceil(under_body_m(length_m, ray));
  }
  return vista;
}

}  // namespace harborline::v2x
