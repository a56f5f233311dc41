#include "base/replace_file.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <climits>
#include <cstring>

#include "base/error.h"

namespace harborline {

namespace {

// Waits for whoever writes the file. False if it is no longer at that path by then.
bool takes_turn(int file, const std::string& path) {
  struct stat opened {};
  struct stat named {};
  while (flock(file, LOCK_EX) != 0 && errno == EINTR) {
  }
  return fstat(file, &opened) == 0 && lstat(path.c_str(), &named) == 0 && opened.st_ino == named.st_ino;
}

// A new file, which is locked, or else -1. A draft that nobody has locked was left by a crash.
int open_draft(const std::string& path) {
  while (true) {
    const int made = open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600);
    if (made < 0 ? errno != EEXIST : takes_turn(made, path)) return made;
    if (made >= 0) {
      close(made);
      continue;
    }
    const int other = open(path.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC);
    const bool is_left = other < 0 ? errno != ENOENT : takes_turn(other, path);
    const int cause = is_left && unlink(path.c_str()) != 0 ? errno : 0;
    if (other >= 0) close(other);
    errno = cause;
    if (cause != 0) return -1;
  }
}

}  // namespace

void replace_file(const std::filesystem::path& path, ByteView content, Readers readers) {
  update_file(
      path, [content] { return content; }, readers);
}

void update_file(const std::filesystem::path& path, const std::function<ByteView()>& content_now,
                 Readers readers) {
  const std::string suffix = ".harborline-draft";
  const std::string draft =
      path.parent_path() / (path.filename().string().substr(0, NAME_MAX - suffix.size()) + suffix);
  const int file = open_draft(draft);
  const ByteView content = file >= 0 ? content_now() : ByteView{};
  errno = file < 0 ? errno : ENOSPC;  // A short write sets none.
  const bool written = file >= 0 && fchmod(file, readers == Readers::kAll ? 0644 : 0600) == 0 &&
                       write(file, content.data(), content.size()) == std::ssize(content) &&
                       fsync(file) == 0 && rename(draft.c_str(), path.c_str()) == 0;
  const int cause = errno;
  if (file >= 0 && !written) unlink(draft.c_str());
  if (file >= 0) close(file);
  if (!written) throw Error("{}: can't be written: {}", path.string(), std::strerror(cause));
  sync_path(std::filesystem::absolute(path).parent_path());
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
