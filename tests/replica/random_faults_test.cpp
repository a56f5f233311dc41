// HARBORLINE_SEEDS=FIRST:COUNT runs other seeds, and HARBORLINE_TRACE=1 prints the nodes' notes.
#include <gtest/gtest.h>

#include <numeric>

#include "tests/replica/rig.h"

namespace harborline::replica {
namespace {

constexpr int kNodes = 7;

// Draws faults, within the register's one assumption: a second disk goes bad only once the first is mended.
class Nemesis {
 public:
  explicit Nemesis(Rig& rig, bool spoils_disks = true)
      : rig_(rig), spoils_disks_(spoils_disks), backups_(kNodes) {}

  void strike() {
    const int node = static_cast<int>(rig_.draw(kNodes));
    if (spoilt_ && is_mended(*spoilt_)) spoilt_.reset();
    switch (rig_.draw(13)) {
      case 0:
        return rig_.draw(2) == 0 ? rig_.kill(node) : rig_.cut_power(node);
      case 1:
        return spoil_disk(node);
      case 2:
        backups_.at(node) = rig_.disk(node);
        return;
      case 3:
        return rig_.is_up(node) ? rig_.pause(node) : rig_.start(node);
      case 4:
        return rig_.draw(2) == 0 ? rig_.isolate(node) : rig_.block(node, static_cast<int>(rig_.draw(kNodes)));
      case 5:
        return shuffle_preference();
      case 6:
        return rig_.set_sync_time(node, rig_.draw(3) == 0 ? 130ms : 20ms);
      case 7:
        return rig_.is_up(node) && rig_.draw(3) == 0 ? rig_.fail_disk(node) : void();
      case 8:
        return crash_all();
      default:
        return relent();
    }
  }

  // Two nodes stay off after a blackout, or the cluster file names another panel.
  void strike_at_panel() {
    if (rig_.draw(3) == 0) {
      rig_.layout.active.clear();
      for (int node = 0; node < kNodes; ++node) {
        if (rig_.draw(4) != 0) rig_.layout.active.push_back(static_cast<NodeId>(node));
      }
      return shuffle_preference();
    }
    const std::uint64_t first_off = rig_.draw(kNodes);
    const std::uint64_t second_off = rig_.draw(kNodes);
    for (int node = 0; node < kNodes; ++node) {
      const bool stays_off = std::cmp_equal(node, first_off) || std::cmp_equal(node, second_off);
      if (stays_off || rig_.draw(4) != 0) rig_.cut_power(node);
      if (!stays_off && !rig_.is_up(node)) rig_.start(node);
    }
    if (rig_.draw(2) == 0) spoil_disk(static_cast<int>(rig_.draw(kNodes)));
  }

  void relent() {
    rig_.heal();
    for (int node = 0; node < kNodes; ++node) {
      rig_.set_sync_time(node, 2ms);
      rig_.is_up(node) ? rig_.resume(node) : rig_.start(node);
    }
  }

 private:
  void crash_all() {
    const bool by_power = rig_.draw(2) == 0;
    for (int node = 0; node < kNodes; ++node) by_power ? rig_.cut_power(node) : rig_.kill(node);
    for (int node = 0; node < kNodes; ++node) {
      if (rig_.draw(kNodes) != 0) rig_.start(node);
    }
  }

  void spoil_disk(int node) {
    if (!spoils_disks_ || spoilt_.value_or(node) != node) return;
    spoilt_ = node;
    spoilt_at_ = rig_.now();
    rig_.cut_power(node);
    rig_.disk(node) = rig_.draw(2) == 0 ? backups_.at(node) : std::nullopt;
    rig_.start(node);
  }

  // It has recovered and synced, or else the leader has gone on without it.
  bool is_mended(int node) {
    const std::optional<int> leader = rig_.leader();
    if (!leader || rig_.now() - spoilt_at_ < 1s) return false;
    const ReplicaStatus status = rig_.status(*leader);
    return status.waiting_on.empty() &&
           (rig_.members().contains(node) || !rig_.is_up(node) || !rig_.has_replica(node));
  }

