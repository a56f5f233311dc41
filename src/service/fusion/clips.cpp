#include "fusion/clips.h"

#include <functional>

#include "base/contains.h"
#include "witnesses/others.h"

namespace harborline::fusion {
namespace {

using sight::Listing;
using sight::Look;

// A flood of reports doesn't shorten a clip.
constexpr Duration kLeastSampleGap = 80ms;
// A pair is of a track or a clip this near, and a moved object's claim is within the second.
constexpr float kSamePlaceM = 3;
constexpr float kMovedWithinM = 10;
// A box this near the line of sight may have blocked it.
constexpr float kNearSightLineM = 1.5F;

Sighting box_of(const sight::Figure& figure) {
  return {figure.kind, figure.position, size_or_typical(figure.size, figure.kind),
          figure.axis == Vec2{} ? std::nullopt : std::optional(degrees_of(heading_along(figure.axis)))};
}

Sighting sighting_of(const sight::Figure& figure) {
  Sighting sighting = box_of(figure);
  if (figure.has_velocity) sighting.velocity = figure.velocity;
  return sighting;
}

const Look* nearest(std::span<const Look> looks, Vec2 place, float within_m, auto suits) {
  const Look* best = nullptr;
  for (const Look& look : looks) {
    if (norm_squared(look.reference.position - place) >= square(within_m) || !suits(look)) continue;
    within_m = norm(look.reference.position - place);
    best = &look;
  }
  return best;
}

// The boxes that come nearest to the line of sight.
std::vector<Sighting> occluders(const sight::Examination& examination, Vec2 place, const Look* subject) {
  const Vec2 line = place - examination.position;
  const float range_m = norm(line);
  const Vec2 ahead = line * (1 / std::max(range_m, 0.1F));
  std::vector<std::pair<float, const Look*>> near;
  for (const Look& look : examination.looks) {
    const sight::Figure& figure = look.reference;
    const Vec2 offset = figure.position - examination.position;
    const Size size = size_or_typical(figure.size, figure.kind);
    const float clearance_m =
        std::abs(cross(offset, ahead)) - (std::abs(cross(figure.axis, ahead)) * size.length + size.width) / 2;
    if (&look != subject && look.listing != Listing::kOwnBody && (look.others.seen > 0 || claims(look)) &&
        dot(offset, ahead) > 0 && dot(offset, ahead) < range_m && clearance_m < kNearSightLineM)
      near.emplace_back(clearance_m, &look);
  }
  std::ranges::sort(near);
  near.resize(std::min(near.size(), kMaxOccluders));
  std::vector<Sighting> boxes;
  boxes.reserve(near.size());
  for (const auto& [clearance_m, look] : near) boxes.push_back(box_of(look->reference));
  return boxes;
}

EvidenceSample sample_of(const Moment& moment, Vec2 place, FlagKind kind) {
  const sight::Examination& examination = moment.examination;
  const sight::Reach& reach = moment.verdict.reach;
  const auto is_real = [](const Look& look) { return look.others.seen > look.others.missed; };
  const auto is_lone = [&](const Look& look) { return claims(look) && !is_real(look); };
  const float within_m = kind == FlagKind::kAltered ? kMovedWithinM : kSamePlaceM;
  const Look* subject = nearest(examination.looks, place, within_m, [&](const Look& look) {
    return is_real(look) != (kind == FlagKind::kPhantom);
  });
  EvidenceSample sample{.standpoint = examination.position,
                        .trust = moment.dossier.trust,
                        .heading_deg = degrees_of(heading_along(examination.ahead)),
                        .range_m = reach.range_m,
                        .fov_deg = 2 * reach.half_fov_deg,
                        .occluders = occluders(examination, place, subject)};
  if (subject == nullptr) return sample;
  const Denial* denial = claims(*subject) ? moment.denials.find(subject->claim.position) : nullptr;
  sample.witnesses =
      denial != nullptr ? denial->witnesses : witnesses::testimonies(moment.tracker, *subject, kind);
  if (is_real(*subject)) sample.reference = sighting_of(subject->reference);
  const Look* claimed = claims(*subject)             ? subject
                        : kind == FlagKind::kAltered ? nearest(examination.looks, place, within_m, is_lone)
                                                     : nullptr;
  if (claimed != nullptr) sample.claimed = sighting_of(claimed->claim);
  return sample;
}

// Those who last contradicted the suspect. A refutation outlasts its witnesses' view by a moment.
std::vector<VehicleId> latest_witnesses(const auto& samples, FlagKind kind, auto sample_in) {
  std::vector<VehicleId> witnesses;
  for (auto one = samples.rbegin(); one != samples.rend() && witnesses.size() < 2; ++one) {
    for (const Testimony& testimony : sample_in(*one).witnesses) {
      if (testimony.saw == (kind != FlagKind::kPhantom) && !contains(witnesses, testimony.vehicle))
        witnesses.push_back(testimony.vehicle);
    }
  }
  return witnesses;
}

}  // namespace

std::vector<Clips::Clip>::iterator Clips::find(Vec2 position, FlagKind kind) {
  const auto distance_m = [&](const Clip& clip) {
    return norm(clip.position - position) + static_cast<float>(clip.kind != kind);
  };
  const auto best = std::ranges::min_element(clips_, {}, distance_m);
  return best != clips_.end() && distance_m(*best) < kSamePlaceM ? best : clips_.end();
}

void Clips::lapse_unnamed_refutations(std::span<judge::Pair> pairs) {
  const auto sample_in = [](const auto& timed) -> const EvidenceSample& { return timed.second; };
  for (judge::Pair& pair : pairs) {
    if (pair.lie != judge::Lie::kPhantom || pair.is_flagged() || !pair.second_tier()) continue;
    const auto clip = find(pair.position, pair.kind());
    if (clip == clips_.end() || latest_witnesses(clip->samples, pair.kind(), sample_in).size() < 2)
      pair.unsaved.uncontradicted_s = INFINITY;
  }
}

std::vector<FlagEvidence> Clips::record(const Moment& moment) {
  const std::vector<judge::Conviction>& convictions = moment.verdict.convictions;
  std::vector<Clip> open;
  for (const judge::Pair& pair : moment.dossier.pairs) {
    const bool convicted = std::ranges::count(convictions, pair.serial, &judge::Conviction::serial) > 0;
    if (!(pair.second_tier() || pair.is_pending()) || (pair.is_flagged() && !convicted)) continue;
    Clip& clip = open.emplace_back(Clip{pair.position, pair.kind()});
    const auto last = find(pair.position - pair.velocity * moment.examination.moved_s, pair.kind());
    if (last != clips_.end()) {
      clip.samples = std::move(last->samples);
      clips_.erase(last);
    }
    const bool due = clip.samples.empty() || moment.now - clip.samples.back().first >= kLeastSampleGap;
    if (!(convicted || (due && pair.quiet_s == 0))) continue;
    if (clip.samples.size() == kMaxEvidenceSamples) clip.samples.pop_front();
    EvidenceSample& sample =
        clip.samples.emplace_back(moment.now, sample_of(moment, pair.position, pair.kind())).second;
    sample.sum = pair.sum();
    sample.pair_score = pair.score();
  }
  clips_ = std::move(open);
  std::vector<FlagEvidence> flags;
  flags.reserve(convictions.size());
  for (const judge::Conviction& conviction : convictions) flags.push_back(evidence(moment, conviction));
  return flags;
}

FlagEvidence Clips::evidence(const Moment& moment, const judge::Conviction& conviction) {
  const Identity& suspect = moment.examination.sender;
  FlagEvidence evidence{.flag = {.vehicle = suspect.vehicle,
                                 .serial = conviction.serial,
                                 .kind = conviction.kind,
                                 .object = conviction.object,
                                 .position = conviction.position,
                                 .hold = conviction.hold,
                                 .make = suspect.make,
                                 .group = suspect.group},
                        .factors = conviction.factors};
  if (const auto clip = find(conviction.position, conviction.kind); clip != clips_.end()) {
    for (const auto& [time, sample] : clip->samples)
      evidence.samples.emplace_back(sample).before_flag = moment.now - time;
  }
  if (evidence.samples.empty() || evidence.samples.back().before_flag > 0s)
    evidence.samples.push_back(sample_of(moment, conviction.position, conviction.kind));
  evidence.flag.witnessed_by = latest_witnesses(evidence.samples, conviction.kind, std::identity{});
  return evidence;
}

}  // namespace harborline::fusion
