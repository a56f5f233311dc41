// Scores a run and checks its promises as it goes by, in memory that doesn't grow with its records.
#pragma once

#include <future>
#include <variant>

#include "check/delivery_check.h"
#include "check/frame_check.h"
#include "check/trust_check.h"
#include "check/truth_check.h"

namespace harborline::check {

WallTime time_of(const Record& record);

// Not safe across threads: give each thread its own, and merge their summaries.
//
// Everything must come in order of time to within kMaxDisorder. What comes later than that is still
// checked, and never raises a false breach of order, but a breach beside it may go unseen.
class Checker {
 public:
  static constexpr Duration kMaxDisorder = 2s;

  // With more than one core, it does its work on threads of its own.
  explicit Checker(City city, Options options = {}, std::size_t cores = 1);
  Checker(const Checker&) = delete;
  Checker& operator=(const Checker&) = delete;

  // Scenes may come without their objects, and truth without its own, where no reports are added.
  void add(Record record);
  void add(TruthFrame frame);
  void add(const RecordedReport& report);
  // Truth and reports name their own vehicles. This is for those that only the log knows.
  void name(VehicleId vehicle, std::string_view name);
  void end_warm_up_at(WallTime time) { warm_from_ = time; }

  // Call it once, last.
  Summary finish();

 private:
  using Event = std::variant<TruthFrame, Claims, Record>;
  // What the dear checks get of an event, after the others have had it.
  struct Shown {
    SceneRecord record;
    std::shared_ptr<const SceneObjects> objects;
  };
  struct Claimed {
    std::shared_ptr<const Claims> claims;
    bool honest = false;
  };
  using Step = std::variant<WallTime, TruthFrame, Claimed, Shown, DeliveryRecord>;

  void hold(WallTime time, Event event);
  void release_first();
  void take(Record&& record);
  void take(TruthFrame&& frame);
  void take(Claims&& claims);
  void start_steps();
  void await_steps();
  void run_steps(CoverCheck& cover) const;
  void run_steps(TruthCheck& truth);

  City city_;
  Summary summary_;
  WallTime warm_from_ = WallTime::max();
  std::multimap<std::pair<WallTime, std::size_t>, Event> waiting_;  // By time, and then by kind.
  absl::flat_hash_map<VehicleId, std::string> names_;
  absl::flat_hash_map<VehicleId, WallTime> first_arrivals_, last_arrivals_;
  FrameCheck frames_{summary_};
  TrustCheck trust_{summary_};
  DeliveryCheck deliveries_{summary_};
  std::deque<CoverCheck> covers_;
  TruthCheck truth_{city_};
  std::vector<TruthCheck::Matches> matches_;
  bool has_threads_;
  std::vector<Step> gathered_;
  std::vector<Step> running_;
  std::vector<std::future<void>> runs_;  // Last, so that they are waited for first.
};

}  // namespace harborline::check
