#include "node/store.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <future>
#include <random>

#include "base/codec.h"
#include "judge/dossier.h"
#include "node/disk_thread.h"
#include "region/format.h"
#include "released/log.h"
#include "released/store.h"
#include "released/stored.pb.h"
#include "released/values.h"
#include "replica/messages.h"
#include "replica/stubs.h"
#include "tests/cluster/sample.h"

namespace harborline::node {
namespace {

using Contents = std::map<RegionId, std::pair<Bytes, State>>;

constexpr wire::PublicKey kOwner{1};
constexpr Key kFirst{Table::kHome, 1};
constexpr Key kWorking{Table::kWorking, 1};
constexpr Key kSecond{Table::kFlag, UINT64_MAX, 2};

replica::DiskWrite write_of(int region, Bytes header, Changes changes, bool wipe = false) {
  return {{},
          static_cast<RegionId>(region),
          wipe,
          std::move(header),
          std::make_shared<Changes>(std::move(changes))};
}

replica::DiskWrite held(Bytes header, Bytes value) {
  return write_of(0, std::move(header), {{kWorking, std::move(value)}});
}

void flip_byte(const std::filesystem::path& path, std::size_t offset) {
  const DataFile file(path);
  file.write_at(offset, Bytes{static_cast<std::uint8_t>(file.read_all().at(offset) ^ 0x55)});
}

class StoreTest : public testing::Test {
 protected:
  void commit(const std::vector<replica::DiskWrite>& writes) { Store(folder, kOwner).commit(writes); }

  static Contents contents_of(const std::filesystem::path& path, const wire::PublicKey& owner = kOwner) {
    Contents contents;
    for (auto& [region, header, state] : Store(path, owner).take_replicas())
      contents[region] = {header, state};
    return contents;
  }

  static void convert(Contents& contents) {
    for (auto& [region, stored] : contents) {
      replica::StoredReplica replica{region, stored.first, stored.second};
      released::convert_values(replica, nullptr);
      stored = {replica.header, replica.state};
    }
  }

