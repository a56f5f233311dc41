// The power fails just before a sync. Of what was written since each file's last sync, any part may be lost.
#include <random>

#include "base/contains.h"
#include "node/store.h"
#include "replica/stubs.h"
#include "tests/cluster/sample.h"
#include "tests/node/bad_disk.h"

namespace harborline::node {
namespace {

namespace fs = std::filesystem;
using Contents = std::map<RegionId, std::pair<Bytes, State>>;

void apply_to(Contents& contents, const replica::DiskWrite& write) {
  if (write.wipe) contents.erase(write.region);
  if (write.header.empty()) return;
  contents[write.region].first = write.header;
  if (write.changes) apply_changes(*write.changes, contents[write.region].second);
}

Contents contents_of(Store& store) {
  Contents contents;
  for (replica::StoredReplica& replica : store.take_replicas()) {
    for (auto& [key, value] : store.read({replica.region})) {
      EXPECT_EQ(replica.state[key], replica::stub_of(value.value()));
      replica.state[key] = value.value();
    }
    contents[replica.region] = {replica.header, replica.state};
  }
  return contents;
}

class PowerCut : public testing::TestWithParam<int> {
 protected:
  ~PowerCut() override { before_each_sync = nullptr; }

  void cut_power_before_each_sync() {
    for (const fs::path& file : files()) synced[file] = DataFile(file).read_all();
    before_each_sync = [this](const fs::path& file) {
      std::erase_if(synced, [](const auto& entry) { return !fs::exists(entry.first); });
      if (!HasFailure()) check_what_is_left();
      if (fs::is_regular_file(file)) synced[file] = DataFile(file).read_all();
    };
  }

  std::vector<fs::path> files() const {
    std::vector<fs::path> all = files_named(folder, "");
    std::erase_if(all, [](const fs::path& file) { return fs::is_directory(file); });
    std::ranges::sort(all);
    return all;
  }

  // The log is cut at any byte, or loses any sectors. SQLite asks that a sector be written whole.
  Bytes torn(Bytes old, const Bytes& now, bool is_log) {
    constexpr std::size_t kSector = 512;
    if (old == now || random() % 8 == 0) return old;
    old.resize(now.size());
    const std::size_t first = std::ranges::mismatch(old, now).in1 - old.begin();
    const std::size_t end = old.rend() - std::mismatch(old.rbegin(), old.rend(), now.rbegin()).first;
    if (is_log && first < end && random() % 2 == 0) {
      std::copy_n(now.begin(), first + random() % (end - first + 1), old.begin());
      return old;
    }
    const auto one_lost_in = 2U << random() % 10;
    for (std::size_t at = 0; at < now.size(); at += kSector) {
      if (random() % one_lost_in != 0) std::copy_n(&now[at], std::min(kSector, now.size() - at), &old[at]);
    }
    return old;
  }

  void check_what_is_left() {
    const fs::path image = scratch.path() / "image";
    fs::remove_all(image);
    fs::create_directory(image);
    for (const fs::path& file : files()) {
      const bool is_log = file.filename().string().starts_with(RecordLog::kPrefix);
      DataFile(image / file.filename()).write_at(0, torn(synced[file], DataFile(file).read_all(), is_log));
    }
    ++cuts;
    ASSERT_NO_THROW({
      std::optional<Store> store(std::in_place, image, owner);
      Contents found = contents_of(*store);
      ASSERT_TRUE(contains(allowed, found)) << "cut " << cuts;
      const replica::DiskWrite next = random_write();
      store->commit({{next}});
      apply_to(found, next);
      while (store->needs_tidying()) store->tidy();
      ASSERT_TRUE(contents_of(store.emplace(image, owner)) == found) << "after cut " << cuts;
    });
  }

  replica::DiskWrite random_write() {
    replica::DiskWrite write{.region = static_cast<RegionId>(random() % 4), .wipe = random() % 12 == 0};
    if (write.wipe && random() % 2 == 0) return write;
    write.header = random_bytes(60);
    Changes changes{{{Table::kFlag, random() % 2}, random_bytes(random() % 2 == 0 ? 150'000 : 50)}};
    for (auto count = random() % 40; count > 0; --count) {
      const Key key{random() % 4 == 0 ? Table::kDossier : Table::kParked, random() % 100 - 50};
      changes.push_back({key, random() % 3 == 0 ? std::nullopt : std::optional(random_bytes(500))});
    }
    // It fills the log, and leaves the replica small.
    changes.push_back({{Table::kVouch}, random_bytes(300'000)});
    changes.push_back({{Table::kVouch}, std::nullopt});
    write.changes = std::make_shared<Changes>(std::move(changes));
    return write;
  }

  Bytes random_bytes(std::size_t most) {
    Bytes bytes(1 + random() % most, 1 + random() % 255);
    return bytes;
  }

  std::mt19937_64 random{static_cast<std::uint64_t>(GetParam())};
  cluster::ScratchFolder scratch;
  fs::path folder = fs::canonical(scratch.path()) / "data";
  wire::PublicKey owner{1};
  std::map<fs::path, Bytes> synced;
  std::vector<Contents> allowed{{}};
  int cuts = 0;
};

TEST_P(PowerCut, LeavesEveryCommitAndAllOrNoneOfTheLastWrites) {
  fs::create_directory(folder);
  cut_power_before_each_sync();
  std::optional<Store> store(std::in_place, folder, owner);
  for (int commit = 0; commit < 20; ++commit) {
    std::vector<replica::DiskWrite> writes(1 + random() % 3);
    Contents after = allowed.front();
    for (replica::DiskWrite& write : writes) apply_to(after, write = random_write());
    allowed.push_back(after);
    store->commit(writes);
    allowed = {after};
    if (store->needs_tidying() && random() % 2 == 0) store->tidy();
    if (random() % 6 == 0) store.emplace(folder, owner);
  }
  const Bytes other = DataFile(folder / "log.1").read_all();
  EXPECT_LT(std::ranges::count(other, 0), other.size()) << "the log never turned";
}

TEST_P(PowerCut, DuringAMigrationLosesNothing) {
  const fs::path released =
      fmt::format(HARBORLINE_SOURCE_DIR "/tests/live/format-{}/nodes/n0/data", 1 + GetParam() % 4);
  const fs::path calm = scratch.path() / "calm";
  for (const fs::path& copy : {folder, calm}) fs::copy(released, copy);
  {
    const Database database(calm / "replicas.db");
    for (Statement row(database, "SELECT owner FROM label"); row.next_row();)
      std::ranges::copy(row.bytes(0), owner.begin());
  }
  Store migrated(calm, owner);
  allowed = {contents_of(migrated)};
  ASSERT_FALSE(allowed.front().empty());
  cut_power_before_each_sync();
  const Store store(folder, owner);
  EXPECT_GE(cuts, 5);
}

INSTANTIATE_TEST_SUITE_P(BySeed, PowerCut, testing::Range(0, 8));

}  // namespace
}  // namespace harborline::node
