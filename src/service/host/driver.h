#pragma once

#include <absl/functional/function_ref.h>

#include <string_view>

#include "base/endpoint.h"
#include "base/time.h"
#include "deltas/rounds.h"
#include "replica/disk.h"

namespace harborline::host {

enum class SessionId : std::uint64_t {};  // An operator's connection.

// A node splits its regions among lanes, one thread and one Host each. A datagram or message belongs to the
// lane of the region that it names, kNoRegion included.
struct Lane {
  std::uint16_t index = 0;
  std::uint16_t count = 1;

  bool has(RegionId region) const { return raw(region) % count == index; }
  // A region by which other nodes can address this lane.
  RegionId address() const { return RegionId{index}; }
};

// How much a message matters when a link backs up.
enum class Delivery : std::uint8_t {
  kOrdered,   // Never dropped while the link lasts. Past a bound, break the link.
  kFleeting,  // Worthless once late. Drop it rather than queue it.
};

// A Host's way to the world. No call may re-enter the Host.
class Driver {
 public:
  virtual ~Driver() = default;

  // One or more datagrams, back to back. All but the last are wire::kMaxDatagramBytes long.
  virtual void send_datagrams(const Endpoint& to, ByteView datagrams) = 0;
  // Long work follows, which those that have gathered should not wait for.
  virtual void flush_datagrams() {}
  // To the lane that has `region` on that node, which may be this node and this lane.
  virtual void send_message(NodeId to, RegionId region, ByteView message, Delivery delivery) = 0;
  // An encoded OperatorReply.
  virtual void send_reply(SessionId session, ByteView reply, Delivery delivery) = 0;
  virtual void write(replica::DiskWrite write) = 0;
  // Answered by a later call of Host::on_read. Only vehicles that have been away for long need it.
  virtual void read(const replica::DiskRead& /*read*/) {}
  // The rows that the Host was given have changed. SharedRows::note_stored says when they are synced.
  virtual void store_rows() {}
  virtual std::uint64_t random() = 0;
  virtual void log(std::string_view event) = 0;
  // Whether a message to the node would leave without a dial.
  virtual bool has_link(NodeId /*node*/) const { return true; }
  // Whether a peer has a newer cluster file, which is on its way.
  virtual bool awaits_cluster_file() const { return false; }
  // False while a region would have to wait for its areas to be drawn.
  virtual bool is_ready_to_lead() const { return true; }
  // As in replica/environment.h.
  virtual bool was_long_away() const { return false; }
  // How many vehicles in one region are too many for this machine to exchange datagrams with.
  virtual std::size_t crowd_limit() const { return SIZE_MAX; }
  // In bytes. A leader leaves a smaller round to each member's store.
  virtual std::size_t least_coded_round() const { return deltas::kLeastRoundBytes; }

  // How many of the cores that the node may use have been idle since the last call.
  virtual float idle_cores() { return 0; }
  // The lane has a costly region, or could inherit one.
  virtual void expect_crowd() {}
  // Calls `part` with each index below `count`, on any threads, and returns when all have ended.
  virtual void side_by_side(std::size_t count, absl::FunctionRef<void(std::size_t)> part) {
    for (std::size_t index = 0; index < count; ++index) part(index);
  }
  // These two only measure load. The first is cheap, and any thread may read it. The second is the lane's,
  // with its parts on other threads.
  virtual Duration stopwatch() const { return processor_time(); }
  virtual Duration processor_time() const { return {}; }
};

}  // namespace harborline::host
