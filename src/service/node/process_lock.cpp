#include "node/process_lock.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <cstring>

#include "base/error.h"
#include "base/replace_file.h"

namespace harborline::node {
namespace {

constexpr flock kWholeFile{.l_type = F_WRLCK, .l_whence = SEEK_SET};

std::filesystem::path lock_path(const cluster::NodeFolder& folder) { return folder.root() / "lock"; }

}  // namespace

ProcessLock::ProcessLock(const cluster::NodeFolder& folder)
    : pid_path_(folder.pid_path()),
      file_(open(lock_path(folder).c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0644)) {
  if (file_ < 0) throw Error("{}: {}", lock_path(folder).string(), std::strerror(errno));
  if (fcntl(file_, F_SETLK, &kWholeFile) != 0) {
    close(file_);
    throw Error("{}: this node is running already", folder.root().string());
  }
  const std::string text = fmt::format("{}\n", getpid());
  try {
    replace_file(pid_path_, Bytes(text.begin(), text.end()), Readers::kAll);
  } catch (const Error& error) {
    spdlog::warn(error.what());  // With a full disk the node can still relay, and say what is wrong.
  }
}

ProcessLock::~ProcessLock() {
  unlink(pid_path_.c_str());
  close(file_);
}

std::optional<pid_t> running_process(const cluster::NodeFolder& folder) {
  const int file = open(lock_path(folder).c_str(), O_RDONLY | O_CLOEXEC);
  if (file < 0) return std::nullopt;
  flock holder = kWholeFile;
  const bool held = fcntl(file, F_GETLK, &holder) == 0 && holder.l_type != F_UNLCK;
  close(file);
  return held ? std::optional(holder.l_pid) : std::nullopt;
}

}  // namespace harborline::node
