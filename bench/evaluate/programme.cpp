#include "evaluate/programme.h"

namespace harborline::evaluate {
namespace {

using holdout::Grade;
using Scripts = std::vector<std::string>;

constexpr std::uint64_t kSeedsPerStudy = 10'000;
constexpr double kDriveS = 600;
constexpr double kShortDriveS = 120;
constexpr double kLiesRunS = 30;
// Their lies are staggered, and only those yet to lie count as witnesses.
constexpr float kLiarShare = 0.25F;

// The scripts that the targets name, in each source's own words.
struct Cast {
  Source source;
  std::string name;
  Scripts first;   // The hidden truck, the phantom pedestrian and the moved object.
  Scripts second;  // The others that have a target.
  Scripts handoffs;
};

std::array<Cast, 4> casts() {
  const Scripts first{"hidden_truck", "phantom_pedestrian", "moved_car"};
  const Scripts second{"flashed_phantom",  "hidden_near_car",        "hidden_near_pedestrian", "resized_car",
                       "reclassified_car", "half_time_hidden_truck", "half_time_phantom"};
  return {{{Source::kSimulator,
            "simulator",
            {"hidden-truck", "phantom-pedestrian", "moved-car"},
            {"phantom-once-a-second", "hidden-car", "hidden-pedestrian", "resized-car", "reclassified-car",
             "on-off", "phantom-half"},
            {"across-boundary", "phantom-across-boundary"}},
           {Source::kHeldOut, "held-out", first, second, {"hidden_truck_at_handoff", "phantom_at_handoff"}},
           {Source::kFlatland, "flatland", first, second, {}},
           {Source::kRaycast, "raycast", first, second, {}}}};
}

class Planner {
 public:
  Planner(std::uint64_t first_seed, double scale) : seed_(first_seed), scale_(scale) {}

  void plan(const Cast& cast) {
    add(cast, "production/drives", kDriveS).vehicles = scaled(1500);
    Study& lies = add(cast, "production/lies", kLiesRunS);
    want(lies, scripts_of(cast.source), 40);
    want(lies, cast.handoffs, 100);
    want(lies, cast.second, 300);
    want(lies, cast.first, 300);

    add(cast, "research-defaults/drives", kDriveS, Grade::kResearch).vehicles = scaled(200);
    Study& research_drives = add(cast, "research/drives", kDriveS, Grade::kResearch);
    research_drives.calibrated = true;
    research_drives.vehicles = scaled(750);
    Study& research_lies = add(cast, "research/lies", kLiesRunS, Grade::kResearch);
    research_lies.calibrated = true;
    want(research_lies, cast.second, 30);
    want(research_lies, cast.first, 60);

    if (cast.source == Source::kFlatland || cast.source == Source::kRaycast) return;
    Study& ablation_drives = add(cast, "ablation/drives", kShortDriveS);
    ablation_drives.contenders = variants::all_contenders();
    ablation_drives.vehicles = scaled(600);
    Study& ablation_lies = add(cast, "ablation/lies", kLiesRunS);
    ablation_lies.contenders = variants::all_contenders();
    want(ablation_lies, cast.first, 80);

    if (cast.source != Source::kSimulator) return;
    Study& intersection = add(cast, "intersection/drives", kDriveS);
    intersection.first.intersection = true;
    intersection.vehicles = scaled(1800);
  }

  std::vector<Study> studies;

 private:
  std::size_t scaled(int count) const { return static_cast<std::size_t>(std::ceil(scale_ * count)); }

  Study& add(const Cast& cast, const std::string& name, double duration_s, Grade grade = Grade::kProduction) {
    studies.push_back(
        {cast.name + "/" + name, {cast.source, grade, seed_, seed_, duration_s, {}, kLiarShare}});
    seed_ += kSeedsPerStudy;
    return studies.back();
  }

  void want(Study& study, const Scripts& scripts, int count) const {
    for (const std::string& script : scripts) study.lies[script] = scaled(count);
  }

  std::uint64_t seed_;
  double scale_;
};

}  // namespace

std::vector<Study> programme(std::uint64_t first_seed, double scale) {
  Planner planner(first_seed, scale);
  for (const Cast& cast : casts()) planner.plan(cast);
  return planner.studies;
}

}  // namespace harborline::evaluate
