#pragma once

#include <atomic>
#include <set>
#include <thread>

#include "console/erasures.h"
#include "console/lookout.h"

namespace harborline::console {

// Nodes are asked for the scenes of at most this many regions, whatever the browsers want.
inline constexpr std::size_t kMostWatchedRegions = 48;

// So that nothing shows twice among neighbours.
void keep_to_its_segment(SceneRecord& record, const City& city);

// Follows a cluster, so that browsers are answered from memory and add no work for the nodes. Safe across
// threads.
class Watch {
 public:
  explicit Watch(const cluster::Directory& directory);

  Desk& desk() { return desk_; }

  bool is_shut_out() const { return shut_out_; }
  Json overview();
  Erasures erasures() { return Erasures(*desk_.client().cluster()); }
  // This and the scenes are masked by the erasures of the moment.
  std::shared_ptr<const Ledger> ledger();
  void refresh_ledger();
  // Those with no weight or a likely fault. Asking keeps the lookout going for a while.
  Json vehicles(const FlagFilter& filter);

  struct LiveScene {
    SceneRecord record;
    Duration age{};
  };
  // The regions' latest scenes, each cut to what belongs to its segment so that nothing shows twice. Asking
  // keeps them coming for a few seconds.
  std::vector<LiveScene> scenes(const std::set<RegionId>& regions);

 private:
  template <class T>
  struct Heard {
    T record;
    Instant when;
  };

  void hear(Record&& record);
  void refresh_overview();
  void refresh_ledger_if_due();
  void follow_wanted_regions();

  std::atomic<bool> shut_out_ = false;
  mutable std::mutex mutex_;
  Json overview_;
  std::shared_ptr<const Ledger> ledger_ = std::make_shared<Ledger>();
  std::string ledger_revision_;       // It changes with the ledger, and with the names in it.
  std::uint64_t masked_through_ = 0;  // The revision of the erasures that it is known to lack.
  Instant ledger_due_;
  std::map<RegionId, Heard<LoadRecord>> loads_;
  std::map<SegmentId, Heard<SceneRecord>> scenes_;
  std::map<RegionId, Instant> wanted_until_;
  std::vector<RegionId> followed_;

  std::mutex ledger_turn_;  // An older answer must not replace a newer one.
  cluster::Directory directory_;
  Desk desk_;
  std::mutex lookout_turn_;
  std::optional<Lookout> lookout_;
  Instant lookout_wanted_until_;
  link::OperatorClient scene_feed_;
  std::vector<std::jthread> threads_;
};

}  // namespace harborline::console
