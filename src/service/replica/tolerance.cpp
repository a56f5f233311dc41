#include "replica/tolerance.h"

#include <algorithm>

#include "replica/timing.h"

namespace harborline::replica {

void Tolerance::leader_changed(Instant now) { warming_until_ = now + kWarmUp; }

void Tolerance::heard(NodeId node, Instant now) {
  if (deposed_ && deposed_->leader == node) {
    if (now - deposed_->sent < kLongestBusySpell) calm_until_ = now + kCalm;
    note_delay(now - deposed_->sent, now);
    deposed_.reset();
  }
  if (!unanswered_ || unanswered_->leader != node) return;
  note_delay(now - unanswered_->sent, now);
  unanswered_.reset();
}

void Tolerance::note_delay(Duration delay, Instant now) {
  if (delay > kLongestDelay) return;
  const bool prolongs_calm = wants_calm(now) && delay >= kFewestProbes * kProbeInterval;
  if (prolongs_calm) calm_until_ = now + kCalm;
  if (now < remembered_until_ && delay < longest_delay_) return;
  longest_delay_ = delay;
  remembered_until_ = std::max(remembered_until_, prolongs_calm ? calm_until_ : now + kDelayMemory);
}

int Tolerance::probes(Instant now) const {
  if (now < warming_until_) return kProbesInWarmUp;
  if (now >= remembered_until_) return kFewestProbes;
  return std::clamp(static_cast<int>(2 * longest_delay_ / kProbeInterval), kFewestProbes, kMostProbes);
}

}  // namespace harborline::replica
