#include "node/sessions.h"

#include "base/codec.h"
#include "host/permissions.h"

namespace harborline::node {
namespace {

// Each may have a backlog, and each subscriber costs the lanes an encoding of every scene.
constexpr std::size_t kMaxSessions = 512;
// One is enough, and each may be part of the way through sending a whole file.
constexpr std::size_t kMaxMessengers = 8;

}  // namespace

Sessions::Sessions(asio::io_context& io, const cluster::ClusterFile& file, Handlers handlers)
    : io_(io),
      file_(file),
      handlers_(std::move(handlers)),
      exchange_(io, file, handlers_.exchange),
      replies_(io, [this](const ReplyLabel& label, ByteView reply) { send(label, reply); }) {}

void Sessions::admit(const std::string& operator_name, link::Admitted caller) {
  if (sessions_.size() == kMaxSessions) return;
  // Random, so that a reply meant for a session before a restart reaches none after it.
  const host::SessionId id{wire::random_number()};
  const auto on_message = [this, id, operator_name, key = caller.hello.caller](link::Connection& connection,
                                                                               const link::Message& message) {
    if (message.kind != link::MessageKind::kPayload) {
      exchange_.hear(connection, message);
    } else if (const auto request = host::parse_request(message.body)) {
      if (const auto objection = host::objection_to(request->body, key, *file_.cluster))
        return answer_later(id, request->id)(*objection);
      if (const auto* claim = std::get_if<host::ClaimRestarts>(&request->body))
        return answer_later(id, request->id)(claim_restarts(id, operator_name, claim->wanted));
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
  sessions_[id] = {caller.hello.caller, file_.cluster->operator_with(caller.hello.caller)->role, connection};
  connection->start();
  exchange_.announce(*connection, handlers_.is_file_stored());
}

std::string Sessions::claim_restarts(host::SessionId session, const std::string& operator_name, bool wanted) {
  if (restarter_ != session && sessions_.contains(restarter_))
    return restarter_name_ + " is restarting nodes";
  restarter_ = wanted ? session : host::SessionId{};
  restarter_name_ = operator_name;
  return {};
}

void Sessions::dismiss(link::Admitted caller) {
  if (dismissing_ == kMaxSessions) return;
  ++dismissing_;
  const auto on_message = [this, edition = file_.edition](link::Connection& connection,
                                                          const link::Message& message) {
    if (file_.edition != edition) return connection.abort("the cluster file has changed");
    if (message.kind == link::MessageKind::kWantCluster) exchange_.hear(connection, message);
  };
  const auto connection = std::make_shared<link::Connection>(
      std::move(caller.socket), caller.agreement, link::kWithOperators,
      link::Connection::Handlers{on_message,
                                 [this](link::Connection&, const std::string&) { --dismissing_; }});
  connection->start();
  // It stops once it has joined the files itself.
  if (file_.cluster->displaced.contains(caller.hello.caller)) return exchange_.announce(*connection);
  link::dismiss(*connection, caller.hello.caller, *file_.cluster);
}

void Sessions::admit_messenger(link::Admitted caller) {
  if (messengers_.size() == kMaxMessengers) return;
  const auto on_message = [this](link::Connection& connection, const link::Message& message) {
    if (message.kind == link::MessageKind::kHaveCluster || message.kind == link::MessageKind::kCluster)
      exchange_.hear(connection, message);
    if (message.kind != link::MessageKind::kDismissal) return;
    // It asks whether its incarnation has ended.
    const auto& endings = file_.cluster->endings;
    const auto ending = endings.find(decode<WallTime>(message.body).value_or(WallTime::max()));
    if (ending == endings.end()) return connection.abort("it is not in the cluster file");
    connection.part({.kind = link::MessageKind::kDismissal, .body = ending->second},
                    "it is from before a restore");
  };
  const auto on_closed = [this](link::Connection& connection, const std::string&) {
    messengers_.erase(connection.shared_from_this());
  };
  const auto connection =
      std::make_shared<link::Connection>(std::move(caller.socket), caller.agreement, link::kWithOperators,
                                         link::Connection::Handlers{on_message, on_closed});
  messengers_.insert(connection);
  connection->start();
  exchange_.announce(*connection);
}

void Sessions::cluster_changed() {
  for (const auto& messenger : std::exchange(messengers_, {}))
    messenger->abort("the cluster file has changed");
  for (const auto& [id, session] : sessions_) {
    if (const cluster::Operator* person = file_.cluster->operator_with(session.key); person == nullptr) {
      link::dismiss(*session.connection, session.key, *file_.cluster);
    } else if (person->role != session.role) {
      abort(id);  // It must ask for its subscription again.
    }
  }
  exchange_.own_changed();
  announce();
}

void Sessions::announce() {
  const bool stored = handlers_.is_file_stored();
  for (const auto& [id, session] : sessions_) exchange_.announce(*session.connection, stored);
}

void Sessions::abort(host::SessionId session) {
  asio::post(io_, [this, session] {
    if (const auto found = sessions_.find(session); found != sessions_.end())
      found->second.connection->abort("a reply to it was lost");
  });
}

std::function<void(const std::string&)> Sessions::answer_later(host::SessionId session,
                                                               std::uint64_t request) {
  return [this, session, request](const std::string& failure) {
    host::OperatorReply reply{.id = request, .body = host::Done{}};
    if (!failure.empty()) reply.body = host::Failed{failure};
    asio::post(io_, [this, session, bytes = host::serialize_reply(reply)] {
      send({session, host::Delivery::kOrdered}, bytes);
    });
  };
}

// The first turn comes after those replies, and the second after the flush that they have posted.
void Sessions::when_sent(std::function<void()> action) {
  asio::post(io_, [this, action = std::move(action)] { asio::post(io_, action); });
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
