#include <sys/stat.h>

#include "node/gathering.h"
#include "node/store.h"
#include "replica/copy.h"
#include "replica/stubs.h"
#include "tests/cluster/sample.h"

namespace harborline::node {
namespace {

constexpr wire::PublicKey kOwner{1};

Changes parked(std::uint64_t from, std::uint64_t to) {
  Changes changes;
  for (; from < to; ++from) changes.push_back({{Table::kParked, from}, Bytes(400, 1 + from % 200)});
  return changes;
}

replica::DiskWrite write_of(int region, Changes changes) {
  return {.region = static_cast<RegionId>(region),
          .header = {1},
          .changes = std::make_shared<Changes>(std::move(changes))};
}

class ShelfTest : public testing::Test {
 protected:
  void park(Changes changes) {
    Store store(folder, kOwner);
    store.commit({{write_of(0, std::move(changes))}});
    while (store.needs_tidying()) store.tidy();
  }

  cluster::ScratchFolder scratch;
  std::filesystem::path folder = scratch.path() / "data";
  std::filesystem::path shelf = folder / Shelf::kName;
};

TEST_F(ShelfTest, AShelfThatIsOlderThanTheLogOrMissingIsDamage) {
  park(parked(0, 100));
  const Bytes old = DataFile(shelf).read_all();
  park(parked(100, 200));
  std::filesystem::remove(shelf);
  EXPECT_THROW(Store(folder, kOwner), Corruption);
  DataFile(shelf).write_at(0, old);
  EXPECT_THROW(Store(folder, kOwner), Corruption);
}

TEST_F(ShelfTest, ADossierThatRotsWhileTheStoreIsOpenFailsAReadOfAll) {
  park(parked(0, 20'000));
  Store store(folder, kOwner);
  const Bytes bytes = DataFile(shelf).read_all();
  DataFile(shelf).write_at(std::search_n(bytes.begin(), bytes.end(), 400, 77) - bytes.begin() + 9, Bytes{0});
  EXPECT_THROW(store.read({}), Corruption);
}

TEST_F(ShelfTest, AWholeCopyWritesOnlyTheParkedDossiersThatDiffer) {
  park(parked(0, 100));
  replica::Copy copy({}, Store(folder, kOwner).take_replicas().at(0).state);
  ASSERT_FALSE(copy.has_parked_at_hand());
  Changes whole = parked(1, 100);
  whole.back().value = Bytes{9};
  EXPECT_EQ(copy.replace({Epoch{1}}, whole).size(), 2);
}

TEST_F(ShelfTest, AStartWritesNothingToTheLog) {
  park(parked(0, 10));
  const auto long_ago = std::filesystem::last_write_time(folder / "log.0") - 1h;
  std::filesystem::last_write_time(folder / "log.0", long_ago);
  const Store store(folder, kOwner);
  EXPECT_EQ(std::filesystem::last_write_time(folder / "log.0"), long_ago);
}

TEST_F(ShelfTest, ALogThatHasGrownHasNoHoles) {
  park(parked(0, 10'000));
  struct stat file {};
  ASSERT_EQ(stat((folder / "log.0").c_str(), &file), 0);
  EXPECT_GT(file.st_size, 3 << 20);
  EXPECT_GE(file.st_blocks * 512, file.st_size);
}

TEST(GatheringTest, WaitsForTheRegionsOfTheLastRoundButNotWithAFlagNorForOneThatHasStopped) {
  Gathering gathering;
  const Instant start{1h};
  const auto waits_after = [&](int region, Duration at, Table table = Table::kDossier) {
    gathering.add(write_of(region, {{{table}, Bytes{1}}}), start + at);
    return gathering.ends() > start + at;
  };
  EXPECT_FALSE(waits_after(0, 0ms));
  gathering.close();
  EXPECT_FALSE(waits_after(1, 15ms));
  gathering.close();
  EXPECT_TRUE(waits_after(0, 100ms));
  EXPECT_EQ(gathering.ends(), start + 100ms + Gathering::kLongestWait);
  EXPECT_FALSE(waits_after(1, 112ms));
  gathering.close();
  EXPECT_FALSE(waits_after(0, 200ms, Table::kFlag));
  gathering.close();
  EXPECT_FALSE(waits_after(0, 300ms));
}

}  // namespace
}  // namespace harborline::node
