#include "sim/sensor_family.h"

namespace harborline::sim {
namespace {

// A quantity at the two ends of the range of grades. The research figures are those measured on public
// lidar detectors with no tracker: PointRCNN on KITTI, and the two cars of V2V4Real.
struct Ends {
  float production;
  float research;

  float linear(float grade) const { return production + (research - production) * grade; }
  float geometric(float grade) const { return production * std::pow(research / production, grade); }
};

// The share of frames missed in clear view, at each of these ranges.
constexpr std::array<float, 5> kKnotsM{7, 22, 40, 65, 95};
constexpr std::array<std::array<Ends, kKnotsM.size()>, 3> kMissShares{{
    {{{0.005F, 0.006F}, {0.007F, 0.012F}, {0.010F, 0.04F}, {0.04F, 0.45F}, {0.2F, 0.9F}}},
    {{{0.006F, 0.008F}, {0.008F, 0.020F}, {0.012F, 0.06F}, {0.08F, 0.65F}, {0.4F, 0.97F}}},
    {{{0.015F, 0.060F}, {0.024F, 0.270F}, {0.040F, 0.90F}, {0.50F, 0.995F}, {0.95F, 0.999F}}},
}};

// Within a grade, a family is worse than the ends say by up to this factor, and never better.
constexpr float kFamilySpread = 1.3F;
constexpr float kLoggedRangeM = 70;  // As far as detectors trained on KITTI look.

float odds_at(const std::array<Ends, kKnotsM.size()>& shares, float distance_m, float grade) {
  const auto odds = [&](std::size_t knot) {
    const auto [production, research] = shares[knot];
    return Ends{production / (1 - production), research / (1 - research)}.geometric(grade);
  };
  std::size_t knot = 0;
  while (knot + 2 < kKnotsM.size() && kKnotsM[knot + 1] < distance_m) ++knot;
  const float share = std::max(0.0F, (distance_m - kKnotsM[knot]) / (kKnotsM[knot + 1] - kKnotsM[knot]));
  return odds(knot) * std::pow(odds(knot + 1) / odds(knot), share);
}

RunLength run_length(Ends log_median, Ends sigma, float grade) {
  return {log_median.linear(grade), sigma.linear(grade)};
}

}  // namespace

RunLength::RunLength(float log_median, float sigma) : median_(std::exp(log_median)), sigma_(sigma), mean_(1) {
  for (int frames = 1; frames < 1000; ++frames) {
    const float deviations = (std::log(static_cast<float>(frames)) - log_median) / sigma;
    mean_ += std::erfc(deviations / std::numbers::sqrt2_v<float>) / 2;
  }
}

SensorFamily::SensorFamily(float grade, Random random)
    : vehicle_miss_run(run_length({-0.2F, -0.22F}, {0.78F, 1.26F}, grade)),
      small_miss_run(run_length({0, 0.55F}, {0.82F, 1.19F}, grade)),
      // Research detectors differ most in their ghosts: KITTI's are few and brief, V2V4Real's many and long.
      ghost_run(run_length({0.1F, -0.3F}, {0.73F, random.uniform(0.9F, 1.45F)}, grade)) {
  const auto draw = [&](Ends ends) { return ends.geometric(grade) * random.uniform(1, kFamilySpread); };
  for (std::size_t size = 0; size < odds_by_range.size(); ++size) {
    const float spread = random.uniform(1, kFamilySpread);
    for (std::size_t step = 0; step < odds_by_range[size].size(); ++step) {
      odds_by_range[size][step] =
          spread * odds_at(kMissShares[size], (static_cast<float>(step) + 0.5F) * kOddsStepM, grade);
    }
  }
  ghosts_per_frame = draw({0.15F, 0.15F * std::pow(20.0F, random.uniform())});
  range_m = std::array{70.0F, 80.0F, 80.0F, 80.0F, 100.0F}[random.below(5)];
  confirm_frames = static_cast<int>(random.below(3));
  coast_frames = random.chance(grade) ? 0 : static_cast<int>(random.below(4));
  object_sigma_m = draw({0.27F, 0.33F});
  velocity_sigma_mps = draw({0.3F, 0.8F});
  size_sigma = draw({0.06F, 0.12F});
  position_sigma_m = draw({0.4F, 0.5F});
  heading_sigma_deg = draw({0.25F, 0.5F});
  clock_sigma_s = draw({0.005F, 0.02F});
  id_switches_per_frame = draw({0.001F, 0.01F});
  confusions_per_frame = draw({0.0008F, 0.004F});
  position_jumps_per_frame = draw({1e-5F, 1e-4F});
}

void SensorFamily::become(SensorKind kind) {
  if (kind == SensorKind::kRadar) {
    for (float& odds : odds_by_range.back()) odds *= 4;
    standing_person_odds = 5;
    unclassed_share = 0.3F;
    gives_boxes = false;
    ghosts_per_frame *= 4;
    range_m = 100;
    sigma_per_m = {0.012F, 0};
    velocity_sigma_mps *= 0.6F;
  } else if (kind == SensorKind::kCamera) {
    range_m = 60;
    sigma_per_m = {0, 0.025F};
    velocity_sigma_mps *= 2;
    size_sigma *= 2;
    confusions_per_frame *= 2;
  }
}

void SensorFamily::scale_errors(float factor) {
  for (auto& by_range : odds_by_range)
    for (float& odds : by_range) odds *= factor;
  for (float* error : {&ghosts_per_frame, &shared_ghosts, &object_sigma_m, &velocity_sigma_mps, &size_sigma,
                       &position_sigma_m, &heading_sigma_deg, &clock_sigma_s, &sigma_per_m.x, &sigma_per_m.y,
                       &id_switches_per_frame, &confusions_per_frame, &position_jumps_per_frame})
    *error *= factor;
}

void SensorFamily::lengthen_ghosts(float factor) {
  const RunLength longer = ghost_run.times(factor);
  ghosts_per_frame *= longer.mean() / ghost_run.mean();
  ghost_run = longer;
}

float SensorFamily::miss_odds(ObjectClass kind, float distance_m) const {
  const bool large = kind == ObjectClass::kTruck || kind == ObjectClass::kBus;
  const auto& odds = odds_by_range[is_small(kind) ? 2 : large ? 0 : 1];
  return odds[std::min(static_cast<std::size_t>(distance_m / kOddsStepM), odds.size() - 1)];
}

bool Rig::sees_clearly(const Sky& sky, const Body& self, const Body& other, float visible) const {
  const Vec2 offset = other.position - self.position;
  const float distance_m = norm(offset);
  return visible >= kClearlyVisible && distance_m <= clear_range_m(other.kind) &&
         faces(self, offset, distance_m) && dimness(sky, self, other) <= 1 - kDimnessSpread;
}

Rigs::Rigs(const Scenario& scenario, std::uint64_t district_seed)
    : seed_(district_seed),
      senders_(scenario.senders),
      roadside_of_every_make_(scenario.roadside.every_make) {
  add(scenario.sensors, scenario.seed);
  for (const SensorSpec& make : scenario.makes)
    add(make, Random(scenario.seed, Stream::kMake, makes_.size()).bits());
}

void Rigs::add(const SensorSpec& spec, std::uint64_t run_seed) {
  Make& make = makes_.emplace_back(Make{spec});
  const auto log = spec.log ? std::make_shared<const DetectorLog>(*spec.log) : nullptr;
  for (int index = 0; index < spec.families; ++index) {
    Random random(spec.seed.value_or(run_seed), Stream::kFamily, index);
    const float grade = random.uniform(spec.best_grade, spec.worst_grade);
    SensorFamily& family = make.families.emplace_back(grade, random);
    family.become(spec.kind);
    family.scale_errors(spec.errors);
    if (spec.ghost_length != 1) family.lengthen_ghosts(spec.ghost_length);
    family.position_sigma_m *= spec.positioning;
    family.heading_sigma_deg *= spec.positioning;
    if (!spec.log) continue;
    family.log = log;
    family.tracked = spec.log->tracker;
    family.range_m = kLoggedRangeM;
  }
}

Rig Rigs::of(BodyId vehicle) const {
  float left = Random(seed_, Stream::kMake, vehicle).uniform();
  for (const Make& make : std::span(makes_).subspan(1)) {
    left -= make.spec.share;
    if (left < 0) return draw(make, vehicle);
  }
  return draw(makes_.front(), vehicle);
}

Rig Rigs::of_roadside(BodyId post) const {
  const Rig drawn = roadside_of_every_make_ ? of(post) : draw(makes_.front(), post);
  return {.make = drawn.make,
          .family = drawn.family,
          .wear = drawn.wear,
          .phase = drawn.phase,
          .rate_hz = drawn.rate_hz,
          .thinned = drawn.thinned,
          .candid = drawn.candid,
          .survey_every = drawn.survey_every,
          .keenness = drawn.keenness};
}

Rig Rigs::draw(const Make& make, BodyId vehicle) const {
  Random random(seed_, Stream::kRig, vehicle);
  Rig rig{.make = &make.spec, .family = &make.families[random.below(make.families.size())]};
  if (random.chance(make.spec.narrow_share)) {
    rig.fov_deg = std::array{100.0F, 120.0F, 180.0F}[random.below(3)];
    rig.fov_cosine = direction_of(rig.fov_deg / 2).y;
  }
  rig.nearest_40 = random.chance(make.spec.nearest_40_share);
  rig.wear = random.lognormal(0.3F);
  rig.mounting_error_deg = random.noise() * rig.family->heading_sigma_deg / 2;
  rig.clock_offset = from_seconds(random.noise() * rig.family->clock_sigma_s);
  rig.phase = Duration{random.below(kTruthStep.count())};
  if (random.chance(make.spec.grouped_share)) rig.fleet = 1 + static_cast<int>(random.below(kFleets));

  Random sender(seed_, Stream::kSender, vehicle);
  rig.thinned = sender.chance(senders_.thinned_share) || make.spec.thinned;
  const float slow_hz = std::array{1.0F, 2.0F, 3.0F, 5.0F}[sender.below(4)];
  rig.rate_hz = sender.chance(senders_.slow_share) ? slow_hz : make.spec.rate_hz;
  rig.candid = sender.chance(senders_.candid_share);
  rig.survey_every = make.spec.log ? 1 : senders_.survey_every;
  rig.keenness = sender.uniform(0.8F, 1.2F);
  return rig;
}

}  // namespace harborline::sim
