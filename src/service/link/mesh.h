#pragma once

#include <absl/container/node_hash_map.h>

#include "cluster/cluster_file.h"
#include "link/cluster_exchange.h"
#include "link/connection.h"
#include "link/dial.h"

namespace harborline::link {

// One thread's links to the nodes, each made when first needed. A connection carries both directions, whoever
// dialled it. If both ends dial at once there are two, and each end keeps to the one that it had first.
class Mesh {
 public:
  // Called from the io_context, never from inside a call to the Mesh.
  class Events {
   public:
    virtual ~Events() = default;
    virtual void on_message(NodeId from, RegionId region, ByteView message) = 0;
    // A long message is arriving.
    virtual void on_part(NodeId /*from*/, RegionId /*region*/) {}
    // A link broke or could not be made, so messages may be lost. `news` is false for a repeated failure.
    virtual void on_link_lost(NodeId peer, const std::string& cause, bool news) = 0;
    // The first link since a failure.
    virtual void on_link_restored(NodeId peer) = 0;
    virtual void on_announcement(NodeId /*peer*/, const Announcement& /*announcement*/) {}
    // These two are not yet verified.
    virtual void on_cluster_file(Bytes file) = 0;
    virtual void on_dismissal(const wire::Signature& dismissal) = 0;
  };

  Mesh(asio::io_context& io, const Caller& self, const Tolerance& tolerance, cluster::ClusterFile file,
       Events& events);

  // Queues the message until the next flush, or until the link is made. False if it was dropped.
  bool send(NodeId to, RegionId region, ByteView message, host::Delivery delivery);
  // Dials unless there is a link, over which the two ends then compare their cluster files.
  void link(NodeId to);
  // Links to one more node, unless there is a link to a member of one region, whom any revocation reaches.
  void stay_in_touch(NodeId self);
  // Links to every node that has yet to show that version of the cluster file, or a later one.
  void call_those_before(std::uint64_t version, NodeId self);
  // One write for each link that has something queued.
  void flush();
  // Takes a connection that one of the peer's lanes dialled. The socket must be of this Mesh's io_context.
  void admit(NodeId from, std::uint16_t lane, Socket socket, const Agreement& agreement);
  // Dismisses nodes that the file revokes, and tells the rest of it.
  void set_cluster(cluster::ClusterFile file);
  // Closes, with nothing lost, the links that have carried nothing since their last turn. Each peer has one
  // of every `turns` turns.
  void close_idle(std::size_t turn = 0, std::size_t turns = 1);

  const cluster::ClusterFile& cluster_file() const { return file_; }
  std::size_t link_count() const;
  bool has_link(NodeId id) const;
  // After a flush, whether a link has more to send than its socket takes.
  bool is_backed_up() const { return !to_flush_.empty(); }
  // Messages that waited for a link until they were worthless.
  std::uint64_t messages_expired() const { return messages_expired_; }
  // Over its present links.
  std::uint64_t bytes_from(NodeId id) const;
  // Whether a peer has a newer cluster file, which is on its way.
  bool is_behind() const { return exchange_.is_behind(); }
  bool is_sending_file() const { return exchange_.is_sending(); }

 private:
  struct Link {
    std::shared_ptr<Connection> connection;
    wire::PublicKey key{};
    std::optional<std::uint16_t> callers_lane;  // Empty if this end dialled.
  };
  struct Waiting {
    RegionId region{};
    Bytes message;
    Instant expires;
  };
  struct Peer {
    std::vector<Link> links;
    std::shared_ptr<Dial> dial;
    // Only files cross it. It is to a node that has taken the peer's place, and that this end's file is too
    // old to list, or to the peer, whose file is too old to list this end.
    std::shared_ptr<Connection> for_files;
    bool has_refused = false;      // The last dial, so the next is a messenger's.
    std::uint64_t version = 0;     // Of the cluster file that it last announced.
    std::vector<Waiting> waiting;  // For the dial.
    std::size_t waiting_bytes = 0;
    BacklogLimit waiting_limit;
    std::optional<Instant> failed_at;  // Empty if nothing has failed since a link was last made.
    bool needs_flush = false;

    Connection* sender() const;
  };

  void dial(NodeId id, Peer& peer);
  void fail_dial(NodeId id, const std::string& cause);
  bool is_unknown_heir(const wire::Succession& succession) const;
  void link_for_files(NodeId id, Socket socket, const Agreement& agreement, const char* why);
  void ask_if_ended(NodeId id, Socket socket, const Agreement& agreement);
  void add_link(NodeId id, std::optional<std::uint16_t> callers_lane, Socket socket,
                const Agreement& agreement);
  void on_closed(NodeId id, const Connection& connection, const std::string& cause);
  void report_lost(NodeId id, const std::string& cause);
  bool may_link(NodeId id) const;
  void announce_or_dismiss(NodeId id, const Link& link);

  asio::io_context& io_;
  Caller self_;
  Tolerance tolerance_;
  cluster::ClusterFile file_;
  Events& events_;
  ClusterExchange exchange_;
  std::size_t calls_unanswered_ = 0;
  absl::node_hash_map<NodeId, Peer> peers_;
  std::vector<Peer*> to_flush_;
  std::uint64_t messages_expired_ = 0;
};

}  // namespace harborline::link
