#include "node/row_file.h"

#include <gtest/gtest.h>

#include <fstream>

#include "tests/base/scratch_folder.h"

namespace harborline::node {
namespace {

constexpr wire::PublicKey kOwner{1};

record::Rows flagged(std::uint64_t first, std::uint64_t count = 1) {
  record::Rows rows;
  for (std::uint64_t vehicle = first; vehicle < first + count; ++vehicle)
    rows[VehicleId{~vehicle}] = record::Row({{.key = {1}, .firmness = record::Firmness::kConfirmed}});
  return rows;
}

record::Rows rows_in(const std::filesystem::path& folder, const wire::PublicKey& owner = kOwner) {
  return RowFile(folder, owner).rows()->read(std::mem_fn(&record::RowTable::all));
}

bool is_stored_soon(RowFile& file, Duration patience = 30s) {
  file.store();
  for (; patience > 0s && !file.rows()->has_stored(file.rows()->revision()); patience -= 5ms)
    std::this_thread::sleep_for(5ms);
  return patience > 0s;
}

TEST(RowFile, RowsThatAreSaidToBeStoredAreThereAtTheNextStart) {
  const ScratchFolder folder;
  RowFile::begin_with(folder.path(), kOwner, flagged(0));
  {
    RowFile file(folder.path(), kOwner);
    file.rows()->merge(flagged(1));
    ASSERT_TRUE(is_stored_soon(file));
  }
  EXPECT_EQ(rows_in(folder.path()), flagged(0, 2));
  EXPECT_TRUE(rows_in(folder.path(), {2}).empty()) << "they may be another cluster's";
}

TEST(RowFile, DamageAnywhereInventsNoRowAndIsWrittenOverByThePeersRows) {
  const record::Rows whole = flagged(0, 500);
  for (std::streamoff offset = 0; offset < 20'000; offset += 997) {
    const ScratchFolder folder;
    RowFile::begin_with(folder.path(), kOwner, whole);
    std::fstream(folder.path() / RowFile::kName).seekp(offset) << "damage that is long enough";
    {
      RowFile file(folder.path(), kOwner);
      for (const auto& [vehicle, row] : file.rows()->read(std::mem_fn(&record::RowTable::all)))
        ASSERT_EQ(row, whole.at(vehicle)) << offset;
      file.rows()->merge(whole);
      ASSERT_TRUE(is_stored_soon(file)) << offset;
    }
    ASSERT_EQ(rows_in(folder.path()), whole) << offset;
  }
}

TEST(RowFile, NothingIsSaidToBeStoredUntilTheDiskIsBack) {
  const ScratchFolder scratch;
  const std::filesystem::path folder = scratch.path() / "data";
  {
    RowFile file(folder, kOwner);
    file.rows()->merge(flagged(0));
    EXPECT_FALSE(is_stored_soon(file, 200ms));
    create_directory(folder);
    ASSERT_TRUE(is_stored_soon(file));
  }
  EXPECT_EQ(rows_in(folder), flagged(0));
}

}  // namespace
}  // namespace harborline::node
