#include "fusion/layouts.h"

#include "base/contains.h"

namespace harborline::fusion {

std::vector<trust::Layout> layouts_near(const tracker::Tracker& tracker, const tracker::View& view) {
  constexpr std::size_t kMostGroups =
      24;  // More lets more that share an error be outnumbered, and costs more.
  const auto apart_m2 = [&](const tracker::Voter* voter) {
    return norm_squared(voter->standpoint - view.standpoint);
  };
  std::vector<const tracker::Voter*> voters;
  for (const tracker::Voter& voter : tracker.voters().all()) {
    if (voter.counted && !(voter.stamp && voter.stamp->down_weighted()) &&
        (!voter.sender.on_trial || view.sender.on_trial) && apart_m2(&voter) < square(2 * trust::kLookRangeM))
      voters.push_back(&voter);
  }
  std::ranges::sort(voters, {}, apart_m2);
  std::vector<GroupId> groups{view.sender.group};
  std::vector<trust::Layout> layouts;
  for (const tracker::Voter* voter : voters) {
    if (layouts.size() == kMostGroups || contains(groups, voter->sender.group)) continue;
    groups.push_back(voter->sender.group);
    const float since_s = tracker::in_seconds(view.instant() - voter->instant);
    trust::Layout& layout = layouts.emplace_back();
    for (const tracker::SeenVote& vote : voter->sightings)
      layout.push_back(vote.claim.position + vote.claim.velocity * since_s);
  }
  return layouts;
}

}  // namespace harborline::fusion
