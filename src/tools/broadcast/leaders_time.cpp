#include "broadcast/leaders_time.h"

#include <algorithm>

namespace harborline::broadcast {
namespace {

// Less than a node allows a request to be early.
constexpr Duration kSlack = 10ms;
constexpr Duration kSayLasts = 1s;

}  // namespace

void LeadersTime::hear(NodeId leader, WallTime date, Instant asked, Now now) {
  const Duration taken = now.mono - asked;
  if (taken <= kDeadline) says_[leader] = {now.wall - date - taken, now.wall - date, now.mono};
}

std::size_t LeadersTime::allowing(Duration lead) const {
  return std::ranges::count_if(says_, [=](const auto& say) {
    return lead + kSlack >= say.second.least && lead - kSlack <= say.second.most;
  });
}

void LeadersTime::decide(Instant now) {
  std::erase_if(says_, [=](const auto& say) { return now - say.second.heard > kSayLasts; });
  // The gateway has a say too.
  const auto prevails = [this](Duration lead) {
    return 2 * (allowing(lead) + (lead == 0s ? 1 : 0)) > says_.size() + 1;
  };
  if (prevails({})) lead_ = {};
  if (prevails(lead_)) return;
  const auto agreed = std::ranges::find_if(says_, [&](const auto& say) { return prevails(say.second.most); });
  lead_ = agreed != says_.end() ? std::max(agreed->second.most, Duration{}) : Duration{};
}

}  // namespace harborline::broadcast
