#pragma once

#include "deltas/rounds.h"
#include "host/answerer.h"
#include "host/balancer.h"
#include "host/meter.h"
#include "host/punctuality.h"
#include "host/uptake.h"

namespace harborline::host {

// One region that this lane leads, for one epoch and one map. It joins the region to its register and to the
// world.
class Leadership : private region::Outlet {
 public:
  // Throws Error if the region's state can't be read. `cost` is by the last leader's word.
  Leadership(Services services, RegionId id, Epoch epoch, Duration round_phase, float cost, Now now);

  // False once it has been without a quorum for too long. One that slept may answer when it has woken.
  bool takes_reports(Instant now) const { return has_lease(now) || region_.has_majority(now); }
  // Returns the region that the request is for, if it is not this one.
  std::optional<RegionId> serve(const wire::Request& request, const Caller& caller, Now now) {
    const Meter::Running running(meter_, services_.context.driver);
    const std::optional<RegionId> elsewhere = answerer_.serve(region_, request, caller, now);
    if (!elsewhere) note_uptake(request, caller, now.mono);
    return elsewhere;
  }
  // Acts on a commit that has completed.
  void follow_register(Now now);
  Instant work(Now now);
  // The epoch has ended.
  void stop(Now now);
  // As in replica/environment.h. The region takes them in at its next turn.
  bool merge(ByteView remains);
  // Makes rows for a few of the flagged dossiers that an earlier release parked. Call it once a second.
  void share_parked_rows();
  void publish_stored_flags(std::optional<SessionId> only);

  // With `now`, it attests the time of day if it can.
  void send_bulletin(std::optional<Now> now, Balancer::Load load_to_shed = {});
  Meter& meter() { return meter_; }
  float cost() const;
  // Here or in a neighbour, whose witnesses are here, and from which it may come.
  void note_suspect(Instant now) { suspect_until_ = now + 3 * region::kRound; }
  bool has_suspect(Instant now) const { return now < suspect_until_; }
  bool has_crowd() const { return answerer_.has_crowd(); }
  void on_enlisted(NodeId spare, bool has_room, Instant now) { answerer_.on_enlisted(spare, has_room, now); }
  void on_check_in(NodeId from, const peer::CheckIn& check_in, Now now);

  bool serves_nobody(Instant now) const { return uptake_.serves_nobody(now) || punctuality_.is_late(now); }
  const Punctuality& punctuality() const { return punctuality_; }
  // Too few of them have kept up for a majority, though a majority answers and has had time to.
  bool has_slow_members(Instant now) const;
  Epoch epoch() const { return epoch_; }
  region::Region& region() { return region_; }

 private:
  void answer(const Scene& scene, std::span<const region::Waiter> waiters, Now now) override;
  void send(RegionId to, region::MessageKind kind, Bytes message, Now now) override;
  bool may_send_stray(VehicleId vehicle, Instant now) override;
  bool still_allows(ByteView envelope) const override;
  std::optional<witnesses::Unserved> unserved_in(RegionId region, Instant now) const override {
    return services_.router.stoppages().unserved_in(region, now);
  }
  bool watched() const override { return services_.feed.wants_scenes(id_); }
  bool wants_ground() const override { return services_.feed.wants_ground(id_); }
  bool time_is_unconfirmed(Instant now) const override { return services_.clock.is_unconfirmed(now); }
  bool time_confirmed(Instant now) const override { return services_.clock.confirmed(now); }
  bool time_untried(Instant now) const override { return !time_confirmed(now); }
  std::optional<WallTime> surely_past(Now now) const override { return services_.clock.surely_past(now); }
  void publish(const Record& record) override { services_.feed.publish(id_, record); }
  void settle(region::Finding finding) override;
  const record::SharedRows& rows() const override { return services_.rows.rows(); }
  void share(const record::Rows& rows) override;
  Epoch home_epoch(VehicleId vehicle) const override {
    return services_.context.cluster->vehicles.home_epoch(vehicle);
  }
  bool has_format_of_rows() const override { return services_.context.cluster->format >= kFormatOfRows; }
  void side_by_side(std::size_t count, absl::FunctionRef<void(std::size_t)> part) override {
    services_.context.driver.side_by_side(count, part);
  }
  custody::Shelf shelf() override {
    return [this](const Key& key) { return services_.registers.fetch(id_, key); };
  }

  void note_uptake(const wire::Request& request, const Caller& caller, Instant now);
  bool has_lease(Instant now) const;
  void watch_predecessors(Instant now);
  void watch_members(Instant now);
  void merge_remains(Now now);
  void reply_with(region::Finding finding);
  void confirm_orders(Instant now);

  Services services_;
  RegionId id_;
  Epoch epoch_;
  std::shared_ptr<const City> city_;
  judge::SensorModel model_;
  Meter meter_;
  region::Region region_;
  Answerer answerer_;
  Uptake uptake_;
  Punctuality punctuality_;
  Instant started_;
  deltas::Rounds rounds_;
  std::map<std::size_t, Bytes> unmerged_;  // Remains, by their hashes.
  std::set<std::size_t> merged_;
  std::vector<region::Finding> unconfirmed_;  // Of orders, until the register has published them.
  std::optional<Instant> unconfirmed_since_;
  Instant flag_waits_until_ = Instant::min();  // For the same, though it is committed.
  VehicleId next_parked_{};
  std::set<VehicleId> parked_read_;
  std::optional<Instant> confirmed_asleep_;
  Instant suspect_until_ = Instant::min();
  bool holds_suspect_ = false;
  bool commit_pending_ = false;
  bool had_crowd_ = false;
  bool had_rival_ = true;  // At the last look, so it may have answered vehicles since.
};

}  // namespace harborline::host
