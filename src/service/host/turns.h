// Who is served when a lane can't serve everyone.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <bit>
#include <deque>
#include <functional>
#include <map>

#include "host/peer_messages.h"

namespace harborline::host {

// The reports that wait in an overloaded lane. Regions are served in rotation, so a small one keeps its whole
// service beside a full one. In a region, the vehicle that has missed the most reports goes first. So each is
// served at a steady fraction of its rate, and is a witness as any slow sender is.
// No step's cost grows with the number of vehicles.
class Turns {
 public:
  // A report that has waited this long for its turn is dropped. Longer rides out a longer round's work, and
  // leaves the radio less of the deadline.
  static constexpr Duration kLongestWait = 100ms;
  // A vehicle is located again this long before that runs out. Longer locates more often, and shorter opens
  // more reports only for that.
  static constexpr Duration kLocateAhead = 600ms;

  // Whether a report that arrived then has any chance of a turn. It need not have been opened, since the
  // answer changes nothing.
  bool has_chance(VehicleId vehicle, RegionId region, Instant arrived, Instant now) const;
  // Whether a report of the vehicle for that region was lately opened, and offered to add().
  bool is_located(VehicleId vehicle, RegionId region, Instant now) const;
  // Returns why not, if it has none.
  std::optional<Refusal> add(PendingReport report, Instant now);
  std::size_t size() const { return size_; }
  // There must be one.
  PendingReport take();
  // Removes those that have waited too long.
  void expire(Instant now, const std::function<void(const PendingReport&)>& on_drop);

  // Notes that the report is served or relayed. False if another of its vehicle's has just had the turn.
  bool spend(const PendingReport& report);
  void set_suspect(VehicleId vehicle, bool is_suspect);
  void sweep(Instant now);

 private:
  // A rank is the number of tenths of a second since the vehicle's last turn.
  static constexpr int kHighestRank = 20;

  struct Vehicle {
    Instant answered;  // When the report of its last turn arrived.
    Instant judged;    // The same, or its last extra turn.
    Instant heard;
    Instant located_until = Instant::min();  // These three are of its last report that was opened.
    std::optional<std::uint32_t> sequence;
    RegionId region{};
    bool is_suspect = false;
    bool was_answered_for_a_copy = false;

    bool is_located(RegionId in, Instant now) const { return in == region && now < located_until; }
  };

  // One region's reports, by rank, and then in the order that they came.
  struct Line {
    std::array<std::deque<PendingReport>, kHighestRank + 1> ranks;
    std::uint32_t occupied = 0;  // A bit for each rank.

    int top() const { return std::bit_width(occupied) - 1; }
  };

  static int rank_of(Instant last_turn, Instant arrived);
  static bool is_due_an_extra_turn(const Vehicle& vehicle, Instant arrived);
  Vehicle& vehicle_of(const PendingReport& report);
  bool is_outranked(RegionId region, int rank, Instant now) const;
  Line& next_line();

  absl::flat_hash_map<VehicleId, Vehicle> vehicles_;
  std::map<RegionId, Line> lines_;
  std::deque<PendingReport> extra_turns_;
  std::size_t size_ = 0;
  RegionId serving_{};
  int run_left_ = 0;
  int since_extra_turn_ = 0;
};

}  // namespace harborline::host
