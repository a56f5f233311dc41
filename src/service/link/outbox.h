// What waits for a link that is slower than its messages come, with no I/O.
//
// Regions share the link by fair queueing, so one that says little, as a heartbeat or a vote does, goes
// first. Commits get the larger share of the rest, and large copies are cut into pieces that let others pass.
// Within a region, only a fleeting message is ever overtaken. One that has waited too long is dropped.
#pragma once

#include <deque>
#include <map>
#include <utility>

#include "base/time.h"
#include "host/driver.h"
#include "link/framing.h"

namespace harborline::link {

class Outbox {
 public:
  // Smaller lets others pass sooner, and costs more writes.
  static constexpr std::size_t kPieceBytes = 16 << 10;
  // Longer drops less in a short stall, and spends a narrow link on reports and views that are past their
  // use.
  static constexpr Duration kFleetingLife = 200ms;

  void add(const Message& message, host::Delivery delivery, Instant now);
  // The next message or kPart of one. It is valid until the next call.
  std::optional<Message> take(Instant now);

  bool empty() const { return messages_ == 0; }
  std::size_t bytes() const { return bytes_; }
  std::size_t fleeting_bytes() const { return fleeting_bytes_; }
  // How many have been dropped since the last call.
  std::uint64_t take_dropped() { return std::exchange(dropped_, 0); }

 private:
  struct Waiting {
    MessageKind kind{};
    Bytes body;
    Instant added;
    std::size_t taken_bytes = 0;
  };
  struct Stream {
    std::deque<Waiting> ordered;
    std::deque<Waiting> fleeting;
    std::uint64_t spent = 0;  // Weighted bytes. The least goes next.

    bool empty() const { return ordered.empty() && fleeting.empty(); }
  };

  Bytes pop(Stream& stream, bool fleeting);

  std::map<RegionId, Stream> streams_;
  std::uint64_t turn_ = 0;  // What the stream that went last had spent.
  Bytes taken_;
  std::size_t messages_ = 0;
  std::size_t bytes_ = 0;
  std::size_t fleeting_bytes_ = 0;
  std::uint64_t dropped_ = 0;
};

// Joins the pieces again.
class Joiner {
 public:
  // Delivers the message that this one completes, if any. False if that has grown too large.
  bool add(const Message& message, const std::function<void(const Message&)>& deliver);

 private:
  std::map<RegionId, Bytes> parts_;
};

}  // namespace harborline::link
