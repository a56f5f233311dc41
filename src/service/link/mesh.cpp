#include "link/mesh.h"

#include <asio/post.hpp>

#include "base/codec.h"
#include "base/contains.h"
#include "cluster/ending.h"
#include "cluster/fences.h"

namespace harborline::link {
namespace {

// The least time between dials that fail. Less hears a restarted peer sooner, and costs CPU while it is dead.
constexpr Duration kRedialInterval = 50ms;

}  // namespace

Connection* Mesh::Peer::sender() const {
  const auto found =
      std::ranges::find_if(links, [](const Link& link) { return link.connection->can_send(); });
  return found == links.end() ? nullptr : found->connection.get();
}

Mesh::Mesh(asio::io_context& io, const Caller& self, const Tolerance& tolerance, cluster::ClusterFile file,
           Events& events)
    : io_(io),
      self_(self),
      tolerance_(tolerance),
      file_(std::move(file)),
      events_(events),
      exchange_(io, file_,
                {[this](Bytes bytes) { events_.on_cluster_file(std::move(bytes)); },
                 [this](const wire::Signature& dismissal) { events_.on_dismissal(dismissal); }}) {}

bool Mesh::send(NodeId to, RegionId region, ByteView message, host::Delivery delivery) {
  Peer& peer = peers_[to];
  if (Connection* sender = peer.sender()) {
    if (!std::exchange(peer.needs_flush, true)) to_flush_.push_back(&peer);
    return sender->send({MessageKind::kPayload, region, message}, delivery);
  }
  if (!peer.dial) dial(to, peer);
  if (delivery == host::Delivery::kFleeting &&
      (peer.failed_at || peer.waiting_bytes > tolerance_.fleeting_backlog_bytes)) {
    return false;
  }
  if (!peer.waiting_limit.allows(message.size(), peer.waiting_bytes)) {
    peer.waiting.clear();
    peer.waiting_bytes = 0;
    asio::post(io_, [this, to] { report_lost(to, "too much was waiting for the link"); });
    return false;
  }
  const bool expires = tolerance_.ranks && delivery == host::Delivery::kFleeting;
  peer.waiting.push_back({region,
                          {message.begin(), message.end()},
                          expires ? read_clocks().mono + Outbox::kFleetingLife : Instant::max()});
  peer.waiting_bytes += message.size() + sizeof peer.waiting.back();
  return true;
}

void Mesh::link(NodeId to) {
  Peer& peer = peers_[to];
  if (peer.sender() == nullptr && !peer.dial) dial(to, peer);
}

void Mesh::stay_in_touch(NodeId self) {
  const cluster::Cluster& cluster = *file_.cluster;
  std::vector<NodeId> callees =
      cluster.members_of(static_cast<RegionId>(raw(self) % cluster.placement.size()));
  if (std::ranges::any_of(callees, [this](NodeId member) { return has_link(member); })) {
    calls_unanswered_ = 0;
    return;
  }
  // They may all have been replaced.
  std::ranges::copy(cluster.active_nodes(), std::back_inserter(callees));
  std::erase(callees, self);
  if (!callees.empty()) link(callees[calls_unanswered_++ % callees.size()]);
}

void Mesh::call_those_before(std::uint64_t version, NodeId self) {
  for (const cluster::Node& node : file_.cluster->nodes) {
    if (node.id != self && !node.is_revoked() && peers_[node.id].version < version) link(node.id);
  }
}

void Mesh::flush() {
  std::erase_if(to_flush_, [this](Peer* peer) {
    Connection* sender = peer->sender();
    if (sender != nullptr) {
      sender->flush();
      messages_expired_ += sender->take_dropped();
    }
    peer->needs_flush = sender != nullptr && sender->is_backed_up();
    return !peer->needs_flush;
  });
}

bool Mesh::may_link(NodeId id) const {
  const cluster::Node* node = file_.cluster->find(id);
  return node != nullptr && !node->is_revoked();
}

void Mesh::dial(NodeId id, Peer& peer) {
  const auto callee = may_link(id) ? std::optional(file_.cluster->find(id)->contact()) : std::nullopt;
  Caller caller = self_;
  if (std::exchange(peer.has_refused, false) && !peer.for_files) {
    if (const cluster::Node* own = file_.cluster->node_with(self_.key.public_key()))
      caller.warrant = own->warrant;
  }
  const bool is_messenger = caller.warrant.has_value();
  const auto on_linked = [this, id, callee, is_messenger](Socket socket, const Agreement& agreement) {
    const bool is_heir = agreement.peer != callee->key;
    if (is_messenger && is_heir) return ask_if_ended(id, std::move(socket), agreement);
    if (is_messenger) return link_for_files(id, std::move(socket), agreement, "its cluster file is old");
    if (is_heir) return link_for_files(id, std::move(socket), agreement, "it has been replaced");
    add_link(id, std::nullopt, std::move(socket), agreement);
  };
  const auto on_failed = [this, id, &peer, is_messenger](const std::string& cause) {
    peer.has_refused = cause == kKeyRefused && !is_messenger;
    fail_dial(id, cause);
  };
  const auto takes_heir = [this, &peer](const wire::Succession& succession) {
    return !peer.for_files && is_unknown_heir(succession);
  };
  peer.dial = std::make_shared<Dial>(io_, caller, callee, Dial::Handlers{on_linked, on_failed, takes_heir});
  peer.dial->start(peer.failed_at ? *peer.failed_at + kRedialInterval - read_clocks().mono : 0us);
}

void Mesh::fail_dial(NodeId id, const std::string& cause) {
  Peer& peer = peers_.at(id);
  peer.dial.reset();
  peer.waiting = {};
  peer.waiting_bytes = 0;
  report_lost(id, cause);
}

// Whose heir it is does not matter: it can name only a few, and all that is taken from it is a signed file.
bool Mesh::is_unknown_heir(const wire::Succession& succession) const {
  const cluster::Cluster& cluster = *file_.cluster;
  return !succession.predecessors.empty() && !contains(cluster.nodes, succession.key, &cluster::Node::key) &&
         !cluster.dismissals.contains(succession.key) && succession.is_signed_by(cluster.authority);
}

// The dial fails only once the other has said which file it has, so that whoever hears of the failure can
// tell that news is on its way.
void Mesh::link_for_files(NodeId id, Socket socket, const Agreement& agreement, const char* why) {
  Peer& peer = peers_.at(id);
  const auto end_dial = [this, id, &peer, why, dial = peer.dial] {
    if (peer.dial == dial) fail_dial(id, why);
  };
  const auto on_message = [this, end_dial](Connection& connection, const Message& message) {
    if (message.kind != MessageKind::kPayload) exchange_.hear(connection, message);
    end_dial();
  };
  const auto on_end = [&peer, end_dial](Connection&, const std::string&) {
    peer.for_files.reset();
    end_dial();
  };
  peer.for_files = std::make_shared<Connection>(std::move(socket), agreement, tolerance_,
                                                Connection::Handlers{on_message, on_end});
  peer.for_files->start();
  exchange_.announce(*peer.for_files);
}

// Neither lists the other, so one of them may be from before a restore. Their files stay apart, since the
// one from before may have the higher version.
void Mesh::ask_if_ended(NodeId id, Socket socket, const Agreement& agreement) {
  Peer& peer = peers_.at(id);
  const auto on_message = [this](Connection& connection, const Message& message) {
    if (message.kind == MessageKind::kDismissal) exchange_.hear(connection, message);
  };
  const auto on_end = [&peer](Connection&, const std::string&) { peer.for_files.reset(); };
  const auto connection = peer.for_files = std::make_shared<Connection>(
      std::move(socket), agreement, tolerance_, Connection::Handlers{on_message, on_end});
  connection->start();
  connection->send(
      {.kind = MessageKind::kDismissal, .body = encode(cluster::incarnation_began(*file_.cluster))});
  connection->flush();
  fail_dial(id, "what answers at its address is of another cluster file");
}

void Mesh::admit(NodeId from, std::uint16_t lane, Socket socket, const Agreement& agreement) {
  // A lane dials only when it has no link, so the one that it dialled before is dead.
  for (const Link& link : peers_[from].links) {
    if (link.callers_lane == lane && link.connection->can_send()) link.connection->abort("it dialled afresh");
  }
  add_link(from, lane, std::move(socket), agreement);
}

void Mesh::add_link(NodeId id, std::optional<std::uint16_t> callers_lane, Socket socket,
                    const Agreement& agreement) {
  const auto on_message = [this, id](Connection& connection, const Message& message) {
    if (message.kind == MessageKind::kPayload) return events_.on_message(id, message.region, message.body);
    exchange_.hear(connection, message);
    if (message.kind != MessageKind::kHaveCluster) return;
    const auto announced = decode<Announcement>(message.body);
    if (!announced) return;
    peers_.at(id).version = announced->edition.version;
    events_.on_announcement(id, *announced);
  };
  const auto on_end = [this, id](Connection& connection, const std::string& cause) {
    on_closed(id, connection, cause);
  };
  const auto on_part = [this, id](RegionId region) { events_.on_part(id, region); };
  const auto connection = std::make_shared<Connection>(std::move(socket), agreement, tolerance_,
                                                       Connection::Handlers{on_message, on_end, on_part});
  Peer& peer = peers_[id];
  peer.links.push_back({connection, agreement.peer, callers_lane});
  if (const auto dial = std::exchange(peer.dial, nullptr)) dial->cancel();
  connection->start();
  announce_or_dismiss(id, peer.links.back());
  for (const auto& [region, message, expires] : std::exchange(peer.waiting, {})) {
    if (read_clocks().mono < expires) connection->send({MessageKind::kPayload, region, message});
  }
  peer.waiting_bytes = 0;
  connection->flush();
  // Posted, so that it follows the report of any link that this one replaces.
  asio::post(io_, [this, id, &peer] {
    if (peer.sender() != nullptr && std::exchange(peer.failed_at, std::nullopt)) events_.on_link_restored(id);
  });
}

void Mesh::on_closed(NodeId id, const Connection& connection, const std::string& cause) {
  std::erase_if(peers_.at(id).links, [&](const Link& link) { return link.connection.get() == &connection; });
  if (!cause.empty()) report_lost(id, cause);
}

void Mesh::report_lost(NodeId id, const std::string& cause) {
  const bool news = !std::exchange(peers_.at(id).failed_at, read_clocks().mono);
  events_.on_link_lost(id, cause, news);
}

void Mesh::set_cluster(cluster::ClusterFile file) {
  file_ = std::move(file);
  exchange_.own_changed();
  for (const auto& [id, peer] : peers_) {
    for (const Link& link : peer.links) announce_or_dismiss(id, link);
    if (peer.for_files) peer.for_files->abort("the cluster file has changed");
  }
}

// By key, since a rival file may have given the id to another node.
void Mesh::announce_or_dismiss(NodeId id, const Link& link) {
  if (may_link(id) && file_.cluster->find(id)->key == link.key) return exchange_.announce(*link.connection);
  dismiss(*link.connection, link.key, *file_.cluster);
}

void Mesh::close_idle(std::size_t turn, std::size_t turns) {
  for (const auto& [id, peer] : peers_) {
    if ((raw(id) + turn) % turns != 0) continue;
    if (peer.for_files && !peer.for_files->take_used()) peer.for_files->abort("it is idle");
    for (const Link& link : peer.links) {
      if (link.connection->take_used()) continue;
      link.connection->can_send() ? link.connection->say_goodbye()
                                  : link.connection->abort("it never answered a goodbye");
    }
  }
}

bool Mesh::has_link(NodeId id) const {
  const auto peer = peers_.find(id);
  return peer != peers_.end() && peer->second.sender() != nullptr;
}

std::uint64_t Mesh::bytes_from(NodeId id) const {
  const auto peer = peers_.find(id);
  if (peer == peers_.end()) return 0;
  std::uint64_t bytes = 0;
  for (const Link& link : peer->second.links) bytes += link.connection->bytes_received();
  return bytes;
}

std::size_t Mesh::link_count() const {
  std::size_t count = 0;
  for (const auto& [id, peer] : peers_) count += peer.links.size();
  return count;
}

}  // namespace harborline::link
