#include "corpus/draw.h"

#include <fmt/format.h>

#include "base/error.h"
#include "corpus/square.h"
#include "evaluate/conditions.h"
#include "evaluate/programme.h"
#include "sim/random.h"

namespace harborline::corpus {
namespace {

using evaluate::Order;
using evaluate::Source;
using sim::Random;
using Scripts = std::vector<std::string>;

constexpr std::array kSourceNames{"simulator", "flatland", "raycast", "validation"};
constexpr float kLongDriveShare = 0.02F;
constexpr double kLongDriveS = 600;
constexpr float kMixedShare = 0.72F;
constexpr float kUnnamedShare = 0.12F;  // Of mixed fleets.
constexpr float kLiarShare = 0.2F;
constexpr float kRestlessLiarShare = 0.25F;
constexpr std::uint64_t kSquaresToAStreet = 3;  // Each costs a hundredth as much.

// The rest of the simulator's are for other parts of the judge: positions, clocks, identities and silences.
const Scripts kSimulated{"colluders",
                         "colluders-hiding",
                         "enlarged-occluder",
                         "false-field-of-view",
                         "false-range",
                         "false-velocity",
                         "hidden-a-quarter",
                         "hidden-car",
                         "hidden-half",
                         "hidden-once-a-second",
                         "hidden-pedestrian",
                         "hidden-three-quarters",
                         "huge-sigma",
                         "invented-occluder",
                         "low-confidence",
                         "moved-car",
                         "new-track-ids",
                         "on-off",
                         "phantom-a-quarter",
                         "phantom-half",
                         "phantom-once-a-second",
                         "reclassified-car",
                         "reclassified-truck",
                         "resized-car",
                         "shrunken-truck",
                         "truck-never-reported"};

Scripts draw_scripts(Source source, Random& random) {
  const bool simulated = source == Source::kSimulator;
  const Scripts others = simulated ? kSimulated : evaluate::scripts_of(source);
  Scripts scripts;
  for (int round = 0; round < 4; ++round) {
    scripts.insert(scripts.end(), 4, simulated ? "hidden-truck" : "hidden_truck");
    scripts.insert(scripts.end(), 2, simulated ? "phantom-pedestrian" : "phantom_pedestrian");
    scripts.emplace_back(simulated ? "moved-car" : "moved_car");
    for (int other = 0; other < 4; ++other) scripts.push_back(others[random.below(others.size())]);
  }
  random.shuffle(scripts);
  return scripts;
}

std::string draw_grade(Order& order, Random& random) {
  const float luck = random.uniform();
  if (order.source == Source::kValidation) {
    order.research = luck < 0.15F;
    return order.research ? "research" : "production";
  }
  if (luck < 0.66F) return "production";
  if (luck < 0.72F) {
    order.errors = 0;
    return "exact";
  }
  if (luck < 0.77F) {
    order.errors = random.uniform(0.05F, 0.7F);
    return "better";
  }
  if (luck < 0.82F) {
    order.errors = random.uniform(1.2F, 2);
    return "worse";
  }
  order.research = luck < 0.95F;
  if (luck < 0.92F) return "research";
  order.ghost_length = random.uniform(2, 8);
  return "lasting ghosts";
}

// A jam and a yard bring their own traffic.
void draw_streets(Order& order, Random& random) {
  const bool small = order.duration_s == kLongDriveS;
  const float connected =
      order.conditions == "jam" ? random.uniform(40, 80) : random.uniform(35, small ? 60 : 125);
  order.settings.push_back(
      fmt::format("city = {{spacing_m = {:.0f}, lanes = {}}}\n"
                  "traffic = {{connected = {:.0f}, unconnected = {:.0f}, truck_share = {:.2f}, "
                  "pedestrians_per_km = {:.0f}}}\n"
                  "sensors.families = {}\n"
                  "radio.loss_share = {:.3f}",
                  std::max(connected * random.uniform(5, 9), 300.0F), 2 + random.below(2), connected,
                  connected * random.uniform(0.2F, 0.8F), random.uniform(0.08F, 0.22F),
                  random.uniform(120, 400), random.chance(0.5F) ? 1 : 6,
                  order.conditions == "lossy" ? random.uniform(0.03F, 0.15F) : random.uniform(0, 0.03F)));
}

void draw_fleet(Draw& drawn, Random& random) {
  Order& order = drawn.order;
  const bool simulated = order.source == Source::kSimulator;
  const bool has_makes = simulated || order.source == Source::kRaycast;
  const bool mixed = random.chance(has_makes ? kMixedShare : 0.5F) && order.errors > 0;
  if (has_makes && (mixed || (simulated && order.errors > 0 && random.chance(0.3F)))) {
    // The last is the yard, which only the simulator has. It is drawn twice as often there.
    const std::size_t last = evaluate::kConditions.size() - 1;
    const bool has_yard = simulated && order.duration_s < kLongDriveS;
    order.conditions = evaluate::kConditions[std::min(random.below(has_yard ? last + 2 : last), last)];
  }
  if (order.conditions == "yard") order.duration_s = 50;
  if (mixed && simulated) order.scenario = "mixed-fleet";
  if (mixed && !simulated) {
    order.thinned_share = 0.4F;
    order.slow_share = 0.25F;
    order.roadside = 8;
  }
  if (simulated) draw_streets(order, random);
  drawn.unnamed = mixed && has_makes && random.chance(kUnnamedShare);
  drawn.tags["fleet"] = drawn.unnamed ? "unnamed" : mixed ? "mixed" : "one make";
  drawn.tags["conditions"] = order.conditions.empty() ? "fine" : order.conditions;
}

// The flat world has no weather of its own, and its truth knows nothing of this. So nobody lies in it.
void draw_flat_weather(Draw& drawn, Random& random) {
  evaluate::Weather& weather = drawn.order.weather;
  const std::size_t kind = random.below(3);
  *std::array{&weather.fog_m, &weather.night_m, &weather.sun_m}[kind] = random.uniform(15, 40);
  weather.onset_s = random.uniform(3, 20);
  weather.patchy = random.chance(0.3F);
  weather.soft = random.chance(0.6F);
  weather.lowering_share = random.uniform(0, 0.6F);
  drawn.tags["conditions"] = std::array{"fog", "night", "low_sun"}[kind];
  drawn.order.scripts.clear();
}

void draw_square(Draw& drawn, Random& random) {
  Order& order = drawn.order;
  const float luck = random.uniform();
  order.errors = luck < 0.35F ? 0 : 1;
  order.ghost_length = luck < 0.94F ? 1 : random.uniform(2, 6);
  order.duration_s = std::round(random.uniform(12, 40));
  order.restless = false;
  drawn.in_a_square = true;
  drawn.tags = {{"generator", "square"},
                {"grade", order.errors == 0        ? "exact"
                          : order.ghost_length > 1 ? "lasting ghosts"
                                                   : "production"},
                {"drive", "short"},
                {"fleet", "one make"},
                {"conditions", "fine"}};
}

// `evaluate` measures on the other sequences.
void draw_real_errors(Draw& drawn, const std::filesystem::path& kitti, Random& random) {
  if (kitti.empty()) throw Error("real errors need --kitti");
  Order& order = drawn.order;
  const evaluate::Sizes sizes{.kitti = kitti};
  const bool tracked = random.chance(0.7F);
  order.source = Source::kSimulator;
  order.scripts = draw_scripts(order.source, random);
  order.true_objects = false;
  draw_streets(order, random);
  order.settings.push_back(evaluate::with_real_errors(sizes, sizes.fit_sequences, tracked).settings.front());
  drawn.tags = {{"generator", tracked ? "KITTI" : "KITTI untracked"},
                {"grade", "production"},
                {"drive", order.duration_s == kLongDriveS ? "ten minutes" : "short"},
                {"fleet", "one make"},
                {"conditions", "fine"}};
}

class Drawn final : public evaluate::Recording {
 public:
  explicit Drawn(const Draw& draw) : draw_(draw), recording_(evaluate::make_recording(draw.order)) {}

