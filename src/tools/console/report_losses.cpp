#include "console/report_losses.h"

namespace harborline::console {

void ReportLosses::advance(Lane& lane, std::uint64_t reports) {
  count_ += reports > lane.reports ? reports - lane.reports : 0;
  lane.reports = reports;
}

void ReportLosses::on_mark(NodeId node, const host::FeedMark& mark, Instant now) {
  const bool was_doubted = doubted_.erase(node) > 0;
  const auto [entry, is_new] = lanes_.try_emplace({node, mark.lane});
  Lane& lane = entry->second;
  if (is_new || lane.started != mark.started) {
    if (was_doubted || (began_ && now - all_heard_ > kLongestFailover)) forgetful_.insert(node);
    const bool started_since = began_ && mark.uptime < now - *began_;
    lane = {mark.started, started_since ? 0 : mark.reports};
  }
  advance(lane, mark.reports);
}

void ReportLosses::on_report(NodeId node, const host::ArrivedReport& report) {
  Lane& lane = lanes_[{node, report.lane}];
  advance(lane, report.number - 1);
  lane.reports = report.number;
}

void ReportLosses::on_survey(const std::set<NodeId>& silent, bool all_heard, Instant now) {
  if (now - all_heard_ > kLongestFailover) doubted_.insert(silent.begin(), silent.end());
  if (all_heard) all_heard_ = now;
}

std::set<NodeId> ReportLosses::unaccounted() const {
  std::set<NodeId> nodes = forgetful_;
  nodes.insert(doubted_.begin(), doubted_.end());
  return nodes;
}

}  // namespace harborline::console
