#pragma once

#include <memory>

#include "base/endpoint.h"
#include "cluster/cluster.h"
#include "host/counters.h"
#include "host/operator_messages.h"
#include "replica/disk.h"

namespace harborline::host {

enum class SessionId : std::uint64_t {};  // An operator's connection.

// A node splits its regions among lanes, one thread and one Host each. A datagram or message belongs to the
// lane of the region that it names, kNoRegion included.
struct Lane {
  std::uint16_t index = 0;
  std::uint16_t count = 1;

  bool has(RegionId region) const { return raw(region) % count == index; }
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
  // To the lane that has `region` on that node, which may be this node and this lane.
  virtual void send_message(NodeId to, RegionId region, ByteView message, Delivery delivery) = 0;
  // An encoded OperatorReply.
  virtual void send_reply(SessionId session, ByteView reply, Delivery delivery) = 0;
  virtual void write(replica::DiskWrite write) = 0;
  virtual std::uint64_t random() = 0;
  virtual void log(std::string_view event) = 0;
};

// All that a node decides, with no I/O and no clock. The live node and the fault simulator drive it.
class Host {
 public:
  // `disk` has this lane's regions alone.
  Host(std::shared_ptr<const cluster::Cluster> cluster, NodeId self, const wire::SecretKey& key, Lane lane,
       std::vector<replica::StoredReplica> disk, Driver& driver, Now now);
  ~Host();

  // `waited` is how long the datagram lay in the kernel's queue.
  void on_datagram(const Endpoint& from, ByteView datagram, Duration waited, Now now);
  void on_message(NodeId from, RegionId region, ByteView message, Now now);
  // Every lane hears of a link that broke or was refused.
  void on_link_lost(NodeId peer, Now now);
  void on_synced(replica::WriteId through, Now now);
  void on_disk_failed(std::string_view cause, Now now);
  // Every lane gets every request, and knows which are its own.
  void on_request(SessionId session, const std::string& operator_name, const OperatorRequest& request,
                  Now now);
  void on_session_closed(SessionId session);
  // A newer, verified cluster file.
  void on_cluster(std::shared_ptr<const cluster::Cluster> cluster, Now now);

  // Cuts the frames and makes the commits that are due. Call it after each batch of input, and by the instant
  // that it returns.
  Instant work(Now now);

  // The process is about to stop: hands over every leadership.
  void retire(Now now);
  bool leads_any() const;
  const Counters& counters() const;
};

}  // namespace harborline::host