  // Returns its owner.
  wire::PublicKey copy_released(const std::string& format) {
    std::filesystem::copy(HARBORLINE_SOURCE_DIR "/tests/live/" + format + "/nodes/n0/data", folder);
    const Database database(folder / "replicas.db");
    wire::PublicKey owner{};
    for (Statement row(database, "SELECT owner FROM label"); row.next_row();)
      std::ranges::copy(row.bytes(0), owner.begin());
    return owner;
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

TEST_F(StoreTest, KeepsEveryRecordThroughManyTurnsOfItsFilesAndRestarts) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c, cert-msc51-cpp)
  Contents written;
  for (int life = 0; life < 40; ++life) {
    ASSERT_EQ(contents_of(folder), written) << life;
    Store store(folder, kOwner);
    for (auto commits = random() % 36; commits > 0; --commits) {
      const auto region = static_cast<int>(random() % 4);
      const Bytes value(random() % 200'000, random());
      const bool wipe = random() % 20 == 0;
      store.commit(
          {{write_of(region, Bytes(1, commits), {{value.size() % 4 == 0 ? kSecond : kFirst, value}}, wipe)}});
      auto& [header, state] = written[static_cast<RegionId>(region)];
      if (wipe) state.clear();
      header = Bytes(1, commits);
      state[value.size() % 4 == 0 ? kSecond : kFirst] = value;
    }
  }
  EXPECT_GT(std::filesystem::file_size(folder / "log.1"), 2 << 20);
  EXPECT_LT(std::filesystem::file_size(folder / "log.0"), 18 << 20);
}

TEST_F(StoreTest, DropsATornLastEntryAndNoticesDamageToAnyOther) {
  commit({write_of(0, {1}, {{kFirst, Bytes{2}}})});
  const Contents before = contents_of(folder);
  commit({write_of(0, {3}, {{kFirst, Bytes(5000, 4)}})});
  flip_byte(folder / "log.0", 3 * 4096 + 10);
  EXPECT_EQ(contents_of(folder), before);

  commit({write_of(0, {5}, {})});
  for (std::size_t offset = 4096; offset < 4096 + 24; ++offset) {
    flip_byte(folder / "log.0", offset);
    EXPECT_THROW(contents_of(folder), Corruption) << offset;
    flip_byte(folder / "log.0", offset);
  }
  std::filesystem::remove(folder / "log.0");
  EXPECT_THROW(contents_of(folder), Corruption);
}

// Damage may cost the last entry, as an old disk does.
TEST_F(StoreTest, NeverGivesOtherStateThanWasWrittenWhateverByteIsDamaged) {
  commit({write_of(0, {1}, {{kFirst, Bytes(9000, 7)}, {kSecond, Bytes{3}}, {kWorking, Bytes(300, 4)}})});
  commit({write_of(1, {2}, {})});
  const Contents written = contents_of(folder);
  const std::filesystem::path sound = scratch.path() / "sound";
  std::filesystem::rename(folder, sound);
  for (const auto& file : std::filesystem::directory_iterator(sound)) {
    const std::size_t used = std::min<std::size_t>(file.file_size(), 6 * 4096);
    for (std::size_t index = 0; index < used; index += index % 4096 < 32 || index < 120 ? 1 : 257) {
      SCOPED_TRACE(testing::Message() << file.path().filename() << " at " << index);
      std::filesystem::remove_all(folder);
      std::filesystem::copy(sound, folder);
      flip_byte(folder / file.path().filename(), index);
      try {
        const std::vector<replica::StoredReplica> read = Store(folder, kOwner).take_replicas();
        EXPECT_TRUE(!read.empty() || file.path().filename() == "replicas.db");
        for (const replica::StoredReplica& replica : read)
          EXPECT_TRUE(std::pair(replica.header, replica.state) == written.at(replica.region));
      } catch (const Corruption&) {
        continue;
      }
    }
  }
}

TEST_F(StoreTest, KeepsEachRoundOfWorkingStateInItsSyncedLog) {
  commit({write_of(0, {1}, {{kFirst, Bytes{2}}, {kWorking, Bytes{3}}})});
  for (const std::uint8_t round : {4, 5, 6}) commit({held({round}, Bytes(9000, round))});
  const replica::StoredReplica logged = RecordLog(folder).replicas().at(RegionId{0});
  EXPECT_EQ(logged.header, Bytes{6});
  EXPECT_EQ(logged.state, (State{{kFirst, {2}}, {kWorking, Bytes(9000, 6)}}));
}

TEST_F(StoreTest, ErasesWorkingKeysInAnyOrder) {
  const auto key = [](std::uint64_t id) { return Key{Table::kWorking, id, 7}; };
  commit(
      {write_of(0, {1}, {{key(1), Bytes{1}}, {key(2), Bytes{2}}, {key(3), Bytes{3}}, {key(4), Bytes{4}}})});
  commit({write_of(0, {2}, {{key(1), std::nullopt}, {key(4), Bytes{}}, {key(9), std::nullopt}}),
          write_of(0, {3}, {{key(3), std::nullopt}, {key(1), Bytes{5}}})});
  EXPECT_EQ(contents_of(folder),
            (Contents{{RegionId{0}, {{3}, {{key(1), {5}}, {key(2), {2}}, {key(4), {}}}}}}));
}

TEST_F(StoreTest, TakesTheThirdFormatsWorkingStateIfItGoesWithTheRecordOrSaysThatItIsLost) {
  const wire::PublicKey owner = copy_released("format-3");
  for (const char* name : {"working-r0.0", "working-r0.1"}) flip_byte(folder / name, 20);
  const Contents opened = contents_of(folder, owner);
  for (const RegionId region : {RegionId{0}, RegionId{1}}) {
    const auto& [header, state] = opened.at(region);
    EXPECT_EQ(replica::read_header(header).value_or(replica::pb::Header{}).version().round() > 0,
              region == RegionId{1});
    EXPECT_EQ(state.contains({Table::kWorking, 2}), region == RegionId{1});
  }
}

// The third format wrote a working file before the log, so a crash could leave the file ahead.
TEST_F(StoreTest, PassesOverAWorkingFileThatIsNewerThanTheLog) {
  const wire::PublicKey owner = copy_released("format-3");
  const replica::StoredReplica logged = released::read_log(folder).at(RegionId{1});
  const auto write_file = [&](const char* name, std::uint8_t serial, ByteView synced_header) {
    released::pb::WorkingState working;
    working.set_serial(serial);
    working.set_synced_header_hash(hash_of(synced_header));
    working.set_header(schema::field_of(Bytes{serial}));
    replica::pb::Change& change = *working.add_values();
    change.set_table(raw(kWorking.table));
    change.set_id(kWorking.id);
    change.set_value(schema::field_of(Bytes{serial}));
    DataFile(folder / name).write_at(0, wrap(working, kFirstFormat));
  };
  write_file("working-r1.0", 3, logged.header);
  write_file("working-r1.1", 4, Bytes{4});
  const auto [header, state] = contents_of(folder, owner).at(RegionId{1});
  EXPECT_EQ(header, Bytes{3});
  EXPECT_EQ(state.at(kWorking), Bytes{3});
}

TEST_F(StoreTest, NoticesDamageToAReleasedFormatBeforeItMigratesIt) {
  for (const char* harm :
       {"DELETE FROM entry WHERE row = (SELECT min(row) FROM entry)", "UPDATE entry SET value = x'09'",
        "UPDATE replica SET header = x'09'", "DELETE FROM replica", "UPDATE label SET format = 1"}) {
    std::filesystem::remove_all(folder);
    const wire::PublicKey owner = copy_released("format-2");
    tamper(harm);
    EXPECT_THROW(contents_of(folder, owner), Corruption) << harm;
  }
}

TEST_F(StoreTest, MigratesTheSecondFormatWholeThoughAnEarlierAttemptLeftALog) {
  const wire::PublicKey owner = copy_released("format-2");
  Contents stored;
  for (const replica::DiskWrite& write : released::read_database(Database(folder / "replicas.db"), 2)) {
    stored[write.region].first = write.header;
    apply_changes(*write.changes, stored[write.region].second);
  }
  ASSERT_EQ(stored.size(), 6);
  convert(stored);
  RecordLog::create(folder, {{write_of(9, {1}, {})}});
  for (int start = 0; start < 2; ++start) EXPECT_EQ(contents_of(folder, owner), stored);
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
  const auto checksum = static_cast<std::int64_t>(XXH3_64bits_withSeed(kOwner.data(), kOwner.size(), 7));
  tamper(fmt::format("UPDATE label SET format = 7, checksum = {}", checksum).c_str());
  EXPECT_THROW(DiskThread(folder, kOwner), Error);
  EXPECT_THROW(contents_of(folder), LaterFormat);
}

TEST_F(StoreTest, TakesOverTheThirdFormatWholeAndLabelsItSoThatItsReleaseRefusesIt) {
  const wire::PublicKey owner = copy_released("format-3");
  const std::map<RegionId, replica::StoredReplica> logged = released::read_log(folder);
  const Contents opened = contents_of(folder, owner);
  ASSERT_EQ(opened.size(), 6);
  for (auto [region, replica] : logged) {
    const std::size_t values = replica.state.size();
    released::convert_values(replica, nullptr);
    EXPECT_EQ(replica.state.size(), values);
    for (const auto& [key, value] : replica.state) {
      const Bytes& kept = opened.at(region).second.at(key);
      if (kept == (key.table == Table::kParked ? replica::stub_of(value) : value)) continue;
      // A held dossier gives way to its later working copy.
      ASSERT_EQ(key.table, Table::kDossier);
      EXPECT_GT(judge::read_dossier(kept).value().source.judged,
                judge::read_dossier(value).value().source.judged);
      EXPECT_EQ(judge::read_dossier(kept).value().stamp(), judge::read_dossier(value).value().stamp());
    }
  }
  EXPECT_TRUE(opened.at(RegionId{1}).second.contains({Table::kWorking, 2}));
  EXPECT_EQ(contents_of(folder, owner), opened);

  const Database database(folder / "replicas.db");
  Statement row(database, "SELECT format FROM label");
  ASSERT_TRUE(row.next_row());
  EXPECT_EQ(row.number(0), 5);
}

TEST_F(StoreTest, TakesAMissingOrEmptyLabelBesideRecordsForDamageAndLeavesThemAlone) {
  commit({write_of(0, {1}, {{kFirst, Bytes{2}}})});
  const Contents written = contents_of(folder);
  const Bytes label = DataFile(folder / "replicas.db").read_all();
  std::filesystem::resize_file(folder / "replicas.db", 0);
  EXPECT_THROW(contents_of(folder), Corruption);
  std::filesystem::remove(folder / "replicas.db");
  EXPECT_THROW(contents_of(folder), Corruption);
  DataFile(folder / "replicas.db").write_at(0, label);
  EXPECT_EQ(contents_of(folder), written);
}

TEST_F(StoreTest, FinishesANewStoreWhoseLabelWasNeverWritten) {
  std::filesystem::create_directories(folder);
  RecordLog::create(folder, {});
  EXPECT_TRUE(contents_of(folder).empty());
}

TEST_F(StoreTest, MigratesADatabaseThatWasPutBackAndKeepsTheLogThatFollowedIt) {
  for (const char* format : {"format-1", "format-2"}) {
    SCOPED_TRACE(format);
    std::filesystem::remove_all(folder);
    const wire::PublicKey owner = copy_released(format);
    const Bytes database = DataFile(folder / "replicas.db").read_all();
    const Contents released = contents_of(folder, owner);
    Store(folder, owner).commit({{write_of(0, {1}, {{kFirst, Bytes{2}}})}});
    const Contents upgraded = contents_of(folder, owner);
    DataFile(folder / "replicas.db").write_at(0, database);

    for (int start = 0; start < 2; ++start) EXPECT_EQ(contents_of(folder, owner), released);
    std::vector<Contents> kept;
    for (const auto& entry : std::filesystem::directory_iterator(folder)) {
      if (entry.is_directory()) kept.push_back(contents_of(entry.path(), owner));
    }
    EXPECT_EQ(kept, std::vector{upgraded});
  }
}

TEST_F(StoreTest, NoticesALogFileThatIsCutShortAnywhereOrMissing) {
  for (std::uint8_t round = 0; round < 12; ++round)
    commit({write_of(0, {round}, {{kFirst, Bytes(400'000, round)}})});
  for (const char* name : {"log.0", "log.1"}) {
    const Bytes whole = DataFile(folder / name).read_all();
    for (std::size_t size = 0; size < whole.size(); size += 128 << 10) {
      std::filesystem::resize_file(folder / name, size);
      EXPECT_THROW(contents_of(folder), Corruption) << name << " cut to " << size;
      DataFile(folder / name).write_at(0, whole);
    }
    std::filesystem::remove(folder / name);
    EXPECT_THROW(contents_of(folder), Corruption) << name;
    DataFile(folder / name).write_at(0, whole);
  }
  EXPECT_EQ(contents_of(folder).at(RegionId{0}).first, Bytes{11});
}

TEST_F(StoreTest, KeepsASupersededCopyInAStoreOfItsOwn) {
  replica::DiskWrite wipe = write_of(0, {3}, {}, true);
  wipe.superseded = std::make_shared<replica::DiskWrite>(write_of(0, {1}, {{kFirst, Bytes{2}}}));
  commit({wipe});
  EXPECT_EQ(contents_of(folder), (Contents{{RegionId{0}, {{3}, {}}}}));
  Contents kept;
  for (const auto& entry : std::filesystem::directory_iterator(folder)) {
    if (entry.path().filename().string().starts_with("superseded-")) kept = contents_of(entry.path());
  }
  EXPECT_EQ(kept, (Contents{{RegionId{0}, {{1}, {{kFirst, {2}}}}}}));
}

TEST_F(StoreTest, MigratesTheFirstFormatWhole) {
  const wire::PublicKey owner = copy_released("format-1");
  Contents stored;
  {
    const Database database(folder / "replicas.db");
    for (Statement row(database, "SELECT region, header FROM replica"); row.next_row();)
      stored[static_cast<RegionId>(row.number(0))].first.assign(row.bytes(1).begin(), row.bytes(1).end());
    for (Statement row(database, "SELECT region, key, value FROM entry"); row.next_row();) {
      State& state = stored[static_cast<RegionId>(row.number(0))].second;
      state[decode<Key>(row.bytes(1)).value()].assign(row.bytes(2).begin(), row.bytes(2).end());
    }
  }
  ASSERT_EQ(stored.size(), 6);
  convert(stored);
  EXPECT_EQ(contents_of(folder, owner), stored);

  Store(folder, owner).commit({{write_of(0, {1}, {{kFirst, Bytes{2}}})}});
  stored[RegionId{0}].first = {1};
  stored[RegionId{0}].second[kFirst] = {2};
  EXPECT_EQ(contents_of(folder, owner), stored);
}

TEST_F(StoreTest, AValueThatCannotBeMigratedStopsItsRegionAndNoOther) {
  const wire::PublicKey owner = copy_released("format-1");
  const Contents sound = contents_of(folder, owner);
  std::filesystem::remove_all(folder);
  copy_released("format-1");
  const Bytes key = encode(kFirst);
  const Bytes unreadable{1, 0};
  std::uint64_t checksum = 0;
  for (const replica::DiskWrite& write : released::read_database(Database(folder / "replicas.db"), 1)) {
    std::uint64_t sum = hash_of(unreadable, hash_of(key));
    for (const Change& change : *write.changes) sum += hash_of(*change.value, hash_of(encode(change.key)));
    if (write.region == RegionId{0}) checksum = hash_of(write.header, sum);
  }
  tamper(fmt::format("INSERT INTO entry (region, key, value) VALUES (0, x'{:02x}', x'{:02x}');"
                     "UPDATE replica SET checksum = {} WHERE region = 0",
                     fmt::join(key, ""), fmt::join(unreadable, ""), static_cast<std::int64_t>(checksum))
             .c_str());

  Contents migrated = contents_of(folder, owner);
  const State& state = migrated.at(RegionId{0}).second;
  EXPECT_TRUE(state.contains(kFirst));
  EXPECT_THROW(region::label_format(state, RegionId{0}), Error);
  migrated[RegionId{0}] = sound.at(RegionId{0});
  EXPECT_EQ(migrated, sound);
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

TEST_F(StoreTest, AWriteThatWaitsForARegionWhichHasStoppedIsSyncedWhenItsLaneCallsAgain) {
  std::array<std::promise<void>, 2> synced;
  DiskThread disk(folder, kOwner);
  disk.start({.on_synced = [&](std::size_t lane, replica::WriteId) { synced.at(lane).set_value(); }});
  const auto began = std::chrono::steady_clock::now();
  for (const int region : {0, 1}) {
    std::this_thread::sleep_until(began + region * 90ms);
    for (Instant due = disk.gather(region, {write_of(region, {1}, {})}); due != Instant::max();) {
      std::this_thread::sleep_for(due - read_clocks().mono);
      due = disk.gather(region, {});
    }
    EXPECT_EQ(synced.at(region).get_future().wait_for(30s), std::future_status::ready);
  }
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
