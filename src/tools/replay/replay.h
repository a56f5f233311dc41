#pragma once

#include <absl/container/flat_hash_map.h>

#include "replay/region_runner.h"
#include "replay/worker_pool.h"

namespace harborline::replay {

// The size of pool that suits a replay of this city here.
std::size_t threads_for(const City& city);

// Runs every region of a city over a stream of reports, with commits that are instant and nothing that fails.
//
// Regions advance together in steps, in parallel, and mail sent in one step arrives in the next in order of
// sender. So the same reports give the same records on any number of threads.
class Replay {
 public:
  // The city, the model and the pool must outlive it. With no pool, all runs on the caller's thread.
  // Observers are made there, in order of region.
  Replay(const City& city, const judge::SensorModel& model, judge::ObserverMaker make_observer = {},
         WorkerPool* pool = nullptr, Term term = {});

  // Before the first report: each scene is to have its ground.
  void ask_for_ground() { with_ground_ = true; }
  // In order of arrival, as records::RecordingLines gives it. A vehicle is enrolled as its first report says.
  void feed(RecordedReport report);
  // A line that was no report, for the count of refusals.
  void count_malformed();
  // Runs on until the last report has had its effect.
  void finish();

  // The records made since the last call, in order of time to within a step.
  std::vector<Record> take_records() { return std::exchange(records_, {}); }
  // By cause, summed over the regions.
  std::array<std::uint64_t, kRefusalNames.size()> refusals() const;

 private:
  void start(WallTime time);
  void mark_reach_of(const Report& cut_short);
  void advance_to(WallTime time);
  void step(WallTime until);
  void for_each(std::size_t count, bool is_worth_sharing, absl::FunctionRef<void(std::size_t)> work);
  void collect(RegionRunner& runner);

  const City& city_;
  const judge::SensorModel& model_;
  judge::ObserverMaker make_observer_;
  WorkerPool* pool_;
  Term term_;
  bool with_ground_ = false;
  std::vector<std::unique_ptr<RegionRunner>> runners_;
  absl::flat_hash_map<std::string, Identity> enrolled_;
  absl::flat_hash_map<VehicleId, RegionId> steering_;
  WallTime step_ends_;
  WallTime last_arrival_;
  std::size_t queued_ = 0;
  std::size_t malformed_ = 0;
  std::vector<RegionRunner*> busy_;
  std::vector<RegionRunner*> busiest_first_;
  std::vector<Record> records_;
};

}  // namespace harborline::replay
