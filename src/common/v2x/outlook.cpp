#include "v2x/outlook.h"

#include <array>

#include "base/overloaded.h"
#include "model/report.h"
#include "v2x/bits.h"

namespace harborline::v2x {
namespace {

constexpr int kRays = 72;
constexpr float kRayDeg = 360.0F / kRays;
// Sensors sit at a vehicle's ends, so the ground right beside its centre is not asked about.
constexpr float kStepM = 8;
constexpr int kHalvings = 7;
// Misses count only this near, so a sector gains little by reaching farther.
constexpr float kJudgedM = 50;
// Covers the rounding of angles to 0.1 degrees.
constexpr float kSlackDeg = 0.3F;
// A production car has about twenty sensors. Each patch or corner costs some microseconds.
constexpr std::size_t kMostPatches = 256;
constexpr std::size_t kMostCorners = 64;

float metres(cpm::Length length) { return 0.1F * static_cast<float>(length); }

Vec2 place_of(const std::optional<cpm::Point>& point) {
  return point ? Vec2{static_cast<float>(point->x), static_cast<float>(point->y)} * 0.01F : Vec2{};
}

}  // namespace

bool Outlook::Patch::contains(Vec2 place) const {
  const Vec2 offset = place - origin;
  if (corners.empty()) {
    const float along = dot(offset, axis);
    return norm_squared({along / along_m, cross(axis, offset) / across_m}) <= 1 &&
           (least_cosine <= -1 || along >= least_cosine * norm(offset));
  }
  bool is_inside = false;
  Vec2 last = corners.back();
  for (const Vec2 next : corners) {
    if ((last.y > offset.y) != (next.y > offset.y))
      is_inside ^= (cross(next - last, offset - last) > 0) == (next.y > last.y);
    last = next;
  }
  return is_inside;
}

Outlook::Patch Outlook::wedge(Vec2 apex, Sector sector) {
  const float half_deg = sector.fov_deg / 2 + kSlackDeg;
  return {apex, direction_of(sector.heading_deg), sector.range_m, sector.range_m,
          half_deg >= 180 ? -1 : std::cos(half_deg * kRadiansPerDegree)};
}

void Outlook::add(Vec2 apex, Sector sector) { seen_.push_back(wedge(apex, sector)); }

// The older dictionary counts clockwise from north, and the newer anticlockwise from east.
float Outlook::heading_at(cpm::AngleValue angle) const {
  const float degrees = 0.1F * static_cast<float>(angle);
  return dictionary_ == cpm::Dictionary::kCdd211 ? degrees : 90 - degrees;
}

Sector Outlook::sector_of(const cpm::Sweep& sweep) const {
  if (sweep.start == cpm::AngleValue::kMost || sweep.end == cpm::AngleValue::kMost) return {};
  const int tenths = (sweep.end - sweep.start + 7199) % 3600 + 1;  // Equal angles make a whole turn.
  return {metres(sweep.range), 0.1F * static_cast<float>(tenths), heading_at(sweep.start + tenths / 2)};
}

void Outlook::append(const cpm::Shape& shape, std::vector<Patch>& patches) const {
  const auto ellipse = [&](const cpm::Axes& axes) {
    return Patch{place_of(axes.centre), direction_of(heading_at(axes.orientation.value_or(0))),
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
    for (const cpm::Sweep& sweep : given.sweeps) patches.push_back(wedge(apex, sector_of(sweep)));
  };
  std::visit(
      Overloaded{
          rectangle, polygon, radials, [&](const cpm::Ellipse& given) { patches.push_back(ellipse(given)); },
          [&](const cpm::Circle& given) {
            patches.push_back(wedge(place_of(given.centre), {metres(given.radius), 360}));
          },
          [&](const cpm::Radial& given) { patches.push_back(wedge(place_of(given.apex), sector_of(given))); },
          [](Unknown) {}},
      shape);
  if (patches.size() > kMostPatches) refuse("its sensors have over 256 shapes");
}

float Outlook::reach_m(Vec2 apex, Vec2 direction) const {
  const auto is_seen = [&](float distance_m) {
    const auto holds = [&](const Patch& patch) { return patch.contains(apex + direction * distance_m); };
    return std::ranges::any_of(seen_, holds) && std::ranges::none_of(unseen_, holds);
  };
  float reach = 0;
  while (reach < kMaxOffsetM && is_seen(reach + kStepM)) reach += kStepM;
  if (reach == 0) return 0;
  float step = kStepM;
  for (int halving = 0; halving < kHalvings; ++halving) {
    step /= 2;
    if (is_seen(reach + step)) reach += step;
  }
  return std::round(2 * reach) / 2;
}

Sector Outlook::largest_sector(Vec2 apex, std::optional<float> heading_deg) const {
  const auto heading_of_ray = [&](int ray) {
    return heading_deg.value_or(0) + kRayDeg * static_cast<float>(ray);
  };
  std::array<float, kRays> reaches{};
  for (int ray = 0; ray < kRays; ++ray) reaches[ray] = reach_m(apex, direction_of(heading_of_ray(ray)));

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
  return best;
}

}  // namespace harborline::v2x
