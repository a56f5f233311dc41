#include "events/outbox.h"

#include "base/replace_file.h"
#include "schema/message.h"

namespace harborline::events {
namespace {

using node::Statement;

constexpr int kKindOfFile = 0x48424556;

// `user_version` is 1 from the first news on.
constexpr const char* kTables = R"(
  CREATE TABLE told (id INTEGER PRIMARY KEY);
  CREATE TABLE lasting (key BLOB PRIMARY KEY, id INTEGER);
  CREATE TABLE waiting (id INTEGER UNIQUE, vehicle INTEGER, time_us INTEGER, body BLOB);
  CREATE INDEX waiting_by_vehicle ON waiting (vehicle);)";

std::int64_t stored(auto id) { return static_cast<std::int64_t>(raw(id)); }
ByteView bytes_of(const std::string& text) {
  return {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()};
}
std::string text_in(ByteView bytes) { return {bytes.begin(), bytes.end()}; }

node::Database opened(const std::filesystem::path& path) {
  if (path.empty()) return node::Database(":memory:");
  if (!std::filesystem::exists(path)) replace_file(path, {}, Readers::kOwner);
  if (!std::filesystem::is_regular_file(path)) throw Error("{}: it is not a file", path.string());
  return node::Database(std::filesystem::absolute(path));
}

}  // namespace

Outbox::Outbox(const std::filesystem::path& path) : name_(path), database_(opened(path)) {
  try {
    // What is delivered or erased leaves no trace, and no other process can open the file.
    database_.execute(
        "PRAGMA locking_mode = EXCLUSIVE; PRAGMA secure_delete = ON; PRAGMA journal_size_limit = 0; PRAGMA "
        "synchronous = FULL; BEGIN EXCLUSIVE");
    if (number("SELECT count(*) FROM sqlite_schema") == 0)
      database_.execute(fmt::format("PRAGMA application_id = {}; {}", kKindOfFile, kTables).c_str());
    if (number("PRAGMA application_id") != kKindOfFile) throw Error("it is not a state file of events");
    database_.execute("COMMIT");
  } catch (const Error& error) {
    throw Error(
        "{}: {}", name_,
        sqlite3_errcode(database_.handle()) == SQLITE_BUSY ? "another process is using it" : error.what());
  }
}

std::int64_t Outbox::number(const char* query) {
  const std::scoped_lock lock(mutex_);
  Statement rows(database_, query);
  return rows.next_row() ? rows.number(0) : 0;
}

void Outbox::in_transaction(const std::function<void()>& work) try {
  const std::scoped_lock lock(mutex_);
  database_.execute("BEGIN");
  work();
  database_.execute("COMMIT");
} catch (const Error& error) {
  throw Error("{}: {}", name_, error.what());
}

bool Outbox::is_new() { return number("PRAGMA user_version") == 0; }

std::size_t Outbox::waiting() { return static_cast<std::size_t>(number("SELECT count(*) FROM waiting")); }

Memory Outbox::memory() {
  Memory memory;
  in_transaction([&] {
    for (Statement rows(database_, "SELECT id FROM told"); rows.next_row();)
      memory.told.insert(static_cast<EventId>(rows.number(0)));
    for (Statement rows(database_, "SELECT key, id FROM lasting"); rows.next_row();)
      memory.lasting[text_in(rows.bytes(0))] = static_cast<EventId>(rows.number(1));
  });
  return memory;
}

void Outbox::add(const News& news) {
  const bool is_first = is_new();
  in_transaction([&] {
    if (is_first) database_.execute("PRAGMA user_version = 1");
    Statement tell(database_, "INSERT INTO told VALUES (?)");
    for (const EventId id : news.told) tell.run(stored(id));
    Statement begin(database_, "INSERT OR REPLACE INTO lasting VALUES (?, ?)");
    Statement end(database_, "DELETE FROM lasting WHERE key = ?");
    for (const auto& [key, id] : news.lasting)
      id ? begin.run(bytes_of(key), stored(*id)) : end.run(bytes_of(key));
    Statement wait(database_, "INSERT OR IGNORE INTO waiting VALUES (?, ?, ?, ?)");
    for (const auto& [id, vehicle, time, body] : news.events)
      wait.run(stored(id), stored(vehicle), schema::microseconds_of(time), bytes_of(body));
  });
}

std::vector<Event> Outbox::next(std::size_t most) {
  std::vector<Event> events;
  in_transaction([&] {
    Statement rows(database_, "SELECT id, vehicle, time_us, body FROM waiting ORDER BY rowid LIMIT ?");
    rows.bind_all(static_cast<std::int64_t>(most));
    while (rows.next_row()) {
      events.push_back({static_cast<EventId>(rows.number(0)), static_cast<VehicleId>(rows.number(1)),
                        schema::time_of(rows.number(2)), text_in(rows.bytes(3))});
    }
  });
  return events;
}

void Outbox::remove(std::span<const Event> events) {
  in_transaction([&] {
    Statement drop(database_, "DELETE FROM waiting WHERE id = ?");
    for (const Event& event : events) drop.run(stored(event.id));
  });
}

void Outbox::remove_about(VehicleId vehicle, WallTime until) {
  in_transaction([&] {
    Statement(database_, "DELETE FROM waiting WHERE vehicle = ? AND time_us <= ?")
        .run(stored(vehicle), schema::microseconds_of(until));
  });
}

}  // namespace harborline::events
