#include "node/sessions.h"

#include "link/cluster_exchange.h"

namespace harborline::node {
namespace {

// Each may have a backlog, and each subscriber costs the lanes an encoding of every scene.
constexpr std::size_t kMaxSessions = 512;

}  // namespace

Sessions::Sessions(asio::io_context& io, const cluster::ClusterFile& file, Handlers handlers)
    : io_(io),
      file_(file),
      handlers_(std::move(handlers)),
      replies_(io, [this](const ReplyLabel& label, ByteView reply) { send(label, reply); }) {}

void Sessions::admit(const std::string& operator_name, link::Admitted caller) {
  if (sessions_.size() == kMaxSessions) return;
  // Random, so that a reply meant for a session before a restart reaches none after it.
  const host::SessionId id{wire::random_number()};
  const auto on_message = [this, id, operator_name](link::Connection& connection,
                                                    const link::Message& message) {
    if (message.kind != link::MessageKind::kPayload) {
      if (auto file = link::exchange_cluster(file_, connection, message))
        handlers_.on_cluster_file(std::move(*file));
    } else if (const auto request = host::parse_request(message.body)) {
      handlers_.on_request(id, operator_name, *request);
    } else {
      connection.abort("it sent a malformed request");
    }
  };
  const auto on_closed = [this, id](link::Connection&, const std::string&) {
    sessions_.erase(id);
    handlers_.on_closed(id);
  };
  const auto connection =
      std::make_shared<link::Connection>(std::move(caller.socket), caller.agreement, link::kWithOperators,
                                         link::Connection::Handlers{on_message, on_closed});
  sessions_[id] = {caller.hello.caller, connection};
  connection->start();
  link::announce_cluster(file_, *connection);
}

void Sessions::cluster_changed() {
  for (const auto& [id, session] : sessions_) {
    if (file_.cluster->operator_with(session.key) == nullptr) session.connection->abort("it is revoked");
    link::announce_cluster(file_, *session.connection);
  }
}

void Sessions::abort(host::SessionId session) {
  asio::post(io_, [this, session] {
    if (const auto found = sessions_.find(session); found != sessions_.end())
      found->second.connection->abort("a reply to it was lost");
  });
}

void Sessions::send(const ReplyLabel& label, ByteView reply) {
  const auto found = sessions_.find(label.session);
  if (found == sessions_.end()) return;
  if (!found->second.connection->send({.body = reply}, label.delivery)) ++replies_dropped_;
  if (std::exchange(flush_posted_, true)) return;
  asio::post(io_, [this] {
    flush_posted_ = false;
    for (const auto& [id, session] : sessions_) session.connection->flush();
  });
}

}  // namespace harborline::node
