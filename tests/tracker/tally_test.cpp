#include "tracker/tally.h"

#include <gtest/gtest.h>

#include <random>

namespace harborline::tracker {
namespace {

TEST(Tally, StrongVotesLeaveNoTraceBesideAFaintOneAtTheEdgeOfALargeCity) {
  constexpr Vec2 kPlace{60'000.25F, -45'000.5F};
  const Instant now{1000h};
  const auto vote_at = [](Vec2 place, int weight, Standing standing) {
    SeenVote vote;
    vote.standing = standing;
    vote.claim = {.position = place, .size = {4.5F, 1.75F, 1.5F}};
    vote.weights = Ints{} + weight;
    return vote;
  };
  Tally tally;
  tally.count(vote_at(kPlace, 1, Standing::kNone), 0, now, 1);

  std::mt19937 random(1);
  std::uniform_real_distribution<float> error_m(-2, 2);
  std::uniform_int_distribution<int> weight(1, static_cast<int>(kMostWeight * kWeightSteps));
  for (int round = 0; round < 1000; ++round) {
    std::vector<SeenVote> votes(60);
    for (SeenVote& vote : votes) {
      vote = vote_at(kPlace + Vec2{error_m(random), error_m(random)}, weight(random), Standing::kWitness);
      tally.count(vote, 1000, now + round * 100ms, 1);
    }
    std::ranges::shuffle(votes, random);
    for (const SeenVote& vote : votes) tally.count(vote, 1000, now + round * 100ms, -1);
  }
  EXPECT_EQ(low_of(tally.motion_at(now)), kPlace);
  EXPECT_EQ(size_of(tally.mean_size()), (Size{4.5F, 1.75F, 1.5F}));
  EXPECT_EQ(tally.reporters, 1);
}

}  // namespace
}  // namespace harborline::tracker
