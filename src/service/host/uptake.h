#pragma once

#include <map>

#include "base/time.h"
#include "wire/messages.h"

namespace harborline::host {

// Whether a leader's vehicles take its scenes. It may commit and answer, and still serve nobody: every answer
// may be late or lost, or be numbered below what a restored disk has forgotten that it sent. Each request
// names the last frame that its vehicle took, which shows all of these.
class Uptake {
 public:
  void sent_fresh(SegmentId segment, FrameNumber frame) {
    sent_.try_emplace(segment, Frames{frame}).first->second.last = frame;
  }

  void heard(const wire::Request& request, Instant now) {
    const auto& taken = request.acknowledged;
    const auto sent = taken ? sent_.find(taken->segment) : sent_.end();
    const bool is_news =
        sent != sent_.end() && sent->second.untaken <= taken->frame && taken->frame <= sent->second.last;
    if (is_news) sent->second.untaken = FrameNumber{raw(taken->frame) + 1};
    if (is_news || now - last_heard_ >= kPatience) {
      in_vain_ = 0;
      in_vain_since_ = now;
      first_ = {request.sender.vehicle, request.sequence};
    }
    has_served_ |= is_news;
    if (request.sender.vehicle == first_.vehicle) first_.further_reports = request.sequence - first_.sequence;
    ++in_vain_;
    last_heard_ = now;
  }

  bool serves_nobody(Instant now) const {
    // A change of leader must not make a region look served for the whole patience again.
    const bool is_evident = !has_served_ && first_.further_reports >= kFewestOfOne;
    return in_vain_ >= kFewestReports &&
           last_heard_ - in_vain_since_ >= (is_evident ? kPatience / 4 : kPatience) &&
           now - last_heard_ < kPatience;
  }

 private:
  // Longer than the slowest sender's interval. Shorter tells an operator sooner.
  static constexpr Duration kPatience = 2s;
  // A vehicle's first report names no frame, so a few passing ones show nothing.
  static constexpr std::uint64_t kFewestReports = 10;
  static constexpr std::uint32_t kFewestOfOne = 5;

  // The first of those that have reported in vain.
  struct Reporter {
    VehicleId vehicle{};
    std::uint32_t sequence = 0;
    std::uint32_t further_reports = 0;
  };

  struct Frames {
    FrameNumber untaken{};  // No vehicle has named this one, or a later one.
    FrameNumber last{};
  };

  std::map<SegmentId, Frames> sent_;
  std::uint64_t in_vain_ = 0;
  Reporter first_;
  bool has_served_ = false;
  Instant in_vain_since_;
  Instant last_heard_;
};

}  // namespace harborline::host
