#pragma once

#include "client/loss_meter.h"
#include "client/round_trip.h"
#include "client/sealer.h"

namespace harborline::client {

// Measures the radio, and says how each direction is to be protected. Spares answer the losses of noise. They
// would only add to those of a full cell, so there it asks for none.
class RadioGauge {
 public:
  explicit RadioGauge(wire::Random random) : random_(std::move(random)) {}

  void note_report() { ++unanswered_; }
  void note_answer();
  // What has come from a node, and if this completes an answer, what has come to it.
  void note_datagram(NodeId node, const wire::Receipt& down, const std::optional<wire::Receipt>& up,
                     Instant now);
  // A round trip, less its time at the node.
  void note_flight(Duration flight, Instant now);

  // Whether the cell seems full, and so explains a silence, since the node was heard just before.
  bool explains_silence(Instant now) const;
  // Whether the node still answers, through so long a queue that a resend would only lengthen it.
  bool is_only_slow(Instant now) const;
  // Whether so much is queued or lost on the way down that whole scenes would only keep each other out.
  bool is_choked(Instant now) const;
  // Whether a queue alone makes every scene late.
  bool is_bloated() const;
  Sealer::Protections protections(const RoundTrip& round_trip, Instant now);

 private:
  using Flights = std::array<Duration, 16>;

  Duration shortest_flight() const { return std::min(shortest_[0], shortest_[1]); }
  Flights sorted_flights() const;
  bool has_standing_queue() const;
  bool is_level() const;
  void settle_on_slower_path(Instant now);
  bool shows_congestion(const LossMeter& meter) const;
  bool was_congested(Instant now) const;
  void back_off(Instant now);

  wire::Random random_;
  LossMeter up_;
  LossMeter down_;
  NodeId source_{};
  Instant heard_;  // From that node.
  std::array<Instant, 2> next_readings_{Instant::min(), Instant::min()};
  std::uint32_t unanswered_ = 0;

  Flights flights_{};
  std::size_t flight_count_ = 0;
  std::array<Duration, 2> shortest_{Duration::max(), Duration::max()};  // In this period, and the last.
  std::array<Duration, 4> spells_{};  // The shortest of each of the last few fillings of `flights_`.
  Instant period_ends_ = Instant::min();

  Sealer::Protections given_;
  Duration pause_{};
  Instant congested_until_ = Instant::min();
  Instant paused_until_ = Instant::min();
};

}  // namespace harborline::client
