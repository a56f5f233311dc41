#include "host/vitals.h"

namespace harborline::host {
namespace {

// Longer steadies the share of null trust, and shows the end of a fault later.
constexpr Duration kRecent = 60s;
// Longer shows a smaller make's rate of flags, and keeps its alarm on for longer after a cure.
constexpr Duration kRecentDriving = 1h;

}  // namespace

std::string_view software_version() { return HARBORLINE_VERSION; }

void Vitals::count(const region::Counters& counters, Instant now) {
  driving_ = counters.driving;
  if (earlier_driving_.empty() || now - earlier_driving_.back().first >= 1min)
    earlier_driving_.emplace_back(now, driving_);
  while (now - earlier_driving_.front().first > kRecentDriving) earlier_driving_.pop_front();
  totals_.push_back({now, counters.reports, counters.null_trust_reports});
  while (now - totals_.front().time > kRecent) totals_.pop_front();
}

void Vitals::describe(StatusReply& status, Instant now) const {
  status.software = software_version();
  status.formats = spoken_formats();
  status.disk_failure = disk_failure_;
  status.uptime = uptime(now);
  status.starts = {started_};
  for (std::size_t node = 0; node < last_heard_.size(); ++node) {
    if (const auto& heard = last_heard_[node]) status.heard_ago[static_cast<NodeId>(node)] = now - *heard;
  }
  if (totals_.empty()) return;
  status.recent_driving = driving_;
  for (const auto& [make, earlier] : earlier_driving_.front().second) {
    status.recent_driving[make].judged -= earlier.judged;
    status.recent_driving[make].flagged -= earlier.flagged;
  }
  status.recent_reports = totals_.back().reports - totals_.front().reports;
  status.recent_null_trust = totals_.back().null_trust - totals_.front().null_trust;
}

}  // namespace harborline::host
