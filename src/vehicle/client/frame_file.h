#pragma once

#include <absl/container/flat_hash_map.h>

#include <condition_variable>
#include <filesystem>
#include <mutex>
#include <optional>
#include <thread>

#include "base/file.h"
#include "client/frame_memory.h"

namespace harborline::client {

// A FrameMemory on disk, which several programs may share. One thread at a time may use each object.
//
// Whatever is not a whole entry is a gap: damage, or the hole that marks a failed write and needs no free
// space. Any series may lack a frame there, unless it has an entry after the last gap.
class FrameFile final : public FrameMemory {
 public:
  enum class Outlasts : std::uint8_t { kCrash, kPowerCut };

  // Against a power cut, a thread syncs each write. Throws Error.
  explicit FrameFile(const std::filesystem::path& path, Outlasts outlasts = Outlasts::kPowerCut);

  const std::filesystem::path& path() const { return path_; }
  // Takes in a file that an earlier run may have used instead. It need not exist.
  void consult(const std::filesystem::path& path);
  // Whether any series may lack a frame.
  bool has_gaps() const { return has_gap_ || others_have_gaps_; }

  std::optional<FrameNumber> last(const FrameSeries& series) const override;
  bool may_lack(const FrameSeries& series) const override;
  void keep(const FrameSeries& series, FrameNumber frame) override;

 private:
  void leave_gap();
  void sync_when_asked(const std::stop_token& stop);

  std::filesystem::path path_;
  FileHandle file_;
  absl::flat_hash_map<std::uint64_t, FrameNumber> frames_;
  absl::flat_hash_map<std::uint64_t, off_t> slots_;  // Only those after the last gap.
  bool has_gap_ = false;
  bool others_have_gaps_ = false;
  std::mutex mutex_;
  std::condition_variable_any asked_;
  bool sync_due_ = false;
  std::jthread syncer_;
};

// The notes of gaps that no disk could take go back to this, the start of the machine or its container.
Instant gaps_noted_since();

// The path with the suffix added. A name that would then be too long gives way to its hash.
std::filesystem::path companion_of(const std::filesystem::path& path, std::string_view suffix);

// Beside the credentials or, if that can't be written, in the user's folder for state. Null if neither can,
// and the next run then finds a gap.
std::unique_ptr<FrameFile> default_frame_file(const std::filesystem::path& credentials);

}  // namespace harborline::client
