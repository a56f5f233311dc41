#include "host/stand_ins.h"

#include "region/rhythm.h"
#include "schema/message.h"

namespace harborline::host {

class StandIns::StandIn final : private region::Outlet {
 public:
  StandIn(Services services, RegionId id, Block block, Now now)
      : feed_(services.feed),
        clock_(services.clock),
        id_(id),
        cluster_(services.context.cluster),
        region_({.city = *cluster_->city,
                 .model = cluster_->sensor_model,
                 .id = id,
                 .epoch = block.epoch,
                 .stands_in = true},
                {}, now.mono - region::kTrustLease, *this, services.context.counters.regions, now),
        answerer_(services, id, *cluster_->city, Crowd::Server::kStandIn) {
    region_.use_block(block.index);
  }

  std::optional<RegionId> serve(const wire::Request& request, const Caller& caller, Now now) {
    return answerer_.serve(region_, request, caller, now);
  }
  Instant work(Now now) { return region_.work(now); }

 private:
  void answer(const Scene& scene, std::span<const region::Waiter> waiters, Now now) override {
    answerer_.answer(region_, scene, waiters, now);
  }
  // Neighbours that heard from the region would send it dossiers.
  void send(RegionId /*to*/, region::MessageKind /*kind*/, Bytes /*message*/, Now /*now*/) override {}
  bool watched() const override { return feed_.wants_scenes(id_); }
  bool time_in_doubt(Instant now) const override { return clock_.in_doubt(now); }
  bool time_untried(Instant now) const override { return !clock_.confirmed(now); }
  // Readers take a load record to mean that the region has a leader.
  void publish(const Record& record) override {
    if (std::holds_alternative<SceneRecord>(record)) feed_.publish(id_, record);
  }
  void settle(region::Finding /*finding*/) override {}

  Feed& feed_;
  const FleetClock& clock_;
  RegionId id_;
  std::shared_ptr<const cluster::Cluster> cluster_;
  region::Region region_;
  Answerer answerer_;
};

StandIns::StandIns(Services services) : services_(services) {}

StandIns::~StandIns() = default;

void StandIns::borrow(NodeId leader, RegionId region, Block leaders) {
  if (!services_.registers.follows(region, leader)) return;
  Borrowing& borrowing = borrowings_[region];
  if (borrowing.loan > leaders && !serving_.contains(region)) return;
  if (!borrowing.nonce) borrowing.nonce = services_.context.driver.random();
  peer::Message message;
  message.mutable_borrow()->set_nonce(*borrowing.nonce);
  message.mutable_borrow()->set_first_since_start(borrowing.first_since_start);
  services_.context.send(leader, region, message, Delivery::kFleeting);
}

void StandIns::on_loan(RegionId region, const peer::Loan& loan) {
  const auto borrowing = borrowings_.find(region);
  if (borrowing == borrowings_.end() || borrowing->second.nonce != loan.nonce()) return;
  if (loan.block() >= region::kBlockCount || loan.epoch() >> region::kEpochBits != 0) return;
  borrowing->second = {.loan = Block{Epoch{loan.epoch()}, static_cast<std::uint8_t>(loan.block())},
                       .first_since_start = false};
  serving_.erase(region);
}

void StandIns::give_up_loan(RegionId region) {
  borrowings_[region] = {.first_since_start = false};
  serving_.erase(region);
}

void StandIns::check_in(NodeId leader, RegionId region, Instant now) {
  if (retired_) return;
  Tenure& tenure = tenures_[region];
  tenure.nonce = services_.context.driver.random();
  tenure.checked_in = now;
  peer::Message message;
  message.mutable_check_in()->set_nonce(*tenure.nonce);
  services_.context.send(leader, region, message, Delivery::kFleeting);
}

void StandIns::on_lease(RegionId region, const peer::Lease& lease, Instant now) {
  Tenure& tenure = tenures_[region];
  if (tenure.nonce != lease.nonce()) return;
  tenure.nonce.reset();
  tenure.until = std::max(tenure.until, tenure.checked_in + schema::duration_of(lease.lasts()));
  if (lease.has_fleet_time())
    services_.clock.hear_leader(schema::time_of(lease.fleet_time()), tenure.checked_in, now,
                                margin_in(lease.time_margin()));
}

void StandIns::follow(const Route& route) {
  tenures_[route.region].route = route;
  if (retired_) bid_farewell(route);
}

void StandIns::lose_seat(RegionId region) {
  if (const auto tenure = tenures_.extract(region); tenure && tenure.mapped().route)
    bid_farewell(*tenure.mapped().route);
}

void StandIns::bid_farewell(const Route& route) {
  peer::Message message;
  message.mutable_farewell()->set_epoch(raw(route.epoch));
  for (const NodeId member : route.members) {
    if (member != services_.context.self)
      services_.context.send(member, route.region, message, Delivery::kOrdered);
  }
}

bool StandIns::stands_in(RegionId region, Instant now) const {
  const auto borrowing = borrowings_.find(region);
  if (retired_ || borrowing == borrowings_.end() || !borrowing->second.loan ||
      !services_.registers.is_stranded(region, now))
    return false;
  const auto tenure = tenures_.find(region);
  return (tenure != tenures_.end() && now < tenure->second.until) ||
         services_.registers.is_in_every_quorum(region);
}

std::optional<RegionId> StandIns::serve(RegionId region, const wire::Request& request, const Caller& caller,
                                        Now now) {
  std::unique_ptr<StandIn>& stand_in = serving_[region];
  if (!stand_in) {
    stand_in =
        std::make_unique<StandIn>(services_, region, borrowings_.at(region).loan.value_or(Block{}), now);
    services_.context.driver.log(
        fmt::format("{}: has no leader, so this node serves degraded scenes", region_name(region)));
  }
  return stand_in->serve(request, caller, now);
}

Instant StandIns::work(Now now) {
  Instant next = Instant::max();
  for (const auto& [region, stand_in] : serving_) next = std::min(next, stand_in->work(now));
  return next;
}

}  // namespace harborline::host
