#pragma once

#include <map>
#include <set>

#include "host/operator_messages.h"

namespace harborline::console {

// Counts the reports that nodes took while they were being recorded, and that never came. No I/O.
class ReportLosses {
 public:
  // A region may go unheard for this long in a failover, in which no node takes its reports.
  static constexpr Duration kLongestFailover = 2500ms;

  // What came of asking every node for its status.
  struct Survey {
    Instant asked;
    std::set<NodeId> silent;
    std::set<NodeId> revoked;       // And silent.
    std::map<NodeId, bool> serves;  // Of each that answered: whether it serves a region that is recorded.
    bool all_heard = false;         // Those that answered serve every region that is recorded.
  };

  // Reports from before this are not missed.
  void begin(Instant now) { began_ = all_heard_ = now; }
  void on_progress(NodeId node, const host::FeedProgress& progress, Instant now);
  void on_report(NodeId node, const host::ArrivedReport& report);
  void on_survey(const Survey& survey, Instant now);

  std::uint64_t count() const { return count_; }
  // Those that may have served a region unheard, and have not said how many reports they took meanwhile.
  std::set<NodeId> unaccounted() const;

 private:
  struct Lane {
    Instant started;
    std::uint64_t reports = 0;
  };

  void advance(Lane& lane, std::uint64_t reports);

  std::optional<Instant> began_;
  Instant all_heard_;
  std::map<std::pair<NodeId, RegionId>, Lane> lanes_;
  std::set<NodeId> gone_;     // Revoked when all was last heard, so they have served nothing since.
  std::set<NodeId> serving_;  // When last heard. What they took since may have died with them.
  std::set<NodeId> doubted_;
  std::set<NodeId> forgetful_;  // Doubted, and then restarted.
  std::uint64_t count_ = 0;
};

}  // namespace harborline::console
