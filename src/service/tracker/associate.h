// Decides which track each claim of a view is of.
#pragma once

#include "tracker/voters.h"

namespace harborline::tracker {

// Two tracks that one sighting might be of.
struct Rivals {
  Slot taken = kNoSlot;
  Slot other = kNoSlot;
};

class Associator {
 public:
  explicit Associator(Tracks& tracks) : tracks_(tracks) {}

  // Comes before the matches of each view. The voter's votes are those of its last report, and are out.
  void begin(const Voter& voter, Instant now);
  // Gives each claim its slot, or none. A claim keeps the track of its id, if that is in its gate. Several
  // parts may share one long track. `slack_m` widens every gate.
  void match(View& view, float slack_m = 0);
  // Replaces the claims that share a track by the box that holds them all.
  void join_parts(View& view);
  // Notes a claim that was given its slot after the match.
  void assign(const View& view, std::size_t index);

  // The index of the claim on a track, or a negative number.
  int claim_on(Slot slot) const { return claim_on_[slot]; }
  // Whether a sighting that went to another track might as well be of this one.
  bool is_excused(Slot slot) const { return claim_on(slot) == kExcused; }
  void excuse(Slot slot) { claim_on_[slot] = kExcused; }
  // The sighting of this track in the voter's last report, or null.
  const SeenVote* last_vote(Slot slot) const {
    const int index = last_vote_on_[slot];
    return index >= 0 ? &voter_->sightings[index] : nullptr;
  }
  // With no branch.
  const SeenVote& last_vote_or(Slot slot, const SeenVote& none) const {
    const int index = last_vote_on_[slot];
    return std::array{&none, voter_->sightings.data()}[index >= 0][std::max(index, 0)];
  }
  bool was_listed(Slot slot) const { return last_vote_on_[slot] >= 0; }
  // The tracks that the claim might have been of, besides its own.
  void rivals(const View& view, std::vector<Rivals>& out) const;

 private:
  static constexpr std::int16_t kUnclaimed = -1;
  static constexpr std::int16_t kExcused = -2;
  static constexpr float kNoFit = 1e9F;
  static constexpr float kWhereItWas = 2e9F;  // In place of a distance from where the track is now.

  struct Option {
    bool by_extent = false;
    bool excuses = false;
    float cost = kNoFit;
    Slot slot = kNoSlot;
    std::int16_t claim = 0;
  };

  struct Choices {
    std::uint16_t all = 0;
    std::uint16_t close = 0;
    float nearest_m2 = kNoFit;
  };

  void gather();
  void price_contested(View& view);
  Option price(const View& view, std::int16_t index, Slot slot, Vec2 position) const;
  bool is_listed_apart(const Claim& claim, Slot slot, const View& view) const;
  float preference(const Claim& claim, Slot slot) const;
  void take(View& view, const Option& option);
  void assign_cheapest_first(View& view);
  void leave_twins(View& view);

  Tracks& tracks_;
  const Voter* voter_ = nullptr;
  Instant now_;
  Instant instant_;
  float slack_m_ = 0;
  bool holds_a_spot_ = false;
  bool has_parts_ = false;
  // The last sightings of objects that are fast on one vehicle's word, as a table of tracks that stand.
  std::vector<Slot> lone_movers_;
  std::vector<Floats> lone_places_;
  std::vector<float> lone_reaches_m_;
  // These four are by slot.
  std::vector<std::int16_t> last_vote_on_;
  std::vector<std::int16_t> claim_on_;
  std::vector<std::uint16_t> suitors_;
  std::vector<float> least_for_track_;
  // These two are by claim.
  std::vector<Choices> choices_;
  std::vector<float> least_for_claim_;
  std::vector<Disc> unmatched_;
  std::vector<Candidate> candidates_;
  std::vector<Option> options_;
  std::vector<Option> contested_;
};

// Whether a sighting differs from a track in both kind and size. A match of the two is then a guess.
bool is_unlike(const Claim& claim, const Track& track);

// Whether two tracks are of one object, by their places, boxes and motion.
bool are_duplicates(const Tracks& tracks, Slot one, Slot other, Instant time);

}  // namespace harborline::tracker
