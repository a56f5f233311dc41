#pragma once

#include <memory>

#include "cluster/fences.h"
#include "host/access_log.h"
#include "host/balancer.h"
#include "host/check_ins.h"
#include "host/eraser.h"
#include "host/fleet_clock.h"
#include "host/giving_way.h"
#include "host/leadership.h"
#include "host/relay.h"
#include "host/report_queue.h"
#include "host/row_exchange.h"
#include "host/vitals.h"

namespace harborline::host {

// All that a node decides, with no I/O and no clock. The live node and the fault simulator drive it.
class Host : private replica::Environment {
 public:
  // `disk` has this lane's regions alone, and `rows` are the whole node's.
  Host(std::shared_ptr<const cluster::Cluster> cluster, NodeId self, const wire::SecretKey& key, Lane lane,
       std::vector<replica::StoredReplica> disk, Driver& driver, Now now,
       std::shared_ptr<record::SharedRows> rows = std::make_shared<record::SharedRows>());

  // `waited` is how long the datagram lay in the kernel's queue.
  void on_datagram(const Endpoint& from, ByteView datagram, Duration waited, Now now);
  void on_message(NodeId from, RegionId region, ByteView bytes, Now now);
  // A long message is arriving.
  void on_part(NodeId from, RegionId region, Now now) { registers_.hear_part(from, region, now.mono); }
  // Every lane hears of a link that broke or was refused.
  void on_link_lost(NodeId peer, Now now);
  void on_synced(replica::WriteId through, Now now);
  void on_read(const replica::DiskRead& read, Changes found, Now now);
  void on_disk_failed(std::string_view cause, Now now);
  // Every lane gets every request, and knows which are its own.
  void on_request(SessionId session, const std::string& operator_name, const OperatorRequest& request,
                  Now now);
  void on_session_closed(SessionId session);
  // A newer, verified cluster file.
  void on_cluster(std::shared_ptr<const cluster::Cluster> cluster, Now now);

  // Serves reports, and cuts the frames and makes the commits that are due. Call it after each batch of
  // input, and by the instant that it returns.
  Instant work(Now now);

  // How long input may gather before the next call, while it keeps coming.
  Duration beat(Instant now) const;
  // Whether other nodes' messages should not wait for the beat, as when they carry a crowd's reports.
  bool heeds_links(Instant now) const;

  // The process is about to stop: hands over every leadership.
  void retire(Now now);
  bool leads_any() const { return !leaderships_.empty(); }
  // A copy here has a vouch whose fence the cluster file lacks, as when the command was interrupted.
  bool has_unfenced_vouch() const { return has_unfenced_vouch_; }
  const Counters& counters() const { return context_.counters; }
  const replica::Registers& registers() const { return registers_; }

 private:
  // host.cpp
  void send(NodeId to, RegionId region, Bytes message) override;
  void write(replica::DiskWrite write) override;
  void read(const replica::DiskRead& read) override { context_.driver.read(read); }
  std::uint64_t random() override;
  std::vector<NodeId> preferred_nodes(RegionId region) override;
  const Layout& layout() override { return layout_; }
  std::vector<RegionId> regions() override;
  bool is_revoked(NodeId node) override;
  Epoch fence(RegionId region) override { return fences_[region_name(region)]; }
  bool is_ready_to_lead() override { return context_.driver.is_ready_to_lead(); }
  bool must_give_way(RegionId region) override { return balancer_.is_giving_way(region); }
  bool was_long_away() override { return context_.driver.was_long_away(); }
  bool has_format_of_rows() override { return context_.cluster->format >= kFormatOfRows; }
  std::vector<Bytes> remains_of(const replica::LostCopy& copy) override;
  bool merge(RegionId region, ByteView remains) override;
  std::string node_name(NodeId node) override;
  void note(RegionId region, std::string_view event) override;
  void follow_registers(Now now);
  void follow_register(RegionId region, Now now);
  void announce_serving(RegionId region, Epoch epoch);
  void on_locate(NodeId from, RegionId region, const peer::Locate& locate, Instant now);
  void sweep(Now now);
  bool leads_a_crowd() const;
  void follow_placement(Instant now);
  Services services() { return {context_, registers_, router_, door_, feed_, clock_, rows_}; }
  Leadership* leadership_of(RegionId region);

