#include "fusion/denials.h"

#include "base/codec.h"
#include "judge/parameters.h"
#include "sight/ballot.h"

namespace harborline::fusion {
namespace {

// Those of a few reports.
constexpr std::size_t kMostKept = 4 * judge::kMaxPairs;

}  // namespace

bool is_denied(const sight::Look& look, std::span<const sight::Look> looks) {
  return look.listing == sight::Listing::kListed && sight::is_refuted(look.others) &&
         std::ranges::none_of(looks, [&](const sight::Look& other) {
           return &other != &look && other.others.seen >= 2 &&
                  confusable(other.reference.kind, look.claim.kind) &&
                  norm_squared(other.reference.position - look.claim.position) < square(2 * sight::kCrowdM);
         });
}

void Denials::add(ByteView packed, Instant now) {
  std::optional<Denial> denial = decode<Denial>(packed);
  if (!denial || denial->witnesses.size() > kMaxTestimonies) return;
  if (heard_.size() == kMostKept) heard_.erase(heard_.begin());
  heard_.push_back({std::move(*denial), now});
}

void Denials::begin(const tracker::View& view, Instant now) {
  std::erase_if(heard_,
                [&](const Heard& one) { return now - one.at > view.next_within + tracker::kVoteGrace; });
  for (Heard& one : heard_) one.age_s = tracker::in_seconds(now - one.at);
}

// A phantom need not move as it claims to.
const Denial* Denials::find(Vec2 place) const {
  const auto found = std::find_if(heard_.rbegin(), heard_.rend(), [&](const Heard& one) {
    const Vec2 offset = place - one.denial.position;
    return std::min(norm(offset), norm(offset - one.denial.velocity * one.age_s)) < sight::kPairGateM;
  });
  return found != heard_.rend() ? &found->denial : nullptr;
}

}  // namespace harborline::fusion