  const City& city() const override { return recording_->city(); }
  bool advance(TruthFrame& truth, std::vector<RecordedReport>& reports) override {
    if (!recording_->advance(truth, reports)) return false;
    for (RecordedReport& report : reports) {
      draw_.order.weather.apply(city().plane(), static_cast<float>(seconds(steps_ * kTruthStep)), report);
      if (draw_.unnamed) report.make.clear();
    }
    ++steps_;
    return true;
  }
  std::vector<Lie> slips() override { return recording_->slips(); }
  std::string describe() const override { return recording_->describe(); }

 private:
  Draw draw_;
  std::unique_ptr<evaluate::Recording> recording_;
  int steps_ = 0;
};

}  // namespace

Draw draw(Split split, std::uint64_t number, const std::filesystem::path& kitti) {
  if (number >= kSeedsOfASplit) throw Error("a split has only {} recordings", kSeedsOfASplit);
  Draw drawn;
  Order& order = drawn.order;
  order.seed = order.make_seed = (raw(split) + 1) * kSeedsOfASplit + number;
  Random random(order.seed, sim::Stream::kCast);
  constexpr std::array kSources{Source::kSimulator, Source::kRaycast, Source::kFlatland, Source::kSimulator,
                                Source::kRaycast};
  const bool held_out = split == Split::kValidation;
  order.source =
      held_out ? Source::kValidation : kSources[number / (kSquaresToAStreet + 1) % kSources.size()];
  order.duration_s = random.chance(kLongDriveShare) ? kLongDriveS : std::round(random.uniform(50, 100));
  order.restless = split == Split::kTraining;
  order.slips = !order.restless;
  order.liar_share = order.restless ? kRestlessLiarShare : kLiarShare;
  if (split == Split::kReal) {
    draw_real_errors(drawn, kitti, random);
    return drawn;
  }
  if (!held_out && number % (kSquaresToAStreet + 1) != 0) {
    draw_square(drawn, random);
    return drawn;
  }
  order.scripts = draw_scripts(order.source, random);
  drawn.tags["generator"] = kSourceNames[raw(order.source)];
  drawn.tags["grade"] = draw_grade(order, random);
  drawn.tags["drive"] = order.duration_s == kLongDriveS ? "ten minutes" : "short";
  draw_fleet(drawn, random);
  if (order.source == Source::kFlatland && order.errors > 0 && random.chance(0.15F))
    draw_flat_weather(drawn, random);
  order.true_objects = order.roadside > 0;  // Only roadside sensors need them.
  return drawn;
}

std::unique_ptr<evaluate::Recording> open(const Draw& draw) {
  return draw.in_a_square ? make_square(draw.order) : std::make_unique<Drawn>(draw);
}

}  // namespace harborline::corpus
