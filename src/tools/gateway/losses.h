#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <atomic>
#include <bit>
#include <mutex>

#include "base/ids.h"
#include "base/time.h"

namespace harborline::gateway {

// When messages were last lost through no fault of their senders. A thinned list doesn't repeat what it gave
// in those, and must not be taken to hide it. All of a gateway's threads share one.
class Losses {
 public:
  // A bit for each. Any more share them.
  using Inputs = std::uint64_t;
  static constexpr std::size_t kInputs = 64;

  Losses(std::size_t members, Instant started) : last_(started), of_members_(members) {}

  // Any sender's may have been lost, up to now.
  void note(Instant now) { last_ = now; }
  void note(std::size_t member, Instant now) { of_members_[member] = now; }
  // The same, of those that come by one input.
  void note_on_input(std::size_t input, Instant now) { of_inputs_[input % kInputs] = now; }
  Instant last_on(Inputs inputs) const {
    Instant last;
    for (; inputs != 0; inputs &= inputs - 1)
      last = std::max(last, of_inputs_[std::countr_zero(inputs)].load());
    return last;
  }
  Instant last(std::size_t member) const { return std::max(last_.load(), of_members_[member].load()); }

  // The gateway itself had no room for a message, and can't tell whose it was.
  void note_drop(Instant now) { last_drop_ = now; }
  Instant last_drop() const { return last_drop_; }

  // For another list of members, while no other thread calls.
  void renumber(std::size_t members) {
    for (const auto& lost : of_members_) last_ = std::max(last_.load(), lost.load());
    of_members_ = std::vector<std::atomic<Instant>>(members);
  }

  // A message came too late. One sender can bring that about, so it takes several in a region to show a
  // stall.
  void note_late(RegionId region, std::uint64_t sender, Instant now);
  bool was_stalled(RegionId region, Instant when) const;

 private:
  struct Lateness {
    std::vector<std::pair<std::uint64_t, Instant>> senders;  // The last few, the latest last.
    Instant stalled{-1h};
  };

  std::atomic<Instant> last_;
  std::atomic<Instant> last_drop_{Instant{-1h}};
  std::vector<std::atomic<Instant>> of_members_;
  std::array<std::atomic<Instant>, kInputs> of_inputs_{};
  mutable std::mutex mutex_;
  absl::flat_hash_map<RegionId, Lateness> regions_;
};

// Tells when one input has been silent, though several senders kept it busy. Whatever carries their
// messages, such as a broker or a bridge to one, has then lost them.
class Pulse {
 public:
  bool follows_silence(std::size_t member, Instant now);

 private:
  // The last to be heard, the latest first. So many can excuse each other by pausing, if no other shares
  // their input.
  std::array<std::pair<std::size_t, Instant>, 3> last_{
      {{SIZE_MAX, Instant{-1h}}, {SIZE_MAX, Instant{-2h}}, {SIZE_MAX, Instant{-3h}}}};
  Instant busy_since_;
  std::int64_t messages_ = 0;  // Since then.
};

}  // namespace harborline::gateway
