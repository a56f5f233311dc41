// Matches one view's claims with the region's tracks.
#pragma once

#include <bit>

#include "fusion/voters.h"

namespace harborline::fusion {

class Associator {
 public:
  // What a track is to the latest view, besides the index of the claim that it took.
  static constexpr std::int16_t kUnclaimed = -1;
  // A sighting that took another track lies so near that it may be of this one.
  static constexpr std::int16_t kExcused = -2;

  // `slack_m` widens every gate. The vehicle's own votes must be out of the tallies.
  void match(std::span<const Claim> claims, const Voter& voter, const Tracks& tracks,
             const Forecast& forecast, float slack_m, Instant now);

  // Starts a track for each sighting that has none, and marks the twins. False if the table had no room for
  // one.
  bool start_tracks(std::span<const Claim> claims, Instant measured, Tracks& tracks, Forecast& forecast);

  Slot slot_of(std::size_t claim) const { return slot_of_[claim]; }  // kNoSlot if it has none.
  std::int16_t claim_on(Slot slot) const { return claim_on_[slot]; }

 private:
  // A track and the claims of one batch that may be near enough to it, as bits.
  struct Lead {
    std::uint64_t claims;
    Slot slot;
  };

  struct Candidate {
    float cost;
    Slot slot;
    std::int16_t claim;

    // By cost, and then slot and claim. A cost is never negative, so its bits are in its order.
    std::uint64_t rank() const {
      return std::uint64_t{std::bit_cast<std::uint32_t>(cost)} << 32 | std::uint32_t{slot} << 16 | claim;
    }
  };

  // A track on the spot of one that was claimed.
  struct Twin {
    Slot slot;
    bool apart;  // It was claimed too, so they are two objects.
  };

  // The grid is separable: one bit for each of 64 claims, in the columns and the rows that its gate touches.
  // So the claims near a track are one AND away, and nothing is kept between reports.
  static constexpr int kStrips = 128;
  using Strips = std::array<std::uint64_t, kStrips + 1>;

  // Returns a box of offsets that holds all of the gates.
  Bounds mark(std::span<const Claim> batch, Vec2 standpoint, float slack_m);
  // Adds a candidate for each claim of the batch and track in its widest gate. The cost is the squared
  // distance.
  void gather(std::span<const Claim> batch, std::size_t first, const Forecast& forecast, float slack_m);
  float continuity_cost(const Claim& claim, Slot slot, const Voter& voter, const Tracks& tracks,
                        float since_vote_s) const;
  // Drops the candidates outside their gates, and gives the rest their whole cost.
  void price(std::span<const Claim> claims, const Voter& voter, const Tracks& tracks, float since_vote_s,
             float slack_m, Instant now);
  void assign();
  void settle_twins(std::span<const Claim> claims, const Tracks& tracks, const Forecast& forecast);

  Strips columns_{};
  Strips rows_{};
  std::array<float, 64> widest_gates_m_{};
  std::vector<Slot> near_;
  std::vector<Lead> leads_;
  std::vector<Candidate> candidates_;
  std::vector<Candidate> open_;
  std::vector<std::uint16_t> choices_;  // By claim.
  std::vector<std::uint16_t> vote_on_;  // By slot, the index of the voter's last vote on it, or an old one.
  std::vector<Twin> twins_;
  std::vector<std::uint64_t> best_for_claim_;
  std::vector<std::uint64_t> best_for_slot_;
  std::vector<Slot> slot_of_;
  std::vector<std::int16_t> claim_on_;
};

}  // namespace harborline::fusion
