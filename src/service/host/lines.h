#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>

#include "host/context.h"

namespace harborline::host {

// Over a longer round trip no neighbour's view is in time, and no member keeps up with the rounds.
inline constexpr Duration kTooSlowTrip = 100ms;

// By more than a busy processor or a jitter explains.
bool is_much_quicker(Duration one, Duration other);

// This lane's round trips to other nodes. It measures only those that it is asked to.
class Lines {
 public:
  static constexpr Duration kBroken = 1h;

  explicit Lines(Context& context) : context_(context) {}

  // Sends a Locate for a region that the node should have a seat in.
  void ask(NodeId node, RegionId region, Instant now, bool wants_reach = false);
  void on_answer(NodeId from, const peer::Route& answer, Instant now);
  void link_lost(NodeId node) { lines_[node].is_in_doubt = true; }

  // The quickest of the last few seconds, which a busy machine hardly lengthens. Nothing if none is known.
  std::optional<Duration> trip(NodeId node, Instant now) const;
  // It has not answered since a question or a break.
  bool is_in_doubt(NodeId node) const;
  // What a commit among these members would wait for, if this node led them.
  std::optional<Duration> trip_to_majority(const std::vector<NodeId>& members, Instant now) const;

 private:
  struct Spell {
    Instant began{-1h};
    Duration quickest{};
  };
  struct Line {
    std::array<Spell, 2> spells;  // The newest first.
    std::optional<Instant> unanswered_since;
    bool is_in_doubt = false;
  };

  Context& context_;
  absl::flat_hash_map<NodeId, Line> lines_;
};

}  // namespace harborline::host
