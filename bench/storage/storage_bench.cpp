// Rewrites each region's value ten times a second, with one sync for each group, and prints what that cost.
//
//   storage_bench sqlite4k|sqlite16k|sqlite64k|lmdb|rocksdb|append FOLDER REGIONS VALUE_BYTES GROUP_SIZE
//
// Build: g++ -std=c++20 -O2 storage_bench.cpp -o storage_bench -lsqlite3 -llmdb -lrocksdb
#include <fcntl.h>
#include <lmdb.h>
#include <rocksdb/db.h>
#include <sqlite3.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <filesystem>
#include <fstream>
#include <functional>
#include <random>
#include <thread>

namespace {

using Clock = std::chrono::steady_clock;
using Group = std::vector<std::pair<int, std::string_view>>;
using Commit = std::function<void(const Group&)>;

Commit open_sqlite(const std::string& folder, int page_bytes) {
  sqlite3* db = nullptr;
  sqlite3_open((folder + "/db").c_str(), &db);
  const std::string setup =
      "PRAGMA page_size=" + std::to_string(page_bytes) +
      "; PRAGMA locking_mode=EXCLUSIVE; PRAGMA journal_mode=WAL; PRAGMA synchronous=FULL;"
      "PRAGMA secure_delete=OFF; PRAGMA cache_size=-4096; PRAGMA wal_autocheckpoint=" +
      std::to_string((16 << 20) / page_bytes) + "; CREATE TABLE entry(id INTEGER PRIMARY KEY, value BLOB)";
  sqlite3_exec(db, setup.c_str(), nullptr, nullptr, nullptr);
  sqlite3_stmt* put = nullptr;
  sqlite3_prepare_v2(db, "REPLACE INTO entry VALUES(?, ?)", -1, &put, nullptr);
  return [=](const Group& group) {
    sqlite3_exec(db, "BEGIN", nullptr, nullptr, nullptr);
    for (auto [id, value] : group) {
      sqlite3_bind_int(put, 1, id);
      sqlite3_bind_blob(put, 2, value.data(), static_cast<int>(value.size()), SQLITE_STATIC);
      sqlite3_step(put);
      sqlite3_reset(put);
    }
    sqlite3_exec(db, "COMMIT", nullptr, nullptr, nullptr);
  };
}

Commit open_lmdb(const std::string& folder) {
  MDB_env* env = nullptr;
  mdb_env_create(&env);
  mdb_env_set_mapsize(env, 1 << 30);
  mdb_env_open(env, folder.c_str(), 0, 0600);
  return [=](const Group& group) {
    MDB_txn* txn = nullptr;
    MDB_dbi table = 0;
    mdb_txn_begin(env, nullptr, 0, &txn);
    mdb_dbi_open(txn, nullptr, 0, &table);
    for (auto [id, value] : group) {
      MDB_val key{sizeof id, &id};
      MDB_val data{value.size(), const_cast<char*>(value.data())};
      mdb_put(txn, table, &key, &data, 0);
    }
    mdb_txn_commit(txn);
  };
}

Commit open_rocksdb(const std::string& folder) {
  rocksdb::Options options;
  options.create_if_missing = true;
  options.write_buffer_size = 8 << 20;
  options.compression = rocksdb::kNoCompression;
  options.recycle_log_file_num = 2;
  rocksdb::DB* db = nullptr;
  rocksdb::DB::Open(options, folder, &db);
  return [=](const Group& group) {
    rocksdb::WriteBatch batch;
    for (auto [id, value] : group) batch.Put(std::to_string(id), value);
    rocksdb::WriteOptions synced;
    synced.sync = true;
    db->Write(synced, &batch);
  };
}

// The floor: one write and one sync into a ring, which could not be recovered from.
Commit open_append(const std::string& folder) {
  const int file = open((folder + "/ring").c_str(), O_CREAT | O_WRONLY, 0600);
  return [=](const Group& group) {
    for (auto [id, value] : group) std::ignore = write(file, value.data(), value.size());
    fdatasync(file);
    if (lseek(file, 0, SEEK_CUR) > 16 << 20) lseek(file, 0, SEEK_SET);
  };
}

double cpu_seconds() {
  timespec time{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &time);
  return time.tv_sec + time.tv_nsec * 1e-9;
}

double field_of(const char* path, const std::string& name) {
  std::ifstream file(path);
  double value = 0;
  for (std::string word; file >> word;)
    if (word == name) file >> value;
  return value;
}

}  // namespace

int main(int, char** argv) {
  const std::string library = argv[1];
  const std::string folder = argv[2];
  const int regions = std::stoi(argv[3]);
  const std::size_t value_bytes = std::stoul(argv[4]);
  const int group_size = std::stoi(argv[5]);
  std::filesystem::create_directories(folder);
  const Commit commit = library == "lmdb"      ? open_lmdb(folder)
                        : library == "rocksdb" ? open_rocksdb(folder)
                        : library == "append"  ? open_append(folder)
                                               : open_sqlite(folder, std::stoi(library.substr(6)) << 10);
  std::mt19937 random(1);
  std::string noise(4 * value_bytes, '\0');
  std::ranges::generate(noise, random);
  int next_region = 0;
  const auto next_group = [&] {
    Group group;
    for (int i = 0; i < group_size; ++i) {
      const std::size_t size = value_bytes * 9 / 10 + random() % (value_bytes / 5);
      group.emplace_back(next_region++ % regions,
                         std::string_view(noise).substr(random() % value_bytes, size));
    }
    return group;
  };
  for (std::size_t warm = 0; warm < 40 << 20; warm += value_bytes * group_size) commit(next_group());

  constexpr int kSeconds = 6;
  const int groups = kSeconds * 10 * regions / group_size;
  const double cpu_before = cpu_seconds();
  const double written_before = field_of("/proc/self/io", "write_bytes:");
  std::vector<double> latencies_ms;
  const auto start = Clock::now();
  for (int i = 0; i < groups; ++i) {
    std::this_thread::sleep_until(start + std::chrono::microseconds(1'000'000LL * kSeconds * i / groups));
    const auto began = Clock::now();
    commit(next_group());
    latencies_ms.push_back(std::chrono::duration<double, std::milli>(Clock::now() - began).count());
  }
  std::ranges::sort(latencies_ms);
  const double values = groups * group_size;
  std::printf(
      "%-10s %2d x %6zu B, %d a sync: %5.0f us CPU a value, sync p50 %5.2f p99 %6.2f ms, written x%.2f, "
      "%3.0f MB\n",
      library.c_str(), regions, value_bytes, group_size, (cpu_seconds() - cpu_before) * 1e6 / values,
      latencies_ms[groups / 2], latencies_ms[groups * 99 / 100],
      (field_of("/proc/self/io", "write_bytes:") - written_before) / values / value_bytes,
      field_of("/proc/self/status", "VmHWM:") / 1024);
  std::fflush(stdout);
  _exit(0);
}
