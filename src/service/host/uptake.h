#pragma once

#include <map>

#include "base/time.h"
#include "wire/messages.h"

namespace harborline::host {

// Whether a leader's vehicles take its scenes. It may commit and answer, and still serve nobody: every answer
// may be late or lost, or be numbered below what a restored disk has forgotten that it sent. Each request
// names the last frame that its vehicle took, which shows all of these. Only `status` goes by it.
class Uptake {
 public:
  void sent_fresh(SegmentId segment, FrameNumber frame) {
    sent_.try_emplace(segment, Frames{frame}).first->second.last = frame;
  }

  void heard(const std::optional<wire::Acknowledged>& taken, Instant now) {
    const auto sent = taken ? sent_.find(taken->segment) : sent_.end();
    const bool is_news =
        sent != sent_.end() && sent->second.untaken <= taken->frame && taken->frame <= sent->second.last;
    if (is_news) sent->second.untaken = FrameNumber{raw(taken->frame) + 1};
    if (is_news || now - last_heard_ >= kPatience) {
      in_vain_ = 0;
      in_vain_since_ = now;
    }
    ++in_vain_;
    last_heard_ = now;
  }

  bool serves_nobody(Instant now) const {
    return in_vain_ >= kFewestReports && last_heard_ - in_vain_since_ >= kPatience &&
           now - last_heard_ < kPatience;
  }

 private:
  // Longer than the slowest sender's interval. Shorter tells an operator sooner.
  static constexpr Duration kPatience = 2s;
  // A vehicle's first report names no frame, so a few passing ones show nothing.
  static constexpr std::uint64_t kFewestReports = 10;

  struct Frames {
    FrameNumber untaken{};  // No vehicle has named this one, or a later one.
    FrameNumber last{};
  };

  std::map<SegmentId, Frames> sent_;
  std::uint64_t in_vain_ = 0;
  Instant in_vain_since_;
  Instant last_heard_;
};

}  // namespace harborline::host
