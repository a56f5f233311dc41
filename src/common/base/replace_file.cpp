#include "base/replace_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <climits>
#include <cstring>

#include "base/error.h"

namespace harborline {

void replace_file(const std::filesystem::path& path, ByteView content, Readers readers) {
  const std::string suffix = ".XXXXXX";
  std::string draft =
      path.parent_path() / (path.filename().string().substr(0, NAME_MAX - suffix.size()) + suffix);
  const int file = mkostemp(draft.data(), O_CLOEXEC);
  errno = file < 0 ? errno : ENOSPC;  // A short write sets none.
  const bool written = file >= 0 && fchmod(file, readers == Readers::kAll ? 0644 : 0600) == 0 &&
                       write(file, content.data(), content.size()) == std::ssize(content) &&
                       fsync(file) == 0 && rename(draft.c_str(), path.c_str()) == 0;
  const int cause = errno;
  if (file >= 0) close(file);
  if (written) return sync_path(std::filesystem::absolute(path).parent_path());
  unlink(draft.c_str());
  throw Error("{}: can't be written: {}", path.string(), std::strerror(cause));
}

void sync_path(const std::filesystem::path& path) {
  const int file = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  const bool synced = file >= 0 && fsync(file) == 0;
  const int cause = errno;
  if (file >= 0) close(file);
  if (!synced) throw Error("{}: can't be synced: {}", path.string(), std::strerror(cause));
}

bool make_folders(const std::filesystem::path& folder) {
  const std::filesystem::path whole = std::filesystem::absolute(folder);
  if (std::filesystem::is_directory(whole)) return false;
  const bool made_parent =
      make_folders(whole.parent_path());  // Which is itself, if its name ends in a slash.
  const bool made = std::filesystem::create_directory(whole);
  sync_path(whole.parent_path());
  return made || made_parent;
}

}  // namespace harborline
