#pragma once

#include <functional>
#include <mutex>

#include "events/event.h"
#include "node/database.h"

namespace harborline::events {

// The memory, and the events that are not yet delivered, in one SQLite file. Each call is on the disk whole
// or not at all, and throws Error. Safe across threads.
class Outbox {
 public:
  // With no path, nothing outlasts it.
  explicit Outbox(const std::filesystem::path& path);

  // Nothing has ever been added, not even empty news.
  bool is_new();
  Memory memory();
  void add(const News& news);
  std::size_t waiting();
  // The oldest first.
  std::vector<Event> next(std::size_t most);
  void remove(std::span<const Event> events);
  void remove_about(VehicleId vehicle, WallTime until);

 private:
  std::int64_t number(const char* query);
  void in_transaction(const std::function<void()>& work);

  const std::string name_;
  std::mutex mutex_;
  node::Database database_;
};

}  // namespace harborline::events
