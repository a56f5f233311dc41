// Nodes that do nothing but exchange rows, over links that take a millisecond.
#pragma once

#include <deque>

#include "host/row_exchange.h"
#include "schema/message.h"

namespace harborline::host {

class RowNet {
 public:
  struct Node final : Driver {
    Node(RowNet& its_net, const std::shared_ptr<const cluster::Cluster>& cluster, NodeId id)
        : net(its_net), context{cluster, id, {}, *this} {}

    void send_message(NodeId to, RegionId /*region*/, ByteView message, Delivery /*delivery*/) override {
      bytes_sent += message.size();
      if (!is_cut_off) net.in_flight_.emplace_back(context.self, to, Bytes(message.begin(), message.end()));
    }
    void send_reply(SessionId /*session*/, ByteView reply, Delivery /*delivery*/) override {
      replies.push_back(parse_reply(reply).value_or(OperatorReply{}));
    }
    void store_rows() override {
      if (disk_works) rows->note_stored(rows->revision());
    }
    void send_datagrams(const Endpoint& /*to*/, ByteView /*datagrams*/) override {}
    void write(replica::DiskWrite /*write*/) override {}
    std::uint64_t random() override { return 0; }
    void log(std::string_view /*event*/) override {}

    RowNet& net;
    Context context;
    Feed feed{context};
    std::shared_ptr<record::SharedRows> rows = std::make_shared<record::SharedRows>();
    RowExchange exchange{context, feed, rows};
    bool is_cut_off = false;
    bool disk_works = true;
    std::size_t bytes_sent = 0;
    std::vector<OperatorReply> replies;
  };

  // Each node is the leader of one region.
  explicit RowNet(std::size_t count) {
    auto cluster = std::make_shared<cluster::Cluster>();
    CityPlan plan{{53.54, 9.97}, static_cast<std::uint16_t>(count)};
    for (std::size_t index = 0; index < count; ++index) {
      const auto north_m = static_cast<float>(index) * 10;
      plan.segments.push_back(
          {std::to_string(index), {{0, north_m}, {100, north_m}}, static_cast<RegionId>(index)});
      cluster->nodes.push_back({.id = static_cast<NodeId>(index), .name = std::to_string(index)});
    }
    cluster->city = std::make_shared<const City>(std::move(plan));
    cluster->place_regions();
    for (std::size_t index = 0; index < count; ++index)
      nodes.emplace_back(*this, cluster, static_cast<NodeId>(index));
  }

  void run_for(Duration span) {
    for (const Instant end = now + span; now < end; now += 1ms) {
      for (const auto& [from, to, bytes] : std::exchange(in_flight_, {})) {
        const auto message = schema::parse<peer::Message>(bytes).value_or(peer::Message{});
        if (!nodes[raw(to)].is_cut_off) nodes[raw(to)].exchange.on_message(from, message.rows(), now);
      }
      for (Node& node : nodes) {
        if (now.time_since_epoch() / 1ms % 1000 == raw(node.context.self) * 37 % 1000)
          node.exchange.compare_with_a_peer();
        node.exchange.work(now);
      }
    }
  }
  // Of those that are not cut off.
  bool is_level() const {
    std::set<std::uint64_t> digests;
    for (const Node& node : nodes) {
      if (!node.is_cut_off) digests.insert(node.exchange.summary().digest);
    }
    return digests.size() == 1;
  }
  Duration run_until_level(Duration most) {
    const Instant began = now;
    while (!is_level() && now - began < most) run_for(1ms);
    return now - began;
  }

  Instant now{1h};
  std::deque<Node> nodes;

 private:
  std::vector<std::tuple<NodeId, NodeId, Bytes>> in_flight_;
};

}  // namespace harborline::host
