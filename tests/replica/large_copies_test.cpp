// Regions with megabytes of state, whose whole copies take far longer to send than an election does.
#include <gmock/gmock.h>

#include "replica/messages.h"
#include "tests/replica/rig.h"

namespace harborline::replica {
namespace {

constexpr std::size_t kStateBytes = 2'000'000;
constexpr std::size_t kBytesPerSecond = 150'000;
constexpr Duration kCopyTime = 1s * (kStateBytes / kBytesPerSecond);
constexpr Key kFlag{Table::kFlag, 1};

void age(Rig& rig, Table table = Table::kParked, std::size_t value_bytes = 2000) {
  for (std::uint64_t id = 0; id < kStateBytes / value_bytes; ++id)
    rig.put({table, id}, rig.noise(value_bytes));
  rig.run(15s);
}

void narrow(Rig& rig) {
  for (int node = 0; node < 5; ++node) rig.bytes_per_second_from[node] = kBytesPerSecond;
  rig.traffic = {};
}

bool is_led_within(Rig& rig, Duration limit) {
  return rig.run_until([&] { return rig.leader().has_value(); }, limit) < limit;
}

// Only the first three have the state, and the first of them is dead.
void leave_two_far_behind(Rig& rig) {
  for (const int node : {3, 4}) rig.kill(node);
  age(rig);
  narrow(rig);
  rig.kill(0);
  for (const int node : {3, 4}) rig.start(node);
}

TEST(LargeCopies, AfterAPowerCutOnlyWhatDiffersIsSent) {
  for (const std::size_t value_bytes : {100, 8000, 500'000}) {
    Rig rig(5);
    age(rig, value_bytes == 100 ? Table::kParked : Table::kOriginal, value_bytes);
    for (int node = 0; node < 5; ++node, rig.run(300ms)) rig.cut_power(node);
    narrow(rig);
    for (int node = 0; node < 5; ++node) rig.start(node);
    EXPECT_TRUE(is_led_within(rig, 2s));
    rig.run(5s);
    EXPECT_LT(rig.traffic.bytes, kStateBytes / 4);
  }
}

TEST(LargeCopies, ALeaderIsNotDeposedByThoseThatItsCopyIsReaching) {
  Rig rig(5);
  leave_two_far_behind(rig);
  const std::uint32_t epoch = rig.epoch();
  rig.run(kCopyTime / 2);
  EXPECT_THAT(rig.status(1).trouble, testing::HasSubstr("until its copy has reached node 3, node 4"));
  EXPECT_THAT(rig.status(3).trouble, testing::HasSubstr("is fetching"));
  ASSERT_TRUE(is_led_within(rig, kCopyTime));
  EXPECT_EQ(rig.epoch(), epoch + 1);
}

TEST(LargeCopies, WhatHasArrivedOutlastsItsSender) {
  Rig rig(5);
  leave_two_far_behind(rig);
  for (const int node : {1, 2, 1}) {
    rig.run(kCopyTime / 4);
    rig.kill(node);
    rig.start(node);
  }
  EXPECT_TRUE(is_led_within(rig, kCopyTime * 3 / 4));
  EXPECT_LT(rig.traffic.bytes, 3 * kStateBytes);
}

TEST(LargeCopies, ACandidateThatIsFarBehindGetsTheCopyThatItMustAdopt) {
  Rig rig(3);
  rig.isolate(1);
  age(rig);
  narrow(rig);
  rig.kill(0);
  rig.heal();
  EXPECT_TRUE(is_led_within(rig, kCopyTime * 3 / 2));
  EXPECT_LT(rig.traffic.bytes, kStateBytes * 3 / 2);
}

TEST(LargeCopies, ElectionsEndThoughEachLeaderBeginsWithALongRound) {
  Rig rig(5);
  narrow(rig);
  std::uint32_t epoch = rig.epoch();
  const std::uint32_t first = epoch;
  rig.kill(0);
  rig.run_until(
      [&] {
        if (std::exchange(epoch, rig.epoch()) != rig.epoch())
          rig.put({Table::kWorking, 1}, rig.noise(3 * kBytesPerSecond));
        return false;
      },
      25s);
  EXPECT_TRUE(rig.leader());
  EXPECT_LE(epoch, first + 4);
}

// The standbys miss a flag, and the only member left that has it can't read its parked dossiers.
void vouch_past_a_hung_disk(Rig& rig, const std::optional<Change>& parked_meanwhile) {
  age(rig);
  for (const int node : {3, 4}) rig.kill(node);
  rig.put(kFlag, Bytes{1});
  if (parked_meanwhile) rig.put(parked_meanwhile->key, parked_meanwhile->value);
  age(rig, Table::kOriginal);
  narrow(rig);
  rig.fail_disk(2);
  for (const int node : {0, 1}) rig.kill(node);
  for (const int node : {3, 4}) rig.start(node);
  rig.run(2s);
  rig.at(2).vouch(kRegion, "ada", "two cabinets burnt", {rig.now()});
}

TEST(LargeCopies, AVouchTakesTheCopyOfAHungDiskWithParkedDossiersFromASoundOne) {
  Rig rig(5);
  vouch_past_a_hung_disk(rig, std::nullopt);
  ASSERT_TRUE(is_led_within(rig, 2 * kCopyTime));
  const State& stored = rig.disk(rig.leader().value()).value().state;
  EXPECT_TRUE(stored.contains(kFlag));
  EXPECT_TRUE(std::ranges::equal(entries_of(stored, Table::kParked),
                                 entries_of(rig.disk(2).value().state, Table::kParked)));
}

TEST(LargeCopies, ButNeverWithAnOlderDossierInPlaceOfOneThatOnlyTheHungDiskHas) {
  Rig rig(5);
  vouch_past_a_hung_disk(rig, Change{{Table::kParked, 1}, Bytes{1, 2, 3}});
  EXPECT_FALSE(is_led_within(rig, 2 * kCopyTime));
}

// Its disk syncs only when the test says so.
struct BlankNode final : Environment {
  void send(NodeId /*to*/, RegionId region, Bytes bytes) override {
    const pb::Message message = schema::parse<pb::Message>(bytes).value();
    if (message.has_want()) wants.emplace_back(region, message.want());
  }
  void write(DiskWrite write) override { written = write.id; }
  std::uint64_t random() override { return 0; }
  std::vector<NodeId> preferred_nodes(RegionId /*region*/) override { return {NodeId{0}, NodeId{1}}; }
  void note(RegionId /*region*/, std::string_view /*event*/) override {}

  std::vector<std::pair<RegionId, pb::Want>> wants;
  WriteId written{};
};

TEST(LargeCopies, ANodeAsksForNoMoreCopiesThanItsDiskKeepsUpWith) {
  constexpr int kRegions = 30;
  Rig rig(1);
  age(rig, Table::kOriginal);
  const SlicedCopy copy(Copy({Epoch{1}, 1}, rig.at(0).state(kRegion)));
  pb::Message of_leader;
  write(Roster{0, {NodeId{0}, NodeId{1}}}, *of_leader.mutable_roster());
  pb::Message offer = of_leader;
  pb::Append& append = *(*offer.mutable_manifest() = of_leader).mutable_append();
  append.mutable_alive()->set_epoch(1);
  write(copy.version, *append.mutable_patch()->mutable_version());
  append.mutable_patch()->mutable_digests()->Add(copy.order.begin(), copy.order.end());

  BlankNode node;
  Registers registers(NodeId{1}, {}, {}, node, rig.now());
  for (int region = 0; region < kRegions; ++region)
    registers.receive(NodeId{0}, static_cast<RegionId>(region), schema::serialize(offer), rig.now());
  for (WriteId synced{}; raw(synced) < kRegions; registers.synced(synced = node.written, rig.now())) {
    while (registers.tick(rig.now()), !node.wants.empty()) {
      for (const auto& [region, want] : std::exchange(node.wants, {})) {
        for (const Digest& digest : want.digests()) {
          of_leader.set_slice(copy.slices.at(digest));
          registers.receive(NodeId{0}, region, schema::serialize(of_leader), rig.now());
        }
      }
    }
    ASSERT_THAT(raw(node.written) - raw(synced), testing::AllOf(testing::Gt(0), testing::Le(8)));
  }
}

}  // namespace
}  // namespace harborline::replica