  // host_load.cpp
  void conclude_deferred();
  float read_meters(Instant now);
  void balance(std::span<const replica::ReplicaStatus> replicas, Instant now);
  void review_lines(std::span<const replica::ReplicaStatus> replicas, Instant now);
  bool serves_in_time(Instant now) const;
  void decline(RegionId region);
  void on_bid(NodeId bidder, RegionId region, const peer::Bid& bid, Instant now);

  // host_traffic.cpp
  bool has_replica(RegionId region) const;
  // For a report that names none of this lane's regions. Only a member or a spare of the region that its
  // vehicle is in relays it. Any other node tells the vehicle where to send.
  void direct(PendingReport report, Instant now);
  void enqueue(PendingReport report, Instant now);
  void serve_queue(const Pace& pace, Now now);
  void serve_or_relay(PendingReport report, bool is_behind, Now now);
  void release_kept(RegionId region, NodeId leader, Instant now);
  void release_to_known_leader(RegionId region, Instant now);
  void refuse(RegionId region, Refusal cause);
  bool count_missed_turn(RegionId region, std::optional<VehicleId> vehicle, Refusal cause, Instant now);
  void refuse_unopened(ByteView datagram, Refusal cause);
  RegionId region_to_charge(RegionId named) const;
  void on_region_message(NodeId from, RegionId region, peer::Message& message, Now now);
  void take_report(const peer::Report& message, RegionId region, Now now);
  void take_mail(NodeId from, RegionId region, peer::Message& message, Now now);
  void on_serving(NodeId leader, RegionId region, Epoch epoch, Instant now);
  void on_bulletin(NodeId leader, RegionId region, const peer::Bulletin& bulletin, Now now);
  void on_recruit(NodeId leader, RegionId region, const peer::Recruit& recruit, Instant now);

  // host_operators.cpp
  std::vector<Rollback> rollbacks(WallTime now) const;
  void report_status(const Asker& asker, Now now);
  void report_flags(const Asker& asker, const AskFlags& question, Instant now);
  void report_evidence(const Asker& asker, const AskEvidence& question);
  void inquire(const Asker& asker, VehicleId vehicle, const std::optional<FlagEvent>& order,
               const judge::Seen& seen, Now now);
  void erase(const Asker& asker, const Erase& order, Now now);
  void vouch(const Asker& asker, const std::string& operator_name, const Vouch& order, Now now);

  Context context_;
  Layout layout_;  // Of the cluster file.
  std::map<std::string, Epoch> fences_ = cluster::fences_in(*context_.cluster);
  Balancer balancer_;
  replica::Registers registers_;
  Router router_;
  GivingWay giving_way_{context_, router_.lines()};
  Door door_;
  Feed feed_;
  RowExchange rows_;
  Relay relay_;
  ReportQueue queue_;
  FleetClock clock_;
  CheckIns check_ins_{context_, clock_};
  std::map<RegionId, peer::Bulletin> bulletins_;  // The latest of each region that is led elsewhere.
  Vitals vitals_;
  std::map<RegionId, std::unique_ptr<Leadership>> leaderships_;
  AccessLog accesses_{leaderships_, registers_};
  Eraser eraser_{leaderships_, registers_};
  std::map<RegionId, std::string> unservable_;  // Why regions that were won here could not start.
  std::vector<Leadership*> deferring_;          // Within one slice of the queue.
  Duration processor_time_{};                   // At the last sweep.
  bool has_unfenced_vouch_ = false;             // Likewise.
  Shortfall shortfall_;
  std::uint64_t sweeps_ = 0;
  Instant next_sweep_;
  Instant alarmed_until_;
  std::optional<Instant> frames_wait_until_;
};

}  // namespace harborline::host
