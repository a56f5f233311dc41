#include "client/frame_file.h"

#include <fcntl.h>
#include <sodium.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <climits>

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

int close_file(std::FILE* file) { return std::fclose(file); }

FileHandle open_or_create(const std::filesystem::path& path) {
  FileHandle file(fdopen(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600), "r+"), close_file);
  if (!file) throw Error("{}: can't be opened to write", path.string());
  return file;
}

// Nothing if it is a gap.
std::optional<Entry> entry_at(int file, off_t offset) {
  Entry entry;
  const bool whole = pread(file, &entry, sizeof entry, offset) == kEntryBytes && entry.is_whole();
  return whole ? std::optional(entry) : std::nullopt;
}

off_t size_of(int file) {
  struct stat status {};
  fstat(file, &status);
  return status.st_size;
}

void for_each_entry(int file, const auto& visit) {
  for (off_t offset = 0, size = size_of(file); offset < size; offset += kEntryBytes)
    visit(entry_at(file, offset), offset);
}

// False if the disk takes not even that.
bool end_with_gap(int file) {
  const off_t size = size_of(file);
  const off_t whole = size / kEntryBytes * kEntryBytes;
  const bool has_one = size > 0 && size == whole && !entry_at(file, size - kEntryBytes);
  return has_one || ftruncate(file, whole + kEntryBytes) == 0;
}

// A gap that the disk can't take is noted in shared memory, which lasts until the machine restarts.
std::string note_for(const std::filesystem::path& path) {
  std::error_code unknown;
  return fmt::format(
      "/harborline-gap-{:016x}",
      hash_of(std::filesystem::weakly_canonical(std::filesystem::absolute(path), unknown).string()));
}

bool open_note(const std::filesystem::path& path, int flags) {
  const int note = shm_open(note_for(path).c_str(), O_RDONLY | O_NONBLOCK | flags, 0444);
  if (note >= 0) close(note);
  return note >= 0;
}

bool has_noted_gap(const std::filesystem::path& path) { return open_note(path, 0); }
void note_gap(const std::filesystem::path& path) { open_note(path, O_CREAT); }

// Where it went. The kernel picks the place, so programs that share the file need no lock.
std::optional<off_t> append(int file, Entry entry) {
  if (size_of(file) % kEntryBytes != 0 && !end_with_gap(file)) return std::nullopt;
  const iovec bytes{&entry, sizeof entry};
  if (pwritev2(file, &bytes, 1, -1, RWF_APPEND) != kEntryBytes) return std::nullopt;
  return lseek(file, 0, SEEK_CUR) - kEntryBytes;
}

// Another program may have put a higher frame there.
bool raise_entry(int file, off_t offset, const Entry& entry) {
  const std::optional<Entry> there = entry_at(file, offset);
  return (there && there->frame >= entry.frame) || pwrite(file, &entry, sizeof entry, offset) == kEntryBytes;
}

}  // namespace

FrameFile::FrameFile(const std::filesystem::path& path, Outlasts outlasts)
    : path_(std::filesystem::absolute(path)), file_(open_or_create(path)) {
  if (has_noted_gap(path_)) {
    others_have_gaps_ = !end_with_gap(fileno(file_.get())) || fsync(fileno(file_.get())) != 0;
    if (!others_have_gaps_) shm_unlink(note_for(path_).c_str());
  }
  for_each_entry(fileno(file_.get()), [this](const std::optional<Entry>& entry, off_t offset) {
    if (entry) {
      frames_[entry->key] = std::max(frames_[entry->key], entry->frame);
      slots_[entry->key] = offset;
    } else {
      has_gap_ = true;
      slots_.clear();
    }
  });
  if (outlasts == Outlasts::kPowerCut)
    syncer_ = std::jthread([this](const std::stop_token& stop) { sync_when_asked(stop); });
}