  void shuffle_preference() {
    std::vector<int> order(kNodes);
    std::iota(order.begin(), order.end(), 0);
    for (int place = kNodes - 1; place > 0; --place)
      std::swap(order.at(place), order.at(rig_.draw(place + 1)));
    order.resize(3 + rig_.draw(kNodes - 2));
    rig_.prefer(order);
  }

  Rig& rig_;
  bool spoils_disks_;
  std::vector<std::optional<StoredReplica>> backups_;
  std::optional<int> spoilt_;
  Instant spoilt_at_;
};

std::string troubles(Rig& rig) {
  std::string text;
  for (int node = 0; node < kNodes; ++node) {
    if (rig.has_replica(node)) text += std::to_string(node) + ": " + rig.status(node).trouble + "\n";
  }
  return text;
}

// Within a second of the last fault a leader is committing. From then on only planned handovers interrupt it.
void expect_healing(Rig& rig) {
  constexpr Duration kHandoverGap = 10ms;
  rig.run(1s - kHandoverGap);
  Instant served = rig.now();
  Duration longest_gap{};
  const auto watch = [&] {
    if (rig.leader()) served = rig.now();
    longest_gap = std::max(longest_gap, rig.now() - served);
    return false;
  };
  rig.run_until(watch, kHandoverGap);
  rig.prefer({4, 2, 0, 6, 5, 1, 3});
  const auto is_settled = [&] {
    return watch() || (rig.leader() == 4 && rig.members() == std::set{0, 2, 4, 5, 6});
  };
  EXPECT_LT(rig.run_until(is_settled, 20s), 20s) << troubles(rig);
  EXPECT_LT(longest_gap, kHandoverGap);
}

void end_faults(Rig& rig, Nemesis& nemesis) {
  rig.loss_percent = 0;
  rig.jitter = {};
  for (int node = 0; node < kNodes; ++node) {
    if (rig.has_failed_disk(node)) rig.kill(node);
  }
  nemesis.relent();
  expect_healing(rig);
}

void run_seed(std::uint64_t seed, std::size_t ballast_bytes) {
  SCOPED_TRACE(testing::Message() << "seed " << seed);
  Rig rig(kNodes, seed, 3 + static_cast<int>(seed % 3));
  for (std::uint64_t id = 0; id < ballast_bytes / 4000; ++id)
    rig.put({Table::kOriginal, id}, Bytes(4000, id));
  if (ballast_bytes > 0) rig.put({Table::kParked, 1}, Bytes(100, 1));
  rig.held_percent = rig.draw(3) * 45;
  Nemesis nemesis(rig);
  rig.clients_complain = rig.draw(2) == 0;
  rig.loss_percent = rig.draw(3) * 5;
  rig.jitter = 15ms * rig.draw(3);
  for (int strike = 0; strike < 60; ++strike) {
    nemesis.strike();
    // Half the faults come just after a write, where commits, takeovers and replacements are under way.
    const std::size_t writes = rig.traffic.writes + rig.draw(8);
    rig.draw(2) == 0 ? rig.run(1ms * rig.draw(1500))
                     : void(rig.run_until([&] { return rig.traffic.writes > writes; }, 1s));
  }

  end_faults(rig, nemesis);
  EXPECT_LT(rig.epoch(), 100);
  EXPECT_FALSE(rig.disk(4).value().state.contains(kDoubtKey)) << "a false alarm";
  EXPECT_TRUE(rig.set_aside.empty());
}

void for_each_seed(const std::function<void(std::uint64_t)>& run) {
  std::uint64_t first = 1;
  std::uint64_t count = 40;
  if (const char* seeds = std::getenv("HARBORLINE_SEEDS")) {
    char colon = 0;
    std::istringstream(seeds) >> first >> colon >> count;
  }
  for (std::uint64_t seed = first; seed < first + count && !testing::Test::HasFailure(); ++seed) run(seed);
}

void run_seeds(std::size_t ballast_bytes) {
  for_each_seed([=](std::uint64_t seed) { run_seed(seed, ballast_bytes); });
}

TEST(RandomFaults, LoseNoCommitAndHealOnceTheyStop) { run_seeds(0); }

TEST(RandomFaults, LoseNoCommitWhereCopiesCrossInSlices) { run_seeds(400'000); }

// Faults last long enough for a majority to restart the region, and some nodes stay off while it moves.
void run_seed_with_panel(std::uint64_t seed, std::size_t& restarts) {
  SCOPED_TRACE(testing::Message() << "seed " << seed);
  Rig rig(kNodes, seed, 3 + static_cast<int>(seed % 3));
  rig.seat_panel();
  rig.has_old_disk = seed % 2 == 0;
  Nemesis nemesis(rig, rig.has_old_disk);
  rig.loss_percent = rig.draw(2) * 5;
  rig.jitter = 15ms * rig.draw(2);
  for (int strike = 0; strike < 60; ++strike) {
    rig.draw(3) == 0 ? nemesis.strike_at_panel() : nemesis.strike();
    const std::size_t writes = rig.traffic.writes + rig.draw(16);
    if (rig.draw(2) == 0) rig.run(1ms * rig.draw(4000));
    if (rig.draw(2) == 0) rig.run_until([&] { return rig.traffic.writes > writes; }, 3s);
  }
  end_faults(rig, nemesis);
  rig.run(2s);  // For the last change of panel.
  restarts += rig.restarts_by_majority.size();
  EXPECT_EQ(rig.disk(4).value().state.contains(kDoubtKey), !rig.restarts_by_majority.empty());
  EXPECT_FALSE(rig.at(4).latest_restart(kRegion).awaits_panel);
  EXPECT_FALSE(rig.status(4).lacks_charter);
  EXPECT_TRUE(rig.has_old_disk || rig.set_aside.empty());
}

TEST(RandomFaults, WithAPanelLoseACommitOnlyToAnOldDiskAndThenBeginAProbation) {
  std::size_t restarts = 0;
  for_each_seed([&](std::uint64_t seed) { run_seed_with_panel(seed, restarts); });
  EXPECT_GT(restarts, 0);
}

TEST(RandomFaults, GarbledMessagesAndHeadersStopNoNode) {
  std::vector<Bytes> samples;
  Rig source(kNodes);
  source.on_send = [&](int, int, const Bytes& message) { samples.push_back(message); };
  Nemesis nemesis(source);
  for (int strike = 0; strike < 60; ++strike) {
    nemesis.strike();
    source.run(300ms);
  }
  const auto garble = [&](Bytes bytes) {
    for (std::uint64_t flips = source.draw(4); flips > 0; --flips) {
      bytes.at(source.draw(bytes.size())) = source.draw(2) == 0 ? source.draw(4) : source.draw(256);
    }
    if (source.draw(8) == 0) bytes.resize(source.draw(bytes.size()));
    return bytes;
  };

  struct Sink final : Environment {
    void send(NodeId /*to*/, RegionId /*region*/, Bytes /*message*/) override { ++sent; }
    void write(DiskWrite write) override { written = write.id; }
    std::uint64_t random() override { return 0; }
    std::vector<NodeId> preferred_nodes(RegionId /*region*/) override {
      return {NodeId{0}, NodeId{1}, NodeId{2}};
    }
    void note(RegionId /*region*/, std::string_view /*event*/) override {}

    std::size_t sent = 0;
    WriteId written{};
  } sink;
  for (int life = 0; life < 300; ++life) {
    StoredReplica disk = genesis(kRegion, sink.preferred_nodes(kRegion));
    disk.header = garble(disk.header);
    Instant now{1h};
    Registers registers(NodeId{1}, {disk}, {kRegion}, sink, now);
    for (int step = 0; step < 200; ++step, now += 5ms) {
      const auto from = static_cast<NodeId>(source.draw(kNodes));
      registers.receive(from, kRegion, garble(samples.at(source.draw(samples.size()))), now);
      registers.synced(sink.written, now);
      registers.tick(now);
      EXPECT_LE(registers.status(now).size(), 1);
    }
  }
  EXPECT_GT(sink.sent, 0);
}

}  // namespace
}  // namespace harborline::replica
