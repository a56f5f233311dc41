#include "node/file_anchor.h"

#include <sys/stat.h>

#include "base/error.h"

namespace harborline::node {

FileAnchor::Identity FileAnchor::identify() const {
  struct stat named {};
  if (stat(path_.c_str(), &named) != 0) return std::nullopt;
  return std::pair(named.st_dev, named.st_ino);
}

void FileAnchor::require() const {
  if (!holds()) throw Error("{} was removed or replaced while it was open", path_.filename().string());
}

// SQLite follows a link, and puts it beside the real file.
std::filesystem::path wal_of(std::filesystem::path database) {
  std::error_code unreadable;
  if (is_symlink(database, unreadable)) database = canonical(database, unreadable);
  return database += "-wal";
}

}  // namespace harborline::node
