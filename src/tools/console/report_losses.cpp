#include "console/report_losses.h"

#include <algorithm>

namespace harborline::console {

void ReportLosses::advance(Lane& lane, std::uint64_t reports) {
  count_ += reports > lane.reports ? reports - lane.reports : 0;
  lane.reports = reports;
}

void ReportLosses::on_progress(NodeId node, const host::FeedProgress& progress, Instant now) {
  const auto [entry, is_new] = lanes_.try_emplace({node, progress.lane});
  Lane& lane = entry->second;
  if (is_new || lane.started != progress.started) {
    const bool was_serving = !is_new && serving_.contains(node);
    if (was_serving || doubted_.contains(node) || (began_ && now - all_heard_ > kLongestFailover))
      forgetful_.insert(node);
    const bool started_since = began_ && progress.uptime < now - *began_;
    lane = {progress.started, started_since ? 0 : progress.reports};
  }
  advance(lane, progress.reports);
}

void ReportLosses::on_report(NodeId node, const host::ArrivedReport& report) {
  Lane& lane = lanes_[{node, report.lane}];
  advance(lane, report.number - 1);
  lane.reports = report.number;
  serving_.insert(node);
}

void ReportLosses::on_survey(const Survey& survey, Instant now) {
  const auto& [asked, silent, revoked, serves, all_heard] = survey;
  // Only a whole answer comes after the marks of all of a node's lanes.
  std::erase_if(doubted_,
                [&](NodeId node) { return !survey.silent.contains(node) && !survey.revoked.contains(node); });
  for (const auto& [node, is_serving] : serves) {
    serving_.erase(node);
    if (is_serving) serving_.insert(node);
  }
  std::ranges::copy_if(serving_, std::inserter(doubted_, doubted_.end()),
                       [&](NodeId node) { return !survey.serves.contains(node); });
  if (now - all_heard_ > kLongestFailover) {
    doubted_.insert(silent.begin(), silent.end());
    std::ranges::set_difference(revoked, gone_, std::inserter(doubted_, doubted_.end()));
  }
  if (!all_heard) return;
  all_heard_ = asked;  // The recorder may have been paused since.
  gone_ = revoked;
}

std::set<NodeId> ReportLosses::unaccounted() const {
  std::set<NodeId> nodes = forgetful_;
  nodes.insert(doubted_.begin(), doubted_.end());
  return nodes;
}

}  // namespace harborline::console
