#pragma once

#include "cluster/cluster_file.h"
#include "host/operator_messages.h"
#include "link/cluster_exchange.h"
#include "link/listener.h"
#include "node/mailbox.h"

namespace harborline::node {

struct ReplyLabel {
  host::SessionId session{};
  host::Delivery delivery{};

  void fields(auto& io) { io(session, delivery); }
};

// Operators' connections. They are on the node's main thread, so that sealing the feed delays no scene.
// A request goes no further than this unless its operator's role allows it.
class Sessions {
 public:
  struct Handlers {
    std::function<void(host::SessionId, const std::string& operator_name, const host::OperatorRequest&)>
        on_request;
    std::function<void(host::SessionId)> on_closed;
    link::ClusterExchange::Handlers exchange;
    std::function<bool()> is_file_stored;
  };

  // It follows `file` as that changes.
  Sessions(asio::io_context& io, const cluster::ClusterFile& file, Handlers handlers);

  void admit(const std::string& operator_name, link::Admitted caller);
  // For a node or an operator whose key is revoked.
  void dismiss(link::Admitted caller);
  // For a node that this one's file is too old to list. It may give a signed file, and is given nothing.
  void admit_messenger(link::Admitted caller);
  // Dismisses operators that the file no longer lists, and tells the rest of it.
  void cluster_changed();
  // Tells operators which file is in use, and whether it is stored.
  void announce();
  // Safe from any thread.
  void abort(host::SessionId session);
  // For an order that the node itself carries out. Any thread may call the result, with why it failed or
  // nothing.
  std::function<void(const std::string&)> answer_later(host::SessionId session, std::uint64_t request);

  Mailbox<ReplyLabel>& replies() { return replies_; }
  // Safe from any thread. It calls back once the kernel has been offered all that `replies` was given before.
  void when_sent(std::function<void()> action);
  // Safe from any thread.
  std::uint64_t replies_dropped() const { return replies_dropped_; }

 private:
  struct Session {
    wire::PublicKey key;
    cluster::Role role;
    std::shared_ptr<link::Connection> connection;
  };

  // Returns why not, or nothing.
  std::string claim_restarts(host::SessionId session, const std::string& operator_name, bool wanted);
  void send(const ReplyLabel& label, ByteView reply);

  asio::io_context& io_;
  const cluster::ClusterFile& file_;
  Handlers handlers_;
  link::ClusterExchange exchange_;
  Mailbox<ReplyLabel> replies_;
  std::map<host::SessionId, Session> sessions_;
  host::SessionId restarter_{};  // It counts only while it is one of those.
  std::string restarter_name_;
  std::size_t dismissing_ = 0;
  std::set<std::shared_ptr<link::Connection>> messengers_;
  bool flush_posted_ = false;
  std::atomic<std::uint64_t> replies_dropped_ = 0;
};

}  // namespace harborline::node
