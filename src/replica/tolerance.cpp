#include "replica/tolerance.h"

#include <algorithm>

#include "replica/timing.h"

namespace harborline::replica {

void Tolerance::leader_changed(Instant now) { warming_until_ = now + kWarmUp; }

void Tolerance::heard(NodeId node, Instant now) {
  if (deposed_ && deposed_->leader == node) {
    if (now - deposed_->sent < kLongestBusySpell) {
      needless_again_ = wants_calm(now);
      calm_until_ = now + kCalm;
    }
    deposed_.reset();
  }
  if (!unanswered_ || unanswered_->leader != node) return;
  const Duration delay = now - unanswered_->sent;
  unanswered_.reset();
  // A much longer silence was a fault, and says nothing of the load.
  if (delay > 2 * kMostProbes * kProbeInterval) return;
  if (wants_calm(now) && delay >= kFewestProbes * kProbeInterval) calm_until_ = now + kCalm;
  if (now >= remembered_until_ || delay >= longest_delay_) {
    longest_delay_ = delay;
    remembered_until_ = now + kDelayMemory;
  }
}

int Tolerance::probes(Instant now) const {
  if (wants_calm(now)) return needless_again_ ? kProbesInCalm : kMostProbes;
  if (now < warming_until_) return kMostProbes;
  if (now >= remembered_until_) return kFewestProbes;
  return std::clamp(static_cast<int>(2 * longest_delay_ / kProbeInterval), kFewestProbes, kMostProbes);
}

}  // namespace harborline::replica
