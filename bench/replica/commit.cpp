// What one commit costs its three replicas together, with no sockets and no disks.
#include <fmt/format.h>

#include <array>
#include <deque>

#include "replica/registers.h"

namespace harborline::replica {
namespace {

constexpr RegionId kRegion{0};
constexpr int kCommits = 2000;
constexpr std::size_t kColdValueBytes = 500;

class Trio {
 public:
  Trio() {
    for (Node& node : nodes_) {
      node.trio = this;
      node.self = static_cast<NodeId>(&node - nodes_.data());
      node.registers =
          std::make_unique<Registers>(node.self, std::vector{genesis(kRegion, node.preferred_nodes(kRegion))},
                                      std::vector{kRegion}, node, now_);
    }
    while (!nodes_[0].registers->can_propose(kRegion)) settle(1ms);
  }

  void commit(Changes changes) {
    nodes_[0].registers->propose(kRegion, std::move(changes), now_);
    settle(0ms);
    now_ += 100ms;
  }

  std::size_t sent_bytes = 0;

 private:
  struct Node final : Environment {
    void send(NodeId to, RegionId /*region*/, Bytes message) override {
      trio->sent_bytes += message.size();
      trio->nodes_.at(raw(to)).inbox.emplace_back(self, std::move(message));
    }
    void write(DiskWrite write) override { written = write.id; }
    std::uint64_t random() override { return 0; }
    std::vector<NodeId> preferred_nodes(RegionId /*region*/) override {
      return {NodeId{0}, NodeId{1}, NodeId{2}};
    }
    void note(RegionId /*region*/, std::string_view /*event*/) override {}

    Trio* trio = nullptr;
    NodeId self{};
    std::unique_ptr<Registers> registers;
    std::deque<std::pair<NodeId, Bytes>> inbox;
    WriteId written{};
  };

  // Twice round carries a commit to the followers and their answers back.
  void settle(Duration step) {
    now_ += step;
    for (std::size_t turn = 0; turn < 2 * nodes_.size(); ++turn) {
      Node& node = nodes_.at(turn % nodes_.size());
      for (; !node.inbox.empty(); node.inbox.pop_front()) {
        node.registers->receive(node.inbox.front().first, kRegion, node.inbox.front().second, now_);
      }
      node.registers->synced(node.written, now_);
      node.registers->tick(now_);
    }
  }

  Instant now_{1h};
  std::array<Node, 3> nodes_;
};

void measure(std::size_t round_bytes, std::size_t cold_bytes) {
  Trio trio;
  Changes cold;
  for (std::size_t id = 0; id < cold_bytes / kColdValueBytes; ++id) {
    cold.push_back({{Table::kHome, id}, Bytes(kColdValueBytes)});
  }
  trio.commit(std::move(cold));
  trio.sent_bytes = 0;
  const std::clock_t began = std::clock();
  for (int commit = 0; commit < kCommits; ++commit) {
    Changes round;
    round.push_back({{Table::kWorking}, Bytes(round_bytes, static_cast<std::uint8_t>(commit))});
    trio.commit(std::move(round));
  }
  const double cpu_us = 1e6 * static_cast<double>(std::clock() - began) / CLOCKS_PER_SEC;
  fmt::print("{:>8} {:>8} {:>10.1f} {:>10}\n", round_bytes / 1000, cold_bytes / 1000, cpu_us / kCommits,
             trio.sent_bytes / kCommits / 1000);
}

}  // namespace
}  // namespace harborline::replica

int main() {
  fmt::print("round KB  cold KB  us/commit    sent KB\n");
  for (const std::size_t round_bytes : {10'000, 150'000}) {
    for (const std::size_t cold_bytes : {0, 100'000, 2'000'000})
      harborline::replica::measure(round_bytes, cold_bytes);
  }
}
