#pragma once

#include <asio/steady_timer.hpp>
#include <condition_variable>
#include <future>
#include <thread>

#include "host/host.h"
#include "link/listener.h"
#include "link/mesh.h"
#include "node/disk_thread.h"
#include "node/metrics.h"
#include "node/row_file.h"
#include "node/sessions.h"
#include "node/spare_cores.h"
#include "node/spare_memory.h"
#include "node/vehicle_socket.h"

namespace harborline::node {

// One thread of a node: a Host, with its own UDP socket and its own links. The public methods are safe from
// any thread.
class Lane final : private host::Driver, private link::Mesh::Events {
 public:
  // What a node's lanes share.
  struct Shared {
    NodeId self{};
    wire::SecretKey key;
    asio::ip::udp::endpoint local;
    const std::vector<std::unique_ptr<Lane>>& lanes;
    DiskThread& disk;
    RowFile& row_file;
    Sessions& sessions;
    link::ClusterExchange::Handlers exchange;
    std::function<void(NodeId)> on_unreachable;
    const std::atomic<bool>& has_drawn;
    std::size_t crowd_limit = SIZE_MAX;
    bool was_long_away = false;
  };

  Lane(const Shared& shared, host::Lane lane, cluster::ClusterFile file,
       std::vector<replica::StoredReplica> replicas);

  // Once all of the node's lanes exist.
  void start();
  // Every lane must be stopped before any is destroyed.
  void stop();

  // Runs on the lane's thread, in the order of the calls.
  void with_host(std::function<void(host::Host&, Now)> action);
  void on_written(replica::WriteId through);
  void admit(NodeId from, link::Admitted caller);
  void set_cluster(cluster::ClusterFile file);
  void close_idle_links(std::size_t turn, std::size_t turns);
  void stay_in_touch();
  void call_those_before(std::uint64_t version);
  std::future<LaneSnapshot> snapshot();
  bool leads_any() const { return leads_any_; }
  bool has_unfenced_vouch() const { return has_unfenced_vouch_; }

 private:
  struct MessageLabel {
    NodeId from{};
    RegionId region{};

    void fields(auto& io) { io(from, region); }
  };

  struct Intake {
    std::size_t count = 0;
    bool more_waiting = false;
  };

  Now clocks() const;
  void run(const std::stop_token& stop);
  Intake take_input();
  Instant work();
  void flush();
  void flush_replies(Instant now);
  void await_feed(Instant now);
  // Deaf to the network, until rouse.
  void nap_until(Instant end);
  void rouse();
  void wait_for_input(Instant due);
  void pass_on(const MessageLabel& label, ByteView message, host::Delivery delivery);

  void send_datagrams(const Endpoint& to, ByteView datagrams) override;
  void flush_datagrams() override { socket_.flush(); }
  void send_message(NodeId to, RegionId region, ByteView message, host::Delivery delivery) override;
  void send_reply(host::SessionId session, ByteView reply, host::Delivery delivery) override;
  void write(replica::DiskWrite write) override;
  void read(const replica::DiskRead& read) override;
  void store_rows() override { shared_.row_file.store(); }
  std::uint64_t random() override;
  void log(std::string_view event) override;
  bool has_link(NodeId node) const override { return node == shared_.self || mesh_.has_link(node); }
  bool is_ready_to_lead() const override { return shared_.has_drawn; }
  bool was_long_away() const override { return shared_.was_long_away; }
  bool awaits_cluster_file() const override { return mesh_.is_behind(); }
  std::size_t crowd_limit() const override { return shared_.crowd_limit; }
  void expect_crowd() override { SpareMemory::expect_crowd(); }
  float idle_cores() override { return node::idle_cores(); }
  void side_by_side(std::size_t count, absl::FunctionRef<void(std::size_t)> part) override {
    use_spare_cores(count, part);
  }
  Duration stopwatch() const override {
    return std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now().time_since_epoch());
  }
  Duration processor_time() const override { return node::processor_time(); }

  void on_message(NodeId from, RegionId region, ByteView message) override;
  void on_part(NodeId from, RegionId region) override;
  void on_link_lost(NodeId peer, const std::string& cause, bool news) override;
  void on_link_restored(NodeId peer) override;
  void on_cluster_file(Bytes file) override;
  void on_dismissal(const wire::Signature& dismissal) override;

  const Shared shared_;
  const host::Lane lane_;
  // Added to the lane's monotonic clock, so that the lanes of one machine don't all wake at once.
  const Duration phase_;
  asio::io_context io_{1};
  asio::steady_timer alarm_{io_};
  std::optional<Instant> alarm_due_;
  std::mutex nap_mutex_;
  std::condition_variable nap_ended_;
  bool roused_ = false;
  Instant awake_until_;
  Instant feed_due_;
  Instant gathering_since_;  // The replies that are not yet handed over.
  Instant unsent_since_;     // The oldest of those that are, while any is unsent.
  std::shared_ptr<std::atomic<int>> unsent_batches_ = std::make_shared<std::atomic<int>>();
  Instant sync_due_ = Instant::max();  // Of writes that wait for others.
  VehicleSocket socket_;
  link::Mesh mesh_;
  Mailbox<MessageLabel> mailbox_;
  std::vector<Mailbox<MessageLabel>::Sender> to_lanes_;  // This one too.
  Mailbox<ReplyLabel>::Sender to_sessions_;
  std::vector<replica::DiskWrite> writes_;
  LoopCounters counters_;
  std::vector<replica::StoredReplica> replicas_;  // Until the Host takes them.
  std::optional<host::Host> host_;                // Made on the lane's thread, since it may send at once.
  std::atomic<bool> leads_any_ = false;
  std::atomic<bool> has_unfenced_vouch_ = false;
  std::jthread thread_;
};

}  // namespace harborline::node
