// The store over a disk that fails as Linux's do. This file replaces the C library's calls to the disk for
// the whole test program, and passes them on unless a test has asked for a fault.
#include "tests/node/bad_disk.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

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
  // Writes to log.0 that the cache has and the disk lacks: their sizes, by offset.
  std::map<off_t, std::size_t> only_cached;
};

thread_local std::optional<Faults> faults;

bool is_file(int descriptor, std::string_view name) {
  return std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", descriptor)).filename() == name;
}

void tell_of_sync(int descriptor) {
  auto listener = std::exchange(before_each_sync, nullptr);
  if (listener) listener(std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", descriptor)));
  before_each_sync = std::move(listener);
}

void drop_cache(int descriptor, Faults& disk) {
  alignas(kPageBytes) static const std::array<std::uint8_t, kPageBytes> zeros{};
  for (const auto& [offset, size] : std::exchange(disk.only_cached, {}))
    ASSERT_EQ(syscall(SYS_pwrite64, descriptor, zeros.data(), zeros.size(), offset), size);
}

}  // namespace

extern "C" {

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
ssize_t pwrite(int descriptor, const void* bytes, std::size_t size, off_t offset) {
  if (faults && is_file(descriptor, "log.0")) {
    faults->only_cached.erase(offset);
    if (faults->fails_syncs) faults->only_cached[offset] = size;
  }
  return syscall(SYS_pwrite64, descriptor, bytes, size, offset);
}

ssize_t pread(int descriptor, void* bytes, std::size_t size, off_t offset) {
  const bool is_direct = (fcntl(descriptor, F_GETFL) & O_DIRECT) != 0;
  if (faults && is_direct && is_file(descriptor, "log.0")) drop_cache(descriptor, *faults);
  if (!faults || !is_file(descriptor, faults->unreadable) || faults->failing_reads-- <= 0)
    return syscall(SYS_pread64, descriptor, bytes, size, offset);
  errno = EIO;
  return -1;
}

int fsync(int descriptor) {
  tell_of_sync(descriptor);
  return static_cast<int>(syscall(SYS_fsync, descriptor));
}

int fdatasync(int descriptor) {
  tell_of_sync(descriptor);
  if (!faults || !faults->fails_syncs) return static_cast<int>(syscall(SYS_fdatasync, descriptor));
  errno = EIO;
  return -1;
}

int posix_fadvise(int descriptor, off_t /*offset*/, off_t /*size*/, int /*advice*/) {
  if (faults && !faults->keeps_cache && is_file(descriptor, "log.0")) drop_cache(descriptor, *faults);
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
    const int log = open((folder / "log.0").c_str(), O_RDWR | O_CLOEXEC);
    drop_cache(log, disk);
    close(log);
    EXPECT_EQ(Store(folder, kOwner).take_replicas().at(0).header, Bytes{3});
  }
}

TEST_F(BadDisk, ALogWithABadSectorIsSetAsideSoThatTheNodeCanRecover) {
  faults = {.unreadable = "log.0", .failing_reads = 2};
  const DiskThread disk(folder, kOwner);
  EXPECT_TRUE(disk.counters().set_aside);
}

TEST_F(BadDisk, OneFailedReadCostsNoRecord) {
  faults = {.unreadable = "log.0", .failing_reads = 1};
  EXPECT_EQ(DiskThread(folder, kOwner).take_replicas().size(), 1);
}

TEST_F(BadDisk, ARoundOfWorkingStateIsNotDoneUntilItIsSynced) {
  Store store(folder, kOwner);
  faults = {.fails_syncs = true};
  EXPECT_THROW(store.commit({{{.header = {2}}}}), Error);
}

}  // namespace
}  // namespace harborline::node
