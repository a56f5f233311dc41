#include "host/vitals.h"

namespace harborline::host {
namespace {

// Longer steadies the share of null trust, and shows the end of a fault later.
constexpr Duration kRecent = 60s;

}  // namespace

std::string_view software_version() { return HARBORLINE_VERSION; }

void Vitals::count(std::uint64_t reports, std::uint64_t null_trust, Instant now) {
  totals_.push_back({now, reports, null_trust});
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
  status.recent_reports = totals_.back().reports - totals_.front().reports;
  status.recent_null_trust = totals_.back().null_trust - totals_.front().null_trust;
}

}  // namespace harborline::host
