#include "base/replace_file.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <climits>
#include <cstring>
#include <optional>

#include "base/error.h"
#include "base/file.h"

namespace harborline {
namespace {

namespace fs = std::filesystem;

void require(bool has_worked, const fs::path& path) {
  if (!has_worked) throw Error("{}: can't be written: {}", path.string(), std::strerror(errno));
}

// Of the file that the path leads to, or nothing if there is none yet.
std::optional<struct stat> status_of(const fs::path& path) {
  struct stat found {};
  if (stat(path.c_str(), &found) == 0) return found;
  require(errno == ENOENT, path);
  return std::nullopt;
}

// Where a chain of symbolic links ends, though nothing may be there yet. status_of has refused a loop.
fs::path end_of_links(const fs::path& path, Readers readers) {
  fs::path end = fs::absolute(path);
  for (struct stat link{}; lstat(end.c_str(), &link) == 0 && S_ISLNK(link.st_mode);) {
    end = end.parent_path() / fs::read_symlink(end);
    // Root writes in the folders of a node's user, who must not be able to aim that at any file.
    const auto folder = status_of(end.parent_path());
    if (readers != Readers::kAsBefore && geteuid() == 0 && link.st_uid != 0 && folder &&
        folder->st_uid != link.st_uid)
      throw Error("{}: it is another user's link, to a folder that is not theirs", path.string());
  }
  return end;
}

fs::path beside(const fs::path& file, const std::string& suffix) {
  return file.parent_path() / (file.filename().string().substr(0, NAME_MAX - suffix.size()) + suffix);
}

// A network's file system may say only now that it is full. A pipe has nothing to sync.
bool syncs(int file) { return fsync(file) == 0 || errno == EINVAL; }

bool writes(int file, ByteView content) {
  while (!content.empty()) {
    const ssize_t count = TEMP_FAILURE_RETRY(write(file, content.data(), content.size()));
    if (count < 0) return false;
    content = content.subspan(static_cast<std::size_t>(count));
  }
  return true;
}

// Makes room for the file to grow, or sets errno and leaves it as it was.
bool reserves(int file, off_t old_size, off_t size) {
  rlimit limit{};
  int error = getrlimit(RLIMIT_FSIZE, &limit) == 0 && static_cast<rlim_t>(size) > limit.rlim_cur ? EFBIG : 0;
  if (error == 0 && size > old_size) {
    error = posix_fallocate(file, old_size, size - old_size);
    if (error == 0 && !syncs(file)) error = errno;
    if (error != 0) std::ignore = ftruncate(file, old_size);
  }
  errno = error;
  return error == 0;
}

void write_over(const fs::path& path, const struct stat& old, ByteView content) {
  const int file = open(path.c_str(), O_WRONLY | O_CLOEXEC);
  require(file >= 0, path);
  const absl::Cleanup closes = [file] { close(file); };
  const bool has_size = S_ISREG(old.st_mode);
  require((!has_size || reserves(file, old.st_size, std::ssize(content))) && writes(file, content) &&
              (!has_size || ftruncate(file, std::ssize(content)) == 0) && syncs(file),
          path);
}

// Gives a draft the owner and mode of the file that it is to stand for. False if it would not pass for that
// file even so. One that is named as /dev/stdout is open elsewhere.
bool takes_likeness(int draft, const fs::path& path, const struct stat& old) {
  const std::string named = fs::absolute(path).lexically_normal();
  const bool is_descriptor =
      named.starts_with("/dev/std") || named.starts_with("/dev/fd/") || named.starts_with("/proc/");
  return old.st_nlink == 1 && listxattr(path.c_str(), nullptr, 0) <= 0 && !is_descriptor &&
         fchown(draft, old.st_uid, old.st_gid) == 0 && fchmod(draft, old.st_mode & ALLPERMS) == 0;
}

// Waits for whoever writes the file. False if it is no longer at that path by then.
bool takes_turn(int file, const std::string& path) {
  struct stat opened {};
  struct stat named {};
  while (flock(file, LOCK_EX) != 0 && errno == EINTR) {
  }
  return fstat(file, &opened) == 0 && lstat(path.c_str(), &named) == 0 && opened.st_ino == named.st_ino;
}

// A new file, which is locked, or else -1. A draft that nobody has locked was left by a crash.
int open_draft(const std::string& path, mode_t mode) {
  while (true) {
    const int made = open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode);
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

void replace_file(const fs::path& path, ByteView content, Readers readers) {
  update_file(
      path, [content] { return content; }, readers);
}

void update_file(const fs::path& path, const std::function<ByteView()>& content_now, Readers readers) {
  const std::optional<struct stat> old = status_of(path);
  const bool is_export = readers == Readers::kAsBefore;
  const bool stays_itself = is_export && old;
  if (old && !is_export && !S_ISREG(old->st_mode))
    throw Error("{}: can't be written: it is not a plain file", path.string());
  const fs::path end = end_of_links(path, readers);
  const fs::path folder = end.parent_path();
  if (stays_itself) {
    require(access(path.c_str(), W_OK) == 0, path);
    // An empty file has nothing to lose, and whoever made it may be holding it open.
    const bool has_content = S_ISREG(old->st_mode) && old->st_size > 0 && old->st_nlink > 0;
    if (!has_content || access(folder.c_str(), W_OK) != 0) return write_over(path, *old, content_now());
  }

  const fs::path draft = beside(end, ".harborline-draft");
  const int file = open_draft(draft, is_export && !old ? 0666 : 0600);
  require(file >= 0, path);
  const absl::Cleanup closes = [file] { close(file); };
  absl::Cleanup discards = [&] { unlink(draft.c_str()); };
  const ByteView content = content_now();
  const bool can_stand_in = !stays_itself || takes_likeness(file, path, *old);
  require((is_export || fchmod(file, readers == Readers::kAll ? 0644 : 0600) == 0) && writes(file, content) &&
              syncs(file),
          path);

  // A rename fails for a file that is mounted, and for another user's in a sticky folder.
  const bool is_in_place = can_stand_in && rename(draft.c_str(), end.c_str()) == 0;
  const fs::path spare = beside(end, ".harborline-new");
  require(is_in_place || (stays_itself && rename(draft.c_str(), spare.c_str()) == 0), path);
  std::move(discards).Cancel();
  // A folder that only takes files in can't be opened.
  access(folder.c_str(), R_OK) == 0 ? sync_path(folder) : require(syncfs(file) == 0, path);
  if (!is_in_place) write_over(path, *old, content);
  if (stays_itself) unlink(spare.c_str());
  // Writing over data could tear it, and would change a snapshot that was made of hard links.
  if (old && !is_export && old->st_nlink > 1)
    fmt::print(stderr, "harborline: {} is replaced, but its other hard links keep the earlier content\n",
               path.string());
}

void move_secret(const fs::path& from, const fs::path& to) {
  if (!fs::is_symlink(to)) return fs::rename(from, to);
  const std::string secret = InputFile(from).read_all(SIZE_MAX);  // The link may lead to another disk.
  replace_file(to, Bytes(secret.begin(), secret.end()), Readers::kOwner);
  fs::remove(from);
}

void sync_path(const fs::path& path) {
  const int file = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  const bool synced = file >= 0 && fsync(file) == 0;
  const int cause = errno;
  if (file >= 0) close(file);
  if (!synced) throw Error("{}: can't be synced: {}", path.string(), std::strerror(cause));
}

bool make_folders(const fs::path& folder) {
  const fs::path whole = fs::absolute(folder);
  if (fs::is_directory(whole)) return false;
  const bool made_parent =
      make_folders(whole.parent_path());  // Which is itself, if its name ends in a slash.
  const bool made = fs::create_directory(whole);
  sync_path(whole.parent_path());
  return made || made_parent;
}

}  // namespace harborline
