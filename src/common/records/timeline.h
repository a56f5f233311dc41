#pragma once

#include <absl/container/node_hash_map.h>

#include <deque>

#include "model/report.h"

namespace harborline::records {

struct Arrival {
  RecordedReport recorded;
  std::uint64_t line = 0;
  bool is_given = false;  // Its line has an `arrives` of its own.
};

// Says when each report of a recording arrives, so that arrivals never go back. Without `arrives` the only
// times are those of the vehicles' clocks, any of which may be wrong. So a line moves time on only if most of
// the senders that follow it agree, and any other line arrives with the one before it.
class Timeline {
 public:
  // In the recording's order.
  void add(RecordedReport recorded, std::uint64_t line);
  void end() { ended_ = true; }
  bool wants_more() const { return !ended_ && waiting_.size() <= kLookAhead; }
  // Empty while it wants more, and after the last.
  std::optional<Arrival> take();

 private:
  // More lines outvote a longer run of wrong clocks, and hold a pipe's reports back for longer.
  static constexpr std::size_t kLookAhead = 128;

  struct Sender {
    std::uint64_t last_added = 0;
    WallTime last_stated;
    Duration lead{};  // Of its last line over the time line. Zero if they agreed.
  };
  struct Waiting {
    WallTime stated;
    Sender* sender = nullptr;
    std::uint64_t serial = 0;
    std::uint64_t senders_last = 0;  // The serial of its sender's line before.
    Arrival arrival;
  };

  struct Vote {
    int margin = 0;           // The ayes less the noes.
    bool is_lasting = false;  // A sender that said aye reports again.
  };

  Vote vote(std::size_t index, std::size_t end, auto&& holds) const;
  bool is_ahead(std::size_t index) const;
  bool is_behind(std::size_t index) const;
  WallTime start() const;
  WallTime time_of_first(WallTime now) const;

  absl::node_hash_map<std::string, Sender> senders_;
  std::deque<Waiting> waiting_;
  std::uint64_t added_ = 0;
  std::optional<WallTime> now_;
  bool ended_ = false;
};

}  // namespace harborline::records
