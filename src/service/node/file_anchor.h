#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <utility>

namespace harborline::node {

// Ties a file that is held open to its name. Writes and syncs go on succeeding once it has been removed or
// replaced, though the next start won't find them.
class FileAnchor {
 public:
  explicit FileAnchor(std::filesystem::path path) : path_(std::move(path)) {}

  bool holds() const { return opened_ && identify() == opened_; }
  // Throws Error unless so. Call it after the sync, and before anyone is told of that.
  void require() const;

 private:
  using Identity = std::optional<std::pair<dev_t, ino_t>>;

  Identity identify() const;

  std::filesystem::path path_;
  Identity opened_ = identify();
};

// Where SQLite commits for a database in WAL mode. Under an exclusive lock it is one file from the first read
// until the database is closed, since a checkpoint at most empties it.
std::filesystem::path wal_of(std::filesystem::path database);

}  // namespace harborline::node
