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
class FrameFile final : public FrameMemory {
 public:
  enum class Outlasts : std::uint8_t { kCrash, kPowerCut };

  // Against a power cut, a thread syncs each write. Throws Error.
  explicit FrameFile(const std::filesystem::path& path, Outlasts outlasts = Outlasts::kPowerCut);

  std::optional<FrameNumber> last(const FrameSeries& series) const override;
  void keep(const FrameSeries& series, FrameNumber frame) override;

 private:
  struct Slot {
    FrameNumber frame{};
    off_t offset = 0;
  };

  void sync_when_asked(const std::stop_token& stop);

  FileHandle file_;
  absl::flat_hash_map<std::uint64_t, Slot> slots_;
  std::mutex mutex_;
  std::condition_variable_any asked_;
  bool sync_due_ = false;
  std::jthread syncer_;
};

// Beside the credentials or, if that can't be written, in the user's folder for state. Null if neither can.
std::unique_ptr<FrameFile> default_frame_file(const std::filesystem::path& credentials);

}  // namespace harborline::client
