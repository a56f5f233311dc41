#pragma once

#include <asio/steady_timer.hpp>

#include "host/driver.h"
#include "link/backlog.h"
#include "link/outbox.h"
#include "link/sockets.h"

namespace harborline::link {

// How a connection treats a peer that is slow or silent.
struct Tolerance {
  Duration patience;                   // It breaks when nothing sent is acknowledged for this long.
  bool probes;                         // It checks on the peer when there is nothing to send.
  std::size_t fleeting_backlog_bytes;  // Past this, while the socket is full, fleeting messages are dropped.
  bool ranks;                          // What can't leave at once waits in an Outbox, and not in the kernel.
};

// Patience covers two lost retransmissions. Less would find a healed partition sooner, and break sound links.
inline constexpr Tolerance kBetweenNodes{600ms, false, 1 << 20, true};
// A reader that writes a log may stall for a while, and wants every scene.
inline constexpr Tolerance kWithOperators{5s, true, 8 << 20, false};

// An authenticated TCP connection. It belongs to the thread that runs its socket's io_context, and calls its
// handlers only from there, never from inside one of its own methods.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  struct Handlers {
    std::function<void(Connection&, const Message&)> on_message;
    // Called once. The cause is empty if both ends said goodbye, in which case nothing was lost.
    std::function<void(Connection&, const std::string& cause)> on_closed;
    // A part of a long message has come. This one is optional.
    std::function<void(RegionId)> on_part{};
  };

  Connection(Socket socket, const Agreement& agreement, const Tolerance& tolerance, Handlers handlers);

  void start();
  // It sends in the format in force. With a peer that can't speak that, it takes the nearest that both do,
  // and carries no payloads: the peer can then only learn from the cluster file that it must stop.
  void use_format(Format in_force);
  // Queues the message until the next flush. False if it was dropped.
  bool send(const Message& message, host::Delivery delivery = host::Delivery::kOrdered);
  void flush();
  // Sends no more, and closes once the peer has done the same.
  void say_goodbye();
  void abort(std::string cause);
  // Hears no more, and aborts once the peer has had time to read this last message.
  void part(const Message& last, std::string cause);

  bool can_send() const { return socket_.is_open() && !said_goodbye_; }
  // Whether any message has gone either way since the last call.
  bool take_used() { return std::exchange(used_, false); }
  // Parts of messages count too.
  std::uint64_t bytes_received() const { return bytes_received_; }
  bool is_backed_up() const { return socket_full_; }
  // How many messages have waited too long and been dropped, since the last call.
  std::uint64_t take_dropped() { return outbox_.take_dropped(); }

 private:
  void read();
  void fill_batch();
  bool write();
  void deliver(const Message& message);
  void close_if_finished();
  void report_closed(std::string cause);

  Socket socket_;
  Formats formats_;
  bool carries_payloads_ = true;
  Sealer sealer_;
  Opener opener_;
  Outbox outbox_;
  Joiner joiner_;
  Tolerance tolerance_;
  BacklogLimit backlog_limit_;
  std::optional<asio::steady_timer> parting_;
  Handlers handlers_;
  std::uint64_t bytes_received_ = 0;
  std::size_t maybe_unsent_bytes_ = 0;  // The kernel holds no more than this.
  bool keeps_up_ = false;
  bool socket_full_ = false;
  bool owes_goodbye_ = false;
  bool said_goodbye_ = false;
  bool heard_goodbye_ = false;
  bool used_ = true;
};

}  // namespace harborline::link
