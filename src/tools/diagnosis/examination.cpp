#include "diagnosis/examination.h"

#include <fmt/format.h>

#include <algorithm>

namespace harborline::diagnosis {
namespace {

// A sender is looked at no oftener, which bounds what is kept of it.
constexpr Duration kLeastGap = 20ms;
// Nearer, an error of position is a large angle. Farther, detections thin out.
constexpr float kNearestM = 12;
constexpr float kFarthestM = 60;
constexpr float kAtRestMps = 1;
constexpr std::size_t kLeastObjectsAtRest = 6;

// The first fault, or else the first doubt, or else the first that was checked.
Verdict first_of(std::initializer_list<Verdict> verdicts) {
  const auto* found = std::ranges::find_if(verdicts, &Verdict::is_fault);
  if (found == verdicts.end()) found = std::ranges::find_if(verdicts, &Verdict::is_doubtful);
  if (found == verdicts.end()) found = std::ranges::find_if(verdicts, &Verdict::checked);
  return found == verdicts.end() ? Verdict::unknown() : *found;
}

Verdict unless(bool is_spoilt, Verdict verdict) {
  return is_spoilt ? Verdict::unknown() : std::move(verdict);
}

}  // namespace

std::optional<Verdict> likeliest_fault(std::span<const Check> checks) {
  std::optional<Verdict> likeliest;
  for (const auto& [name, verdict] : checks) {
    if (!verdict.is_fault() || (likeliest && likeliest->kind <= verdict.kind)) continue;
    likeliest = Verdict::faulty(fmt::format("{}: {}", name, verdict.fault), verdict.kind);
  }
  return likeliest;
}

bool Examination::add(Fix fix, WallTime arrives, bool is_arrival_given) {
  const Report& report = fix.report;
  clock_.add_delay(arrives - report.measured, is_arrival_given);
  sender_.arrived = arrives;
  if (!sender_.recent.empty()) {
    clock_.add_step(sender_.latest().report.measured, report.measured);
    const Duration gap = report.measured - sender_.latest().report.measured;
    if (gap < kLeastGap && gap > -kMemory) return false;
  }
  std::erase_if(sender_.recent, [&](const Fix& old) {
    return old.plane != fix.plane || old.report.measured > report.measured ||
           report.measured - old.report.measured > kMemory;
  });
  sender_.recent.push_back(std::move(fix));
  return motion_.add(sender_);
}

bool Examination::forget_if_silent(WallTime now) {
  if (abs(now - sender_.arrived) <= 2 * kMemory) return false;
  sender_.recent = std::vector<Fix>();
  return true;
}

void Examination::compare_with(std::span<const Sender* const> neighbours) {
  // What a frozen sensor lists says nothing of its mounting or its clock.
  if (freezing_.add(sender_)) return;
  const std::vector<Reference> references = surroundings_of(sender_, neighbours);
  body_.add(sender_, references, clock_);
  placement_.add(sender_, references);
  ranges_.add(sender_, neighbours);
  coverage_.add(sender_, references);
  sizes_.add(sender_, references);
  // At a standstill, a few chance matches would be counted again at every report.
  if (norm(sender_.velocity) < kAtRestMps && sender_.latest().report.objects.size() < kLeastObjectsAtRest)
    return;
  // No turn or mirroring changes a range, so what it reports at a reference's range may be that reference.
  std::vector<float> bearings_deg;
  for (const Reference& reference : references) {
    const float range_m = norm(reference.object.offset);
    if ((reference.body_of == 0 && reference.support() < 2) || range_m < kNearestM || range_m > kFarthestM)
      continue;
    bearings_deg.clear();
    for (const Detection& object : sender_.latest().report.objects) {
      if (is_road_vehicle(object) == is_road_vehicle(reference.object) &&
          std::abs(norm(object.offset) - range_m) < kSamePlaceM)
        bearings_deg.push_back(heading_of(object.offset));
    }
    axes_.add(bearings_deg, heading_of(reference.object.offset), sender_.course_deg.value_or(0));
  }
}

std::vector<Check> Examination::checks(std::optional<float> shared_scale) const {
  // Neighbours that share a fault of scale agree on wrong places, or on none.
  const PlacementCheck::Verdicts placement =
      shared_scale ? PlacementCheck::Verdicts{.ranges = ranges_.verdict(*shared_scale)}
                   : placement_.verdicts();
  // A moving vehicle is seen away from its stated position if either its clock or its reference point is
  // wrong. Only a clock misplaces moving objects too, and shows in arrivals.
  const Verdict arrivals = clock_.by_arrivals();
  const bool is_clock_cleared = shared_scale || placement_.is_timely() || placement.shift.is_fault() ||
                                (body_.reference_point().is_fault() && !placement.lag.is_fault() &&
                                 (arrivals.checked || body_.is_at_a_bumper()));
  const Verdict clock =
      first_of({clock_.by_steps(), arrivals, clock_.by_order(),
                is_clock_cleared ? Verdict::sound() : clock_.by_sightings(), placement.lag});
  const Verdict reference_point =
      unless(clock.is_fault() || shared_scale,
             first_of({body_.reference_point(), placement.shift, placement.anchors}));

  // Neighbours tell more mistakes of axes apart than its own motion does, if nothing else misplaces them.
  const bool is_distorted = shared_scale || clock.is_fault() || placement.ranges.is_fault() ||
                            placement.shift.is_fault() || placement.anchors.is_fault();
  const Verdict by_neighbours =
      placement.fits_as_it_is ? Verdict::sound() : unless(is_distorted, axes_.verdict());
  const Verdict axes = by_neighbours.checked ? by_neighbours : motion_.axes();
  const Verdict heading = first_of({motion_.heading(), body_.heading_at_rest()});
  const bool is_misplaced = is_distorted || axes.is_fault();
  const Verdict sectors = unless(is_misplaced || heading.is_fault(), coverage_.sectors());
  const Verdict classes = unless(is_misplaced, coverage_.classes());
  const Verdict frozen = freezing_.verdict();
  std::vector<Check> checks{
      {"axes", axes},
      {"heading", heading},
      {"clock", clock},
      {"speed", motion_.speed()},
      {"reference point", reference_point},
      {"ranges", placement.ranges},
      {"blind sector", sectors},
      {"classes", classes},
      {"sizes", unless(is_misplaced || classes.is_fault(), first_of({sizes_.objects(), sizes_.own()}))},
      {"reach", unless(is_misplaced || sectors.is_fault() || classes.is_fault(), coverage_.reach())},
      {"enrolment",
       unless(is_misplaced || reference_point.is_fault(), first_of({body_.station(), coverage_.thinning()}))},
      {"object headings", unless(axes.is_fault(), motion_.object_headings())},
      {"object velocities",
       unless(shared_scale || placement.ranges.is_fault(),
              first_of({motion_.object_velocities(), unless(axes.is_fault(), motion_.object_speeds())}))}};
  for (Check& check : checks) check.verdict = unless(frozen.is_fault(), check.verdict);
  checks.push_back({"frozen", frozen});
  return checks;
}

}  // namespace harborline::diagnosis
