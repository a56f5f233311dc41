#pragma once

#include "region/region.h"

namespace harborline::replay {

// With a term, regions save their rounds as a node's do, and each gets a new leader that often. It has only
// what was committed, and no report or time is lost, so any difference in a log shows state that is not
// saved. It is off unless asked for, since it marks every scene. See journal/a-takeover-after-every-round.md.
using Term = std::optional<Duration>;

// One region of a replay, with what goes in and comes out during a step.
class RegionRunner : private region::Outlet {
 public:
  struct Arrival {
    WallTime time;
    Identity sender;
    Report report;
  };

  struct Mail {
    RegionId peer{};  // The sender of mail coming in, and the receiver of mail going out.
    Bytes message;
  };

  RegionRunner(const City& city, const judge::SensorModel& model, RegionId id, WallTime start,
               const judge::ObserverMaker& make_observer, Term term);

  bool has_work_by(WallTime time) const;
  // Roughly how long the next run will take.
  std::size_t backlog() const { return arrivals.size() + inbox.size(); }
  // Takes the mail and the arrivals, and does all that falls due up to `until`.
  void run(WallTime until);
  void note_cut_list(SegmentId segment, WallTime time) { region_->note_cut_list(segment, at(time).mono); }
  // Passes over an idle stretch without its rounds.
  void skip_to(WallTime time);

  RegionId id() const { return id_; }
  Now now() const { return now_; }
  region::Region& region() { return *region_; }
  const region::Counters& counters() const { return counters_; }

  bool with_ground = false;
  std::vector<Arrival> arrivals;
  std::vector<Mail> inbox;
  std::vector<Mail> outbox;
  std::vector<std::pair<RegionId, Arrival>> misdirected;
  std::vector<std::pair<VehicleId, RegionId>> steered;
  std::vector<Record> records;

 private:
  void answer(const Scene& /*scene*/, std::span<const region::Waiter> /*waiters*/, Now /*now*/) override {}
  void send(RegionId to, region::MessageKind /*kind*/, Bytes message, Now /*now*/) override {
    outbox.push_back({to, std::move(message)});
  }
  bool watched() const override { return true; }
  bool wants_ground() const override { return with_ground; }
  bool time_confirmed(Instant /*now*/) const override { return true; }  // All regions share one clock.
  void publish(const Record& record) override { records.push_back(record); }
  void settle(region::Finding /*finding*/) override {}

  custody::Shelf shelf() override;

  Now at(WallTime time) const;
  void take_over();
  void work();

  RegionId id_;
  WallTime start_;
  Now now_;
  region::Counters counters_;
  region::Setup setup_;
  Term term_;
  State committed_;  // Only with a term.
  Instant led_from_;
  bool has_had_input_ = false;  // Under this leader. An idle region keeps it.
  std::unique_ptr<region::Region> region_;
  Instant due_;
};

}  // namespace harborline::replay
