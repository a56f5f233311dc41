#include "calibrate/census.h"

#include "trust/two_tier.h"

namespace harborline::calibrate {
namespace {

using fusion::Family;
using trust::Finding;
using trust::Look;

constexpr Limit kLimitsPerFamily = 2;  // Misses, and then ghosts.
constexpr Limit kMovedLimit = kLimitCount - 2;
constexpr Limit kMislabelLimit = kLimitCount - 1;
// A run with no look for this long is over.
constexpr float kRunGapS = 2;
constexpr std::uint64_t kReadConditionsEvery = 1000;  // Reports.

// The limit that a disagreement counts against, if judgement would count it in full.
std::optional<Limit> limit_for(const Look& look, const trust::Weighed& weighed) {
  const Limit family = raw(fusion::family_of(look.object)) * kLimitsPerFamily;
  // A miss's own clarity says how far it departs from the default model, which is the thing being replaced.
  if (weighed.kind == FlagKind::kHidden) return look.open ? std::optional(family) : std::nullopt;
  if (weighed.kind == FlagKind::kPhantom) return look.sureness > 0 ? std::optional(family + 1) : std::nullopt;
  if (std::max(look.clarity, look.clarity_after_jump) < 1) return std::nullopt;
  return look.finding == Finding::kMoved ? kMovedLimit : kMislabelLimit;
}

}  // namespace

std::span<float> limits_in(trust::SensorModel& model, Limit limit) {
  if (limit >= kMovedLimit) return {limit == kMovedLimit ? &model.moved_limit_s : &model.mislabel_limit_s, 1};
  trust::FamilyModel& family = model.families[limit / kLimitsPerFamily];
  return limit % kLimitsPerFamily == 0 ? std::span<float>(family.miss_limit_s)
                                       : std::span(&family.ghost_limit_s, 1);
}

CensusTaker::~CensusTaker() {
  for (const auto& [vehicle, runs] : open_) {
    for (const Run& run : runs) close(vehicle, run);
  }
}

void CensusTaker::close(VehicleId vehicle, const Run& run) {
  ++census_.runs[run.limit][vehicle][std::max(static_cast<int>(std::lround(run.length_s / kReportS)), 1)];
}

void CensusTaker::read_conditions(const trust::Conditions& conditions) {
  for (std::size_t family = 0; family < fusion::kFamilyCount; ++family) {
    for (std::size_t band = 0; band < fusion::kBandCount; ++band) {
      census_.open_misses[family][band] += conditions.eyesight().open_misses()[family][band];
    }
  }
  census_.position_sigma_m += {1, conditions.position_sigma_m(Family::kCar)};
  census_.size_sigma += {1, conditions.size_sigma(Family::kCar)};
  census_.ghost_returns += conditions.ghost_returns();
}

void CensusTaker::examine(const trust::Examination& examination, trust::Dossier& dossier,
                          std::vector<trust::Conviction>& /*convictions*/) {
  // The two tiers run too, since ghosts' returns are counted there, but nobody loses weight.
  std::vector<trust::Conviction> ignored;
  trust::TwoTier().examine(examination, dossier, ignored);
  dossier.trust = trust::kNewcomerTrust;

  const float step_s = trust::step_of(examination);
  census_.vehicles[examination.vehicle] += step_s;
  if (++reports_ % kReadConditionsEvery == 0) read_conditions(examination.conditions);
  trust::SensorModel model = examination.model;
  std::vector<Run>& runs = open_[examination.vehicle];
  for (Run& run : runs) run.quiet_s += step_s;
  for (const Look& look : examination.looks) {
    const trust::Weighed weighed = weigh(look, model);
    auto run = std::ranges::find(runs, look.track, &Run::track);
    if (weighed.verdict == trust::Verdict::kAgrees && run != runs.end()) run->quiet_s = kRunGapS;
    const auto limit =
        weighed.verdict == trust::Verdict::kDisagrees ? limit_for(look, weighed) : std::nullopt;
    if (!limit) continue;
    if (run == runs.end()) run = runs.insert(run, {look.track});
    // A look whose limit is stretched counts for as much less.
    const float share = limits_in(model, *limit).front() / weighed.limit_s;
    // A ghost lasts while nobody can look, too.
    const bool ghost = weighed.kind == FlagKind::kPhantom;
    *run = {look.track, *limit,
            ghost ? std::max(run->length_s, share * look.lasted_s) : run->length_s + share * step_s};
  }
  std::erase_if(runs, [&](const Run& run) {
    if (run.quiet_s >= kRunGapS) close(examination.vehicle, run);
    return run.quiet_s >= kRunGapS;
  });
}

}  // namespace harborline::calibrate
