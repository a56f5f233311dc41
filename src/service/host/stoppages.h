#pragma once

#include <absl/container/flat_hash_map.h>

#include "model/report.h"

namespace harborline::host {

// A silent region may be served beyond a cut, by any sensors. One whose members say that they have no leader
// has stopped, and its vehicles keep trying those members, which therefore know how far they see.
class Stoppages {
 public:
  // This node is such a member, and can't answer the report.
  void note_unserved(RegionId region, const Report& report, Instant now) {
    float range_m = report.range_m;
    for (const Detection& object : report.objects) range_m = std::max(range_m, norm(object.offset));
    if (range_m >= unserved_range_m(region, now)) unserved_[region] = {range_m, now + kVehicleReturnsWithin};
  }
  float unserved_range_m(RegionId region, Instant now) const {
    return find(unserved_, region, now).value_or(0);
  }

  // A member has told its `unserved_range_m`, or with nothing that it has a leader.
  void hear(RegionId region, std::optional<float> range_m, Instant now) {
    const float told_m = range_m.value_or(kHasLeader);
    if (told_m >= find(told_, region, now)) told_[region] = {told_m, now + kMemberAnswersWithin};
  }
  bool has_leader(RegionId region, Instant now) const { return find(told_, region, now) == kHasLeader; }
  // How far its vehicles see, if every member that answers says that it has stopped.
  std::optional<float> range_in_stopped(RegionId region, Instant now) const {
    const std::optional<float> told_m = find(told_, region, now);
    return told_m == kHasLeader ? std::nullopt : told_m;
  }

 private:
  // Longer allows for slower senders with more contacts to try, and waits for more that have left.
  static constexpr Duration kVehicleReturnsWithin = 10s;
  // Longer allows for slower links, and is later to believe that the last leader has gone.
  static constexpr Duration kMemberAnswersWithin = 500ms;
  static constexpr float kHasLeader = std::numeric_limits<float>::max();

  struct Longest {
    float range_m = 0;
    Instant until;
  };
  using ByRegion = absl::flat_hash_map<RegionId, Longest>;

  static std::optional<float> find(const ByRegion& all, RegionId region, Instant now) {
    const auto found = all.find(region);
    return found != all.end() && now < found->second.until ? std::optional(found->second.range_m)
                                                           : std::nullopt;
  }

  ByRegion unserved_;
  ByRegion told_;
};

}  // namespace harborline::host
