// How cluster files spread. Each end of a link announces its edition when the link opens and whenever that
// changes. An end to which it is news asks for the file a piece at a time, so that the link's other messages
// never wait for more than one piece. If it has the file before, it is sent only the change. The holder of a
// revoked key is sent its dismissal, and nothing else.
#pragma once

#include <asio/steady_timer.hpp>
#include <list>

#include "cluster/cluster_file.h"
#include "link/connection.h"

namespace harborline::link {

struct Announcement {
  cluster::Edition edition;
  bool stored = false;  // It would survive a power cut. Only operators are told.

  void fields(auto& io) { io(edition, stored); }
};

// Tells the holder of `key` that the file revokes it, if it does, and ends the connection.
void dismiss(Connection& connection, const wire::PublicKey& key, const cluster::Cluster& cluster);

// One thread's part in it. It fetches from one peer at a time, or each would send the whole file. It sends to
// those who have most of it first, so that over a slow uplink some soon have all, and pass it on.
class ClusterExchange {
 public:
  // Neither is given anything that has been verified.
  struct Handlers {
    std::function<void(Bytes)> on_file;
    std::function<void(const wire::Signature&)> on_dismissal;
  };

  // It follows `own` as that changes.
  ClusterExchange(asio::io_context& io, const cluster::ClusterFile& own, Handlers handlers)
      : own_(own), handlers_(std::move(handlers)), timer_(io), send_timer_(io) {}

  // It also puts the file's format in force on the connection.
  void announce(Connection& connection, bool stored = false) const;
  // Takes any message but a payload.
  void hear(Connection& connection, const Message& message);
  void own_changed();
  // Whether a peer has lately announced, or sent a piece of, a file that is still news here.
  bool is_behind() const;
  // Whether a peer is fetching this end's file.
  bool is_sending() const { return !takers_.empty(); }

 private:
  struct Offer {
    std::weak_ptr<Connection> connection;
    cluster::Edition edition;
    cluster::ClusterFile held;  // When it was first asked.
    Bytes received;
    bool asked = false;  // And not yet answered.
  };

  struct Taker {
    std::weak_ptr<Connection> connection;
    ByteView whole;  // Of the file, or of its change.
    std::uint64_t offset = 0;
    std::optional<Instant> sent;  // Empty while it waits for its turn.
  };

  void take_announcement(Connection& connection, const cluster::Edition& edition);
  void take_request(Connection& connection, ByteView request);
  void forget_taker(const Connection& connection);
  void send_pieces();
  void take_piece(Connection& connection, ByteView body);
  void ask(Offer& offer);
  void ask_next();
  void ask_next_after(Duration delay);

  const cluster::ClusterFile& own_;
  Handlers handlers_;
  asio::steady_timer timer_;
  asio::steady_timer send_timer_;
  std::vector<Taker> takers_;
  cluster::ClusterFile taken_;  // What they are fetching.
  std::list<Offer> offers_;
  const Offer* source_ = nullptr;  // The one whose pieces are coming.
  bool asking_ = false;
  std::map<cluster::Edition, Instant> news_heard_;
};

}  // namespace harborline::link
