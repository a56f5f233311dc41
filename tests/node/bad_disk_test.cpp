// The store over a disk that fails as Linux's do. This file replaces the C library's calls to the disk for
// the whole test program, and passes them on unless a test has asked for a fault.
#include <sys/syscall.h>

#include <cerrno>

#include "node/disk_thread.h"
#include "tests/cluster/sample.h"

namespace harborline::node {
namespace {

struct Faults {
  bool fails_syncs = false;
  bool keeps_cache = false;  // Whatever it is advised.
  std::string unreadable;    // A file's name.
  int failing_reads = 0;
  // Writes to record.0 that the cache has and the disk lacks: their sizes, by offset.
  std::map<off_t, std::size_t> only_cached;
};

thread_local std::optional<Faults> faults;

bool is_file(int descriptor, std::string_view name) {
  return std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", descriptor)).filename() == name;
}

void drop_cache(int descriptor, Faults& disk) {
  for (const auto& [offset, size] : std::exchange(disk.only_cached, {}))
    syscall(SYS_pwrite64, descriptor, Bytes(size).data(), size, offset);
}

}  // namespace

extern "C" {

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
ssize_t pwrite(int descriptor, const void* bytes, std::size_t size, off_t offset) {
  if (faults && is_file(descriptor, "record.0")) {
    faults->only_cached.erase(offset);
    if (faults->fails_syncs) faults->only_cached[offset] = size;
  }
  return syscall(SYS_pwrite64, descriptor, bytes, size, offset);
}

ssize_t pread(int descriptor, void* bytes, std::size_t size, off_t offset) {
  if (!faults || !is_file(descriptor, faults->unreadable) || faults->failing_reads-- <= 0)
    return syscall(SYS_pread64, descriptor, bytes, size, offset);
  errno = EIO;
  return -1;
}

int fdatasync(int descriptor) {
  if (!faults || !faults->fails_syncs) return static_cast<int>(syscall(SYS_fdatasync, descriptor));
  errno = EIO;
  return -1;
}

int posix_fadvise(int descriptor, off_t /*offset*/, off_t /*size*/, int /*advice*/) {
  if (faults && !faults->keeps_cache && is_file(descriptor, "record.0")) drop_cache(descriptor, *faults);
  return 0;
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
}

namespace {

constexpr wire::PublicKey kOwner{1};

std::vector<replica::DiskWrite> header_write(std::uint8_t header) { return {{.header = {header}}}; }

class BadDisk : public testing::Test {
 protected:
  BadDisk() { Store(folder, kOwner).commit(header_write(1)); }
  ~BadDisk() override { faults.reset(); }

  cluster::ScratchFolder scratch;
  std::filesystem::path folder = scratch.path() / "data";
};

TEST_F(BadDisk, AFailedSyncLeavesNoHoleUnderLaterCommits) {
  for (const bool keeps_cache : {false, true}) {
    Faults& disk = faults.emplace(Faults{.keeps_cache = keeps_cache});
    {
      Store store(folder, kOwner);
      disk.fails_syncs = true;
      EXPECT_THROW(store.commit(header_write(2)), Error);
    }
    ASSERT_EQ(disk.only_cached.size(), 1);
    disk.fails_syncs = false;
    Store(folder, kOwner).commit(header_write(3));

    disk.keeps_cache = false;
    DataFile(folder / "record.0").sync_and_uncache();
    EXPECT_EQ(Store(folder, kOwner).take_replicas().at(0).header, Bytes{3});
  }
}

TEST_F(BadDisk, ALogWithABadSectorIsSetAsideSoThatTheNodeCanRecover) {
  faults = {.unreadable = "record.0", .failing_reads = 2};
  const DiskThread disk(folder, kOwner);
  EXPECT_TRUE(disk.counters().set_aside);
}

TEST_F(BadDisk, OneFailedReadCostsNoRecord) {
  faults = {.unreadable = "record.0", .failing_reads = 1};
  EXPECT_EQ(DiskThread(folder, kOwner).take_replicas().size(), 1);
}

TEST_F(BadDisk, ARoundOfWorkingStateIsNotDoneUntilItIsSynced) {
  Store store(folder, kOwner);
  faults = {.fails_syncs = true};
  EXPECT_THROW(store.commit({{{.header = {2}, .sync = false}}}), Error);
}

}  // namespace
}  // namespace harborline::node
