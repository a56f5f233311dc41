#include "node/store.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <fstream>
#include <future>

#include "base/codec.h"
#include "base/file.h"
#include "node/disk_thread.h"
#include "tests/cluster/sample.h"

namespace harborline::node {
namespace {

using Contents = std::map<RegionId, std::pair<Bytes, State>>;

constexpr wire::PublicKey kOwner{1};
constexpr Key kFirst{Table::kRound, 1};
constexpr Key kSecond{Table::kFlag, UINT64_MAX, 2};

replica::DiskWrite write_of(int region, Bytes header, Changes changes, bool wipe = false) {
  return {{},
          static_cast<RegionId>(region),
          wipe,
          std::move(header),
          std::make_shared<Changes>(std::move(changes))};
}

class StoreTest : public testing::Test {
 protected:
  void commit(const std::vector<replica::DiskWrite>& writes) { Store(folder, kOwner).commit(writes); }

  static Contents contents_of(const std::filesystem::path& path, const wire::PublicKey& owner = kOwner) {
    Contents contents;
    for (auto& [region, header, state, lost] : Store(path, owner).take_replicas())
      contents[region] = {header, state};
    return contents;
  }

  void tamper(const char* statement) { Database(folder / "replicas.db").execute(statement); }

  cluster::ScratchFolder scratch;
  std::filesystem::path folder = scratch.path() / "data";
};

TEST_F(StoreTest, AppliesChangesInOrderAcrossRestarts) {
  commit({write_of(0, {1}, {{kFirst, Bytes(50'000, 7)}, {kSecond, Bytes{}}}),
          write_of(1, {2}, {{kFirst, Bytes{3}}})});
  commit({write_of(0, {4}, {{kFirst, std::nullopt}, {kFirst, Bytes{5}}}),
          write_of(1, {6}, {{kFirst, std::nullopt}, {kSecond, std::nullopt}})});
  EXPECT_EQ(contents_of(folder),
            (Contents{{RegionId{0}, {{4}, {{kFirst, {5}}, {kSecond, {}}}}}, {RegionId{1}, {{6}, {}}}}));
}

TEST_F(StoreTest, WipesOneRegionAlone) {
  commit({write_of(0, {1}, {{kFirst, Bytes{1}}}), write_of(1, {2}, {{kFirst, Bytes{2}}}),
          write_of(2, {3}, {{kFirst, Bytes{3}}})});
  commit({write_of(0, {}, {}, true), write_of(1, {4}, {{kSecond, Bytes{4}}}, true)});
  EXPECT_EQ(contents_of(folder),
            (Contents{{RegionId{1}, {{4}, {{kSecond, {4}}}}}, {RegionId{2}, {{3}, {{kFirst, {3}}}}}}));
}

TEST_F(StoreTest, HoldsEveryCommitInACopyTakenWhileItIsOpen) {
  Store store(folder, kOwner);
  store.commit({{write_of(0, {1}, {{kFirst, Bytes{2}}})}});
  std::filesystem::copy(folder, scratch.path() / "copy");
  EXPECT_EQ(contents_of(scratch.path() / "copy"), (Contents{{RegionId{0}, {{1}, {{kFirst, {2}}}}}}));
}

TEST_F(StoreTest, NoticesAnEntryThatIsMissingOrOfAnotherMoment) {
  for (const char* harm :
       {"DELETE FROM entry WHERE row = 1", "UPDATE entry SET value = x'09'",
        "UPDATE replica SET header = x'09'", "DELETE FROM replica", "UPDATE label SET format = 1"}) {
    std::filesystem::remove_all(folder);
    commit({write_of(0, {1}, {{kFirst, Bytes{2}}, {kSecond, Bytes{3}}})});
    tamper(harm);
    EXPECT_THROW(contents_of(folder), Corruption) << harm;
  }
}

// Losing a whole replica is allowed, since that is a blank disk, which recovery handles.
TEST_F(StoreTest, NeverGivesOtherStateThanWasWrittenWhateverByteIsDamaged) {
  commit({write_of(0, {1}, {{kFirst, Bytes(9000, 7)}, {kSecond, Bytes{3}}})});
  const Contents written = contents_of(folder);
  const std::string sound = InputFile(folder / "replicas.db").read_all(1 << 20);
  for (std::size_t index = 0; index < sound.size(); index += index < 120 ? 1 : 257) {
    std::filesystem::remove(folder / "replicas.db-wal");
    std::string damaged = sound;
    damaged[index] ^= 0x55;
    std::ofstream(folder / "replicas.db", std::ios::binary) << damaged;
    try {
      const Contents read = contents_of(folder);
      EXPECT_TRUE(read == written || read.empty()) << index;
    } catch (const Corruption&) {
      continue;
    }
  }
}

TEST_F(StoreTest, SetsAnotherNodesDataAsideAndStartsBlank) {
  commit({write_of(0, {1}, {})});
  DiskThread disk(folder, {2});
  EXPECT_TRUE(disk.take_replicas().empty());
  EXPECT_TRUE(disk.counters().set_aside);
  std::size_t kept = 0;
  for (const auto& entry : std::filesystem::directory_iterator(folder)) {
    if (entry.is_directory()) kept += contents_of(entry.path()).size();
  }
  EXPECT_EQ(kept, 1);
}

TEST_F(StoreTest, LeavesDataOfALaterFormatAloneAndDoesNotStart) {
  commit({write_of(0, {1}, {})});
  const auto checksum = static_cast<std::int64_t>(XXH3_64bits_withSeed(kOwner.data(), kOwner.size(), 3));
  tamper(fmt::format("UPDATE label SET format = 3, checksum = {}", checksum).c_str());
  EXPECT_THROW(DiskThread(folder, kOwner), Error);
  EXPECT_THROW(contents_of(folder), LaterFormat);
}

TEST_F(StoreTest, MigratesTheFirstFormatWhole) {
  std::filesystem::copy(HARBORLINE_SOURCE_DIR "/tests/live/format-1/nodes/n0/data", folder);
  wire::PublicKey owner{};
  Contents stored;
  {
    const Database database(folder / "replicas.db");
    for (Statement row(database, "SELECT owner FROM label"); row.next_row();)
      std::ranges::copy(row.bytes(0), owner.begin());
    for (Statement row(database, "SELECT region, header FROM replica"); row.next_row();)
      stored[static_cast<RegionId>(row.number(0))].first.assign(row.bytes(1).begin(), row.bytes(1).end());
    for (Statement row(database, "SELECT region, key, value FROM entry"); row.next_row();) {
      State& state = stored[static_cast<RegionId>(row.number(0))].second;
      state[decode<Key>(row.bytes(1)).value()].assign(row.bytes(2).begin(), row.bytes(2).end());
    }
  }
  ASSERT_EQ(stored.size(), 6);
  EXPECT_EQ(contents_of(folder, owner), stored);

  Store(folder, owner).commit({{write_of(0, {1}, {{kFirst, Bytes{2}}})}});
  stored[RegionId{0}].first = {1};
  stored[RegionId{0}].second[kFirst] = {2};
  EXPECT_EQ(contents_of(folder, owner), stored);
}

TEST_F(StoreTest, TellsEachLaneOfItsOwnWritesOnceTheyAreStored) {
  std::array<std::promise<replica::WriteId>, 2> synced;
  DiskThread disk(folder, kOwner);
  for (const int lane : {0, 1}) {
    replica::DiskWrite write = write_of(lane, {1}, {});
    write.id = static_cast<replica::WriteId>(10 + lane);
    disk.submit(lane, {write});
  }
  disk.start(
      {.on_synced = [&](std::size_t lane, replica::WriteId through) { synced.at(lane).set_value(through); }});
  EXPECT_EQ(raw(synced[0].get_future().get()), 10);
  EXPECT_EQ(raw(synced[1].get_future().get()), 11);
  std::filesystem::copy(folder, scratch.path() / "copy");
  EXPECT_EQ(contents_of(scratch.path() / "copy").size(), 2);
}

TEST_F(StoreTest, GivesUpOnADiskThatFallsTooFarBehind) {
  std::string cause;
  DiskThread disk(folder, kOwner);
  disk.start({.on_synced = [](std::size_t, replica::WriteId) { ADD_FAILURE() << "a write completed"; },
              .on_failed = [&](const std::string& said) { cause = said; }});
  disk.submit(0, std::vector(100, write_of(0, {1}, {{kFirst, Bytes(1 << 20)}})));
  EXPECT_TRUE(cause.starts_with("too slow")) << cause;
}

}  // namespace
}  // namespace harborline::node
