#pragma once

#include <absl/container/flat_hash_map.h>

#include <condition_variable>
#include <filesystem>
#include <mutex>
#include <optional>
#include <thread>

#include "base/file.h"
#include "base/ids.h"
#include "wire/keys.h"

namespace harborline::client {

// The last frame that a vehicle was given of each segment, kept so that its frames go on rising after a
// restart. Each is written before it is delivered, which a crash of the process can't undo. Against a power
// cut, a thread syncs the file once a segment has a new source of frames: one source's numbers rise by
// themselves.
class FrameFile {
 public:
  // Entries of another key, which may be another city's, are passed over. Throws Error.
  FrameFile(const std::filesystem::path& path, const wire::PublicKey& vehicle);

  // One thread at a time may call these two.
  std::optional<FrameNumber> last(std::string_view segment) const;
  void keep(std::string_view segment, FrameNumber frame);

 private:
  struct Slot {
    FrameNumber frame{};
    off_t offset = 0;
  };

  std::uint64_t key_of(std::string_view segment) const;
  void sync_when_asked(const std::stop_token& stop);

  wire::PublicKey vehicle_;
  FileHandle file_;
  absl::flat_hash_map<std::uint64_t, Slot> slots_;
  std::mutex mutex_;
  std::condition_variable_any asked_;
  bool sync_due_ = false;
  std::jthread syncer_;
};

// Beside the credentials or, if that can't be written, in the user's folder for state. Null if neither can.
std::unique_ptr<FrameFile> default_frame_file(const std::filesystem::path& credentials,
                                              const wire::PublicKey& vehicle);

}  // namespace harborline::client
