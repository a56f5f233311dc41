#include "link/connection.h"

#include <asio/post.hpp>

namespace harborline::link {
namespace {

// A reset would discard what is still on its way.
constexpr Duration kPartingGrace = 1s;

}  // namespace

Connection::Connection(Socket socket, const Agreement& agreement, const Tolerance& tolerance,
                       Handlers handlers)
    : socket_(std::move(socket)),
      sealer_(agreement.send_key),
      opener_(agreement.receive_key),
      tolerance_(tolerance),
      handlers_(std::move(handlers)) {}

void Connection::start() {
  tune(socket_, tolerance_.patience);
  if (tolerance_.probes) probe_when_quiet(socket_);
  read();
}

void Connection::read() {
  const auto space = opener_.space();
  socket_.async_read_some(asio::buffer(space.data(), space.size()),
                          [this, self = shared_from_this()](asio::error_code error, std::size_t bytes) {
                            if (error) return abort(error == asio::error::eof ? "closed" : error.message());
                            bytes_received_ += bytes;
                            if (!opener_.received(bytes, [this](const Message& each) { deliver(each); }))
                              return abort("it sent bytes that don't authenticate");
                            if (!heard_goodbye_) read();
                          });
}

void Connection::deliver(const Message& message) {
  if (!socket_.is_open() || parting_) return;
  used_ = true;
  if (message.kind != MessageKind::kGoodbye) return handlers_.on_message(*this, message);
  heard_goodbye_ = true;
  say_goodbye();
}

bool Connection::send(const Message& message, host::Delivery delivery) {
  if (!can_send()) return false;
  const std::size_t backlog_bytes = socket_full_ ? sealer_.backlog_bytes() : 0;
  if (delivery == host::Delivery::kFleeting && backlog_bytes > tolerance_.fleeting_backlog_bytes)
    return false;
  if (!backlog_limit_.allows(message.body.size(), sealer_.backlog_bytes()) ||
      message.body.size() > kMaxMessageBytes) {
    abort("too much was waiting to be sent");
    return false;
  }
  used_ = true;
  sealer_.add(message);
  return true;
}

void Connection::flush() {
  if (socket_full_ || !socket_.is_open()) return;
  const ByteView unsent = sealer_.unsent();
  if (unsent.empty()) return close_if_finished();
  asio::error_code error;
  sealer_.sent(socket_.write_some(asio::buffer(unsent.data(), unsent.size()), error));
  if (error && error != asio::error::would_block) return abort(error.message());
  if (sealer_.backlog_bytes() == 0) return close_if_finished();
  socket_full_ = true;
  socket_.async_wait(Socket::wait_write, [this, self = shared_from_this()](asio::error_code) {
    socket_full_ = false;
    flush();
  });
}

void Connection::say_goodbye() {
  send({MessageKind::kGoodbye});
  said_goodbye_ = true;
  flush();
}

void Connection::close_if_finished() {
  if (!said_goodbye_ || !heard_goodbye_) return;
  asio::error_code ignored;
  socket_.close(ignored);
  report_closed({});
}

void Connection::abort(std::string cause) {
  if (!socket_.is_open()) return;
  reset(socket_);
  report_closed(std::move(cause));
}

void Connection::part(const Message& last, std::string cause) {
  if (parting_) return;
  send(last);
  said_goodbye_ = true;
  flush();
  parting_.emplace(socket_.get_executor(), kPartingGrace)
      .async_wait(
          [this, self = shared_from_this(), cause = std::move(cause)](asio::error_code) { abort(cause); });
}

void Connection::report_closed(std::string cause) {
  asio::post(socket_.get_executor(), [this, self = shared_from_this(), cause = std::move(cause)] {
    handlers_.on_closed(*this, cause);
  });
}

}  // namespace harborline::link