// One that can't be written now may have stopped taking frames, and marks too, while its run went on.
void FrameFile::consult(const std::filesystem::path& path) {
  others_have_gaps_ |= has_noted_gap(path);
  if (access(path.c_str(), F_OK) != 0) return;
  others_have_gaps_ |= access(path.c_str(), R_OK | W_OK) != 0;
  const FileHandle other(std::fopen(path.c_str(), "re"), close_file);
  if (!other) return;
  for_each_entry(fileno(other.get()), [this](const std::optional<Entry>& entry, off_t /*offset*/) {
    others_have_gaps_ |= !entry;
    if (entry) frames_[entry->key] = std::max(frames_[entry->key], entry->frame);
  });
}

std::optional<FrameNumber> FrameFile::last(const FrameSeries& series) const {
  const auto frame = frames_.find(key_of(series));
  return frame == frames_.end() ? std::nullopt : std::optional(frame->second);
}

bool FrameFile::may_lack(const FrameSeries& series) const {
  return others_have_gaps_ || (has_gap_ && !slots_.contains(key_of(series)));
}

// A full disk is no reason to withhold a scene, so a write that fails leaves a gap for later runs to find.
void FrameFile::keep(const FrameSeries& series, FrameNumber frame) {
  const Entry entry{.key = key_of(series), .frame = frame};
  const int file = fileno(file_.get());
  frames_[entry.key] = frame;
  const auto slot = slots_.find(entry.key);
  if (slot == slots_.end() || !raise_entry(file, slot->second, entry)) {
    if (const std::optional<off_t> offset = append(file, entry)) {
      slots_[entry.key] = *offset;
    } else {
      leave_gap();
    }
  }
  const std::lock_guard lock(mutex_);
  sync_due_ = true;
  asked_.notify_one();
}

void FrameFile::leave_gap() {
  if (!end_with_gap(fileno(file_.get()))) note_gap(path_);
}

void FrameFile::sync_when_asked(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (asked_.wait(lock, stop, [this] { return sync_due_; })) {
    sync_due_ = false;
    lock.unlock();
    if (fsync(fileno(file_.get())) != 0) leave_gap();
    lock.lock();
  }
}

// A time of day that has been set since can't put it before the boot, or after the present.
Instant gaps_noted_since() {
  struct statx folder {};
  if (statx(AT_FDCWD, "/dev/shm", 0, STATX_BTIME, &folder) != 0) return BootClock::now();
  if ((folder.stx_mask & STATX_BTIME) == 0) return {};
  const Duration age = read_clocks().wall - WallTime{std::chrono::seconds{folder.stx_btime.tv_sec + 1}};
  const Instant now = BootClock::now();
  return std::clamp(now - age, Instant{}, now);
}

std::filesystem::path companion_of(const std::filesystem::path& path, std::string_view suffix) {
  const std::string name = path.filename();
  const bool fits = name.size() + suffix.size() <= NAME_MAX;
  return path.parent_path() /
         fmt::format("{}{}", fits ? name : fmt::format("{:016x}", hash_of(name)), suffix);
}

std::unique_ptr<FrameFile> default_frame_file(const std::filesystem::path& credentials) {
  const std::filesystem::path name = companion_of(credentials, ".frames").filename();
  std::vector<std::filesystem::path> folders{std::filesystem::absolute(credentials).parent_path()};
  if (const char* state = secure_getenv("XDG_STATE_HOME")) {
    folders.push_back(std::filesystem::path(state) / "harborline");
  } else if (const char* home = secure_getenv("HOME")) {
    folders.push_back(std::filesystem::path(home) / ".local/state/harborline");
  }
  for (const std::filesystem::path& folder : folders) {
    try {
      std::filesystem::create_directories(folder);
      auto file = std::make_unique<FrameFile>(folder / name);
      for (const std::filesystem::path& other : folders) {
        if (other != folder) file->consult(other / name);
      }
      return file;
    } catch (const std::runtime_error&) {
      continue;
    }
  }
  note_gap(folders.front() / name);
  return nullptr;
}

}  // namespace harborline::client
