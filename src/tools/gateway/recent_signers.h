#pragma once

#include "base/time.h"
#include "wire/signers.h"

namespace harborline::gateway {

// The pseudonyms that a sender's reports rest on. A report is made of more than its own message: of parts,
// and of the sensors and places that earlier ones gave. So a thief's messages must not leave a trace under
// the owner's pseudonym.
class RecentSigners {
 public:
  void note(const wire::Signers& signer, Instant now) {
    if (signer.latest != latest_.latest) {
      latest_.earlier = latest_.latest;
      earlier_until_ = latest_until_;
    }
    latest_ = {signer.floor, signer.latest, latest_.earlier};
    latest_until_ = now + kLeavesATraceFor;
  }

  std::optional<wire::Signers> at(Instant now) const {
    if (now >= latest_until_) return std::nullopt;
    return wire::Signers{latest_.floor, latest_.latest,
                         now < earlier_until_ ? latest_.earlier : std::nullopt};
  }

 private:
  // A sender describes its sensors again within this. Its owner is refused for as long after a thief.
  static constexpr Duration kLeavesATraceFor = 1100ms;

  wire::Signers latest_;
  Instant latest_until_ = Instant::min();
  Instant earlier_until_ = Instant::min();
};

}  // namespace harborline::gateway
