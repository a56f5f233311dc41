// A node's files are removed or replaced while it has them open.
#include <gtest/gtest.h>

#include <future>

#include "node/disk_thread.h"
#include "node/row_file.h"
#include "node/store.h"
#include "tests/base/scratch_folder.h"

namespace harborline::node {
namespace {

namespace fs = std::filesystem;

constexpr wire::PublicKey kOwner{1};

std::vector<replica::DiskWrite> header_write(std::uint8_t header) { return {{.header = {header}}}; }

std::vector<replica::DiskWrite> parking(std::uint64_t count) {
  Changes changes;
  for (std::uint64_t vehicle = 1; vehicle <= count; ++vehicle)
    changes.push_back({Key{Table::kParked, vehicle}, Bytes(100, 7)});
  return {{.header = {1}, .changes = std::make_shared<const Changes>(std::move(changes))}};
}

record::Rows flagged(std::uint64_t vehicle) {
  return {{VehicleId{vehicle}, record::Row({{.key = {1}, .firmness = record::Firmness::kConfirmed}})}};
}

void store_row(RowFile& file, std::uint64_t vehicle) {
  file.rows()->merge(flagged(vehicle));
  file.store();
  for (Duration left = 30s; left > 0s && !file.rows()->has_stored(file.rows()->revision()); left -= 5ms)
    std::this_thread::sleep_for(5ms);
  ASSERT_TRUE(file.rows()->has_stored(file.rows()->revision()));
}

class RemovedData : public testing::Test {
 protected:
  void empty_the_folder() const {
    fs::remove_all(folder);
    fs::create_directory(folder);
  }
  std::size_t rows_in(const fs::path& data) const {
    return RowFile(data, kOwner).rows()->read(std::mem_fn(&record::RowTable::all)).size();
  }

  ScratchFolder scratch;
  fs::path folder = scratch.path() / "data";
  fs::path copy = scratch.path() / "copy";
};

TEST_F(RemovedData, AStoreThatLacksAnyOfItsFilesConfirmsNoWrite) {
  for (const char* name : {"", "log.0", "log.1", "parked.db", "parked.db-wal", "replicas.db"}) {
    empty_the_folder();
    Store store(folder, kOwner);
    store.commit(header_write(1));
    ASSERT_GT(fs::remove_all(folder / name), 0);
    EXPECT_THROW(store.commit(header_write(2)), Error) << name;
  }
}

TEST_F(RemovedData, NorDoesOneThatIsSwappedForAnOlderCopy) {
  Store store(folder, kOwner);
  fs::copy(folder, copy);
  store.commit(header_write(1));
  fs::rename(folder, scratch.path() / "aside");
  fs::rename(copy, folder);
  EXPECT_THROW(store.commit(header_write(2)), Error);
}

TEST_F(RemovedData, ARowCountsAsStoredOnlyOnceAllAreInTheFolderAgain) {
  empty_the_folder();
  RowFile file(folder, kOwner);
  store_row(file, 1);
  empty_the_folder();
  store_row(file, 2);
  fs::copy(folder, copy);
  EXPECT_EQ(rows_in(copy), 2);
}

TEST_F(RemovedData, RowsThatOnlyMemoryHasAreWrittenBeforeAFreshStart) {
  empty_the_folder();
  {
    RowFile file(folder, kOwner);
    store_row(file, 1);
    empty_the_folder();
  }
  EXPECT_EQ(rows_in(folder), 1);
}

TEST_F(RemovedData, DossiersStayInTheLogIfTheShelfHasLostItsWal) {
  Store(folder, kOwner).commit(parking(100));
  Store store(folder, kOwner);
  ASSERT_TRUE(fs::remove(folder / "parked.db-wal"));
  EXPECT_THROW(store.tidy(), Error);
  fs::copy(folder, copy);
  EXPECT_EQ(Store(copy, kOwner).read({}).size(), 100);
}

TEST_F(RemovedData, ARowDoesNotCountAsStoredInAWalThatWasRemoved) {
  empty_the_folder();
  RowFile file(folder, kOwner);
  store_row(file, 1);
  ASSERT_TRUE(fs::remove(folder / "rows.db-wal"));
  store_row(file, 2);
  fs::copy(folder, copy);
  EXPECT_EQ(rows_in(copy), 2);
}

TEST_F(RemovedData, NeitherLinksNorScrubsNorReopeningLookLikeARemoval) {
  const fs::path link = scratch.path() / "link";
  Store(folder, kOwner).commit(header_write(1));
  fs::create_directory_symlink(folder, link);
  for (const char* name : {Shelf::kName, RowFile::kName}) {
    if (!fs::exists(folder / name)) RowFile::begin_with(folder, kOwner, {});
    fs::rename(folder / name, scratch.path() / name);
    fs::create_symlink(scratch.path() / name, folder / name);
  }
  for (const std::uint64_t opening : {1, 2}) {
    Store store(link, kOwner);
    store.commit(parking(100));
    for (store.begin_scrub(); store.needs_tidying();) store.tidy();
    EXPECT_NO_THROW(store.commit(header_write(2)));
    RowFile file(link, kOwner);
    store_row(file, opening);
  }
}

TEST_F(RemovedData, ADiskWithNothingToWriteFailsOnceItsFilesAreGoneAndNotBefore) {
  std::promise<std::string> failed;
  std::future<std::string> cause = failed.get_future();
  DiskThread disk(folder, kOwner);
  disk.start({.on_failed = [&](const std::string& said) { failed.set_value(said); }, .on_mended = [] {}});
  ASSERT_EQ(cause.wait_for(1500ms), std::future_status::timeout);
  fs::remove_all(folder);
  ASSERT_EQ(cause.wait_for(30s), std::future_status::ready);
  EXPECT_TRUE(cause.get().ends_with("was removed or replaced while it was open"));
}

}  // namespace
}  // namespace harborline::node
