#include "base/whole_output.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <cerrno>
#include <climits>
#include <cstring>
#include <tuple>

#include "base/error.h"
#include "base/file.h"
#include "base/replace_file.h"

namespace harborline {
namespace {

[[noreturn]] void fail_to_gather() { throw Error("a temporary file: {}", std::strerror(errno)); }

// Returns an error number, or zero. A network's file system may say only now that it is full.
int sync_error(int file) { return fsync(file) == 0 || errno == EINVAL ? 0 : errno; }

// Makes room for the file to grow, or returns an error number and leaves it as it was.
int reserve(int file, off_t old_size, off_t size) {
  rlimit limit{};
  if (getrlimit(RLIMIT_FSIZE, &limit) == 0 && static_cast<rlim_t>(size) > limit.rlim_cur) return EFBIG;
  if (size <= old_size) return 0;
  int error = posix_fallocate(file, old_size, size - old_size);
  if (error == 0) error = sync_error(file);
  if (error != 0) std::ignore = ftruncate(file, old_size);
  return error;
}

// In place, so that the file keeps its owner, its other names and its mounts. Returns an error number, or
// zero.
int overwrite(int file, off_t old_size, std::string_view text) {
  const off_t size = std::ssize(text);
  if (const int error = reserve(file, old_size, size)) return error;
  while (!text.empty()) {
    const ssize_t count = TEMP_FAILURE_RETRY(write(file, text.data(), text.size()));
    if (count < 0) return errno;
    text.remove_prefix(static_cast<std::size_t>(count));
  }
  return ftruncate(file, size) == 0 ? sync_error(file) : errno;
}

// Whether a new file in its place would pass for it. One that is named as /dev/stdout is open elsewhere.
bool is_replaceable(const std::filesystem::path& path, const struct stat& old) {
  const std::string named = std::filesystem::absolute(path).lexically_normal();
  return old.st_nlink == 1 && listxattr(path.c_str(), nullptr, 0) <= 0 && !named.starts_with("/dev/") &&
         !named.starts_with("/proc/");
}

// It fails for another user's file, and for one that is mounted.
bool take_place(const std::filesystem::path& spare, const std::filesystem::path& real,
                const struct stat& old) {
  const int file = open(spare.c_str(), O_RDONLY | O_NOFOLLOW | O_CLOEXEC);
  const bool is_alike = file >= 0 && fchown(file, old.st_uid, old.st_gid) == 0 &&
                        fchmod(file, old.st_mode & ALLPERMS) == 0 && sync_error(file) == 0;
  if (file >= 0) close(file);
  return is_alike && rename(spare.c_str(), real.c_str()) == 0;
}

}  // namespace

void require_writable(const std::filesystem::path& output) {
  if (output == "-") return;
  if (std::filesystem::is_directory(output)) throw Error("{}: {}", output.string(), std::strerror(EISDIR));
  const auto changed =
      std::filesystem::exists(output) ? output : std::filesystem::absolute(output).parent_path();
  if (access(changed.c_str(), W_OK) != 0) throw Error("{}: {}", output.string(), std::strerror(errno));
}

bool has_content(const std::filesystem::path& output) {
  std::error_code none;
  return output != "-" && std::filesystem::is_regular_file(output, none) &&
         !std::filesystem::is_empty(output, none);
}

void write_whole_output(const std::filesystem::path& path, std::string_view text) {
  struct stat old {};
  if (!has_content(path) || stat(path.c_str(), &old) != 0) {
    OutputFile file(path);
    file.write(text);
    return file.finish();
  }
  std::error_code has_no_name;
  const std::filesystem::path real = std::filesystem::canonical(path, has_no_name);
  const std::filesystem::path spare = real.string() + ".harborline-new";
  const bool has_spare = spare.filename().native().size() <= NAME_MAX && access(real.c_str(), W_OK) == 0 &&
                         access(real.parent_path().c_str(), R_OK | W_OK) == 0;
  if (has_spare) {
    replace_file(spare, {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()}, Readers::kOwner);
    if (is_replaceable(path, old) && take_place(spare, real, old)) return sync_path(real.parent_path());
  }
  const int file = open(path.c_str(), O_WRONLY | O_CLOEXEC);
  const int error = file < 0 ? errno : overwrite(file, old.st_size, text);
  if (file >= 0) close(file);
  if (error != 0) throw Error("{}: {}", path.string(), std::strerror(error));
  if (has_spare) std::filesystem::remove(spare);
}

LongText::LongText() : file_(std::tmpfile(), [](std::FILE* file) { return std::fclose(file); }) {
  if (!file_) fail_to_gather();
}

void LongText::add(std::string_view text) {
  if (std::fwrite(text.data(), 1, text.size(), file_.get()) != text.size()) fail_to_gather();
  size_ += text.size();
}

void LongText::write_whole(const std::filesystem::path& path) {
  if (size_ == 0) return write_whole_output(path, {});
  if (std::fflush(file_.get()) != 0) fail_to_gather();
  void* mapped = mmap(nullptr, size_, PROT_READ, MAP_SHARED, fileno(file_.get()), 0);
  if (mapped == MAP_FAILED) fail_to_gather();
  const std::shared_ptr<void> text(mapped, [this](void* start) { munmap(start, size_); });
  write_whole_output(path, {static_cast<const char*>(text.get()), size_});
}

}  // namespace harborline
