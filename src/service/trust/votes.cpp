#include "trust/votes.h"

#include "base/ramp.h"
#include "trust/likeness.h"

namespace harborline::trust {
namespace {

// The nats are the log ratio of how often each goes with the miss of a phantom, and of a real person.
constexpr float kScreenedNats = 1.5F;  // It lists something nearly in the way.
constexpr float kBesideTheLineM = 1.3F;
constexpr float kSeenPastNats = 0.7F;  // It sees something beyond, on the same line.
constexpr float kSameLineTangent = 0.06F;
constexpr float kBlockedNats = 4;              // It misses much of what witnesses see in its view:
constexpr float kBlockedShare[]{0.15F, 0.5F};  // from this share, and in full.
constexpr float kLeastMissNats = 2;            // That counts for that share.

float missed_share(std::span<const Look> looks) {
  float missed = 0;
  float all = 1;
  for (const Look& look : looks) {
    if (!is_witnessed(look.others)) continue;
    missed += look.miss_nats >= kLeastMissNats ? 1 : 0;
    all += look.miss_nats >= kLeastMissNats || look.listing != Listing::kNone ? 1 : 0;
  }
  return missed / all;
}

float line_of_sight_nats(const Examination& examination, const Look& missed) {
  const Vec2 offset = missed.reference.position - examination.position;
  const float range_m = norm(offset);
  const Vec2 way = offset * (1 / range_m);
  bool screened = false;
  bool seen_past = false;
  for (const Look& look : examination.looks) {
    if (look.listing != Listing::kListed) continue;
    const float along_m = dot(look.claim.position - examination.position, way);
    const float across_m = std::abs(cross(look.claim.position - examination.position, way));
    screened |= along_m > 0 && along_m < range_m && across_m < kBesideTheLineM &&
                (is_small(missed.reference) || !is_small(look.claim));
    seen_past |= along_m > range_m && across_m < along_m * kSameLineTangent && look.others.seen > 0;
  }
  return (seen_past ? kSeenPastNats : 0) - (screened ? kScreenedNats : 0);
}

}  // namespace

void weigh_votes(const Examination& examination) {
  std::optional<float> blocked_nats;
  for (Look& look : examination.looks) {
    if (look.miss_nats <= kSharedNats || look.others.seen >= 2) continue;
    if (!blocked_nats)
      blocked_nats = kBlockedNats * ramp(missed_share(examination.looks), kBlockedShare[0], kBlockedShare[1]);
    const float nats = look.miss_nats + line_of_sight_nats(examination, look) - *blocked_nats;
    look.miss_nats = std::clamp(nats, kLeastVoteNats, kMostNats);
    look.covered &= look.miss_nats >= kCoveredNats;
  }
}

}  // namespace harborline::trust
