#include "client/frame_file.h"

#include <fcntl.h>
#include <sodium.h>
#include <sys/file.h>
#include <unistd.h>

#include "base/codec.h"
#include "base/error.h"

namespace harborline::client {
namespace {

std::uint64_t hash_of(const auto&... values) {
  const Bytes bytes = encode(std::tie(values...));
  std::array<std::uint64_t, 2> hash{};
  crypto_generichash(reinterpret_cast<std::uint8_t*>(hash.data()), sizeof hash, bytes.data(), bytes.size(),
                     nullptr, 0);
  return hash[0];
}

std::uint64_t key_of(const FrameSeries& series) {
  return hash_of(series.city, series.vehicle, std::string(series.segment));
}

// Its size divides a disk's sector, so that a power cut tears none.
struct Entry {
  std::uint64_t format = 1;
  std::uint64_t key = 0;
  FrameNumber frame{};
  std::uint64_t checksum = hash_of(format, key, frame);

  bool is_whole() const { return format == Entry{}.format && checksum == hash_of(format, key, frame); }
};
constexpr off_t kEntryBytes = sizeof(Entry);

FileHandle open_or_create(const std::filesystem::path& path) {
  FileHandle file(fdopen(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600), "r+"),
                  [](std::FILE* opened) { return std::fclose(opened); });
  if (!file) throw Error("{}: can't be opened to write", path.string());
  return file;
}

}  // namespace

FrameFile::FrameFile(const std::filesystem::path& path, Outlasts outlasts) : file_(open_or_create(path)) {
  Entry entry;
  for (off_t offset = 0; std::fread(&entry, sizeof entry, 1, file_.get()) == 1; offset += kEntryBytes) {
    if (entry.is_whole() && entry.frame >= slots_[entry.key].frame) slots_[entry.key] = {entry.frame, offset};
  }
  if (outlasts == Outlasts::kPowerCut)
    syncer_ = std::jthread([this](const std::stop_token& stop) { sync_when_asked(stop); });
}

std::optional<FrameNumber> FrameFile::last(const FrameSeries& series) const {
  const auto slot = slots_.find(key_of(series));
  return slot == slots_.end() ? std::nullopt : std::optional(slot->second.frame);
}

// A full disk is no reason to withhold a scene, so a write that fails is left for the next to mend.
void FrameFile::keep(const FrameSeries& series, FrameNumber frame) {
  const Entry entry{.key = key_of(series), .frame = frame};
  const int file = fileno(file_.get());
  const auto [slot, is_new] = slots_.try_emplace(entry.key);
  if (is_new) {
    flock(file, LOCK_EX);  // Another program may have the same credentials.
    slot->second.offset = lseek(file, 0, SEEK_END) / kEntryBytes * kEntryBytes;
  }
  const bool written = pwrite(file, &entry, sizeof entry, slot->second.offset) == kEntryBytes;
  if (is_new) flock(file, LOCK_UN);
  slot->second.frame = frame;
  if (is_new && !written) slots_.erase(slot);
  const std::lock_guard lock(mutex_);
  sync_due_ = true;
  asked_.notify_one();
}

void FrameFile::sync_when_asked(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (asked_.wait(lock, stop, [this] { return sync_due_; })) {
    sync_due_ = false;
    lock.unlock();
    fsync(fileno(file_.get()));
    lock.lock();
  }
}

std::unique_ptr<FrameFile> default_frame_file(const std::filesystem::path& credentials) {
  const std::string name = credentials.filename().string() + ".frames";
  std::vector<std::filesystem::path> folders{std::filesystem::absolute(credentials).parent_path()};
  if (const char* state = secure_getenv("XDG_STATE_HOME")) {
    folders.push_back(std::filesystem::path(state) / "harborline");
  } else if (const char* home = secure_getenv("HOME")) {
    folders.push_back(std::filesystem::path(home) / ".local/state/harborline");
  }
  for (const std::filesystem::path& folder : folders) {
    try {
      std::filesystem::create_directories(folder);
      return std::make_unique<FrameFile>(folder / name);
    } catch (const std::runtime_error&) {
      continue;
    }
  }
  return nullptr;
}

}  // namespace harborline::client
