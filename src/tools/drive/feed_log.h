#pragma once

#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <map>

#include "cluster/registry.h"
#include "drive/feed_gaps.h"
#include "drive/flag_news.h"
#include "records/log_writer.h"

namespace harborline::drive {

// The last reports' round is committed, and its flags are on the feed, within this.
inline constexpr Duration kFeedTail = 400ms;

// A live run's log: the operator feed from the run's start, with each flag and event once and each segment's
// frames in order, and the deliveries.
class FeedLog {
 public:
  FeedLog(const std::filesystem::path& path, const cluster::Directory& directory, const City& city,
          cluster::Registry& registry);

  // The feed is dropped until `start`. `shift` is added to every time written. Call it once.
  void begin(WallTime start, Duration shift);
  // From one thread.
  void on_feed(const Record& record);
  // From any thread, after begin.
  void write(std::span<const DeliveryRecord> deliveries);
  // Throws Error if anything could not be written.
  void flush();
  // Ends the process by the signal, with the log ending at a whole line.
  void die_of(int signal);
  // After the last answer, waits a little for a feed that is behind.
  void await_feed();
  // At the end. If vehicles were served while the feed did not come, it says so on standard error.
  bool is_whole();

  std::uint64_t flags() const { return flags_; }

 private:
  struct LastScene {
    FrameNumber heard{};
    FrameNumber written{};
    WallTime time;  // Of the one written. A fast clock can't put it later than it came.
  };

  void append(const auto& record, SegmentId segment, std::string& out);
  void put(std::string_view lines);
  bool follows_last(const Scene& scene);
  void learn_name(VehicleId vehicle);

  std::mutex writing_;
  OutputFile file_;
  std::exception_ptr failure_;
  const cluster::Directory& directory_;
  cluster::Registry& registry_;
  records::VehicleNames names_;
  records::LogFormat format_;
  std::atomic<WallTime> start_{WallTime::max()};  // Publishes format_.
  std::atomic<std::uint64_t> flags_ = 0;
  FlagNews news_;
  std::map<SegmentId, LastScene> last_scenes_;
  std::mutex comparing_;
  FeedGaps gaps_;
  std::mutex naming_;
  absl::flat_hash_set<VehicleId> named_;
};

}  // namespace harborline::drive
