#include "v2x/outlook.h"

#include "base/overloaded.h"
#include "model/report.h"
#include "v2x/bits.h"

namespace harborline::v2x {
namespace {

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

// The loops over rays have no branches, so that the compiler does several rays at once.
void Outlook::Patch::paint(const OfRays<Vec2>& places, float colour, OfRays<float>& colours) const {
  if (corners.empty()) {
    const Patch shape = *this;  // A copy, which `colours` can't alias.
    for (int ray = 0; ray < kRays; ++ray) {
      const Vec2 offset = places[ray] - shape.origin;
      const float along = dot(offset, shape.axis);
      const bool is_inside =
          (norm_squared({along / shape.along_m, cross(shape.axis, offset) / shape.across_m}) <= 1) &
          ((shape.least_cosine <= -1) | (along >= shape.least_cosine * norm(offset)));
      colours[ray] = is_inside ? colour : colours[ray];
    }
    return;
  }
  OfRays<int> is_inside{};
  Vec2 last = corners.back();
  for (const Vec2 next : corners) {
    for (int ray = 0; ray < kRays; ++ray) {
      const Vec2 offset = places[ray] - origin;
      is_inside[ray] ^= ((last.y > offset.y) != (next.y > offset.y)) &
                        ((cross(next - last, offset - last) > 0) == (next.y > last.y));
    }
    last = next;
  }
  for (int ray = 0; ray < kRays; ++ray) colours[ray] = is_inside[ray] != 0 ? colour : colours[ray];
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

Outlook::OfRays<float> Outlook::reaches_m(Vec2 apex, Vec2 ahead) const {
  static const auto kTurns = [] {
    OfRays<Vec2> turns;
    for (int ray = 0; ray < kRays; ++ray) turns[ray] = direction_of(kRayDeg * static_cast<float>(ray));
    return turns;
  }();
  OfRays<Vec2> directions;
  for (int ray = 0; ray < kRays; ++ray)
    directions[ray] = ahead * kTurns[ray].y + Vec2{ahead.y, -ahead.x} * kTurns[ray].x;

  OfRays<float> reaches{};
  OfRays<float> steps{};
  OfRays<Vec2> ends;
  // Lengthens each ray that is at least `least_m` long, if its new end is seen. Returns whether any grew.
  const auto advance = [&](float least_m, float step_m) {
    for (int ray = 0; ray < kRays; ++ray) ends[ray] = apex + directions[ray] * (reaches[ray] + step_m);
    for (const Patch& patch : seen_) patch.paint(ends, step_m, steps);
    for (const Patch& patch : unseen_) patch.paint(ends, 0, steps);
    int grown = 0;
    for (int ray = 0; ray < kRays; ++ray) {
      const int grows = (reaches[ray] >= least_m) & (steps[ray] > 0);
      reaches[ray] += step_m * static_cast<float>(grows);
      grown += grows;
      steps[ray] = 0;
    }
    return grown > 0;
  };
  float longest_m = 0;
  while (longest_m < kMaxOffsetM && advance(longest_m, kStepM)) longest_m += kStepM;
  for (int halving = 1; halving <= kHalvings; ++halving)
    advance(kStepM, kStepM / static_cast<float>(1 << halving));
  for (float& reach : reaches) reach = std::round(2 * reach) / 2;
  return reaches;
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
         std::ranges::equal(unseen_, other.unseen_, is_same);
}

Sector Outlook::largest_sector(Vec2 apex, std::optional<float> heading_deg) const {
  const auto heading_of_ray = [&](int ray) {
    return heading_deg.value_or(0) + kRayDeg * static_cast<float>(ray);
  };
  const OfRays<float> reaches = reaches_m(apex, direction_of(heading_of_ray(0)));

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
