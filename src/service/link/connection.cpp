#include "link/connection.h"

#include <asio/post.hpp>

namespace harborline::link {
namespace {

// A reset would discard what is still on its way.
constexpr Duration kPartingGrace = 1s;
// What the kernel has can be neither overtaken nor dropped. More keeps a fast link fuller while its lane is
// busy.
constexpr std::size_t kMostUnsentBytes = 16 << 10;
// While the kernel was last found to have sent all that it had, this much goes in one write, which is most
// regions' round. More holds others up for longer when the link narrows.
constexpr std::size_t kMostAtOnceBytes = 40 << 10;

}  // namespace

Connection::Connection(Socket socket, const Agreement& agreement, const Tolerance& tolerance,
                       Handlers handlers)
    : socket_(std::move(socket)),
      formats_(agreement.formats),
      sealer_(agreement.send_key),
      opener_(agreement.receive_key),
      tolerance_(tolerance),
      handlers_(std::move(handlers)) {
  use_format(formats_.oldest);
}

void Connection::use_format(Format in_force) {
  sealer_.use_format(std::clamp(in_force, formats_.oldest, formats_.newest));
  carries_payloads_ = in_force <= formats_.newest;
}

void Connection::start() {
  tune(socket_, tolerance_.patience);
  if (tolerance_.ranks) limit_unsent(socket_, kMostUnsentBytes);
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
  const auto pass_on = [this](const Message& whole) {
    if (carries_payloads_ || whole.kind != MessageKind::kPayload) handlers_.on_message(*this, whole);
  };
  if (message.kind == MessageKind::kGoodbye) {
    heard_goodbye_ = true;
    say_goodbye();
  } else if (!joiner_.add(message, pass_on)) {
    abort("its message has no end");
  } else if (message.kind == MessageKind::kPart && handlers_.on_part) {
    handlers_.on_part(message.region);
  }
}

bool Connection::send(const Message& message, host::Delivery delivery) {
  if (!can_send() || (!carries_payloads_ && message.kind == MessageKind::kPayload)) return false;
  const std::size_t backlog_bytes = tolerance_.ranks ? outbox_.fleeting_bytes() : sealer_.backlog_bytes();
  if (delivery == host::Delivery::kFleeting && socket_full_ &&
      backlog_bytes > tolerance_.fleeting_backlog_bytes)
    return false;
  if (!backlog_limit_.allows(message.body.size(), sealer_.backlog_bytes() + outbox_.bytes()) ||
      message.body.size() > kMaxMessageBytes) {
    abort("too much was waiting to be sent");
    return false;
  }
  used_ = true;
  const bool has_room =
      !socket_full_ && outbox_.empty() &&
      sealer_.backlog_bytes() + message.body.size() <= (keeps_up_ ? kMostAtOnceBytes : Outbox::kPieceBytes);
  if (tolerance_.ranks && may_wait(message.kind) && !has_room) {
    outbox_.add(message, delivery, read_clocks().mono);
  } else {
    sealer_.add(message);
  }
  return true;
}

void Connection::flush() {
  while (!socket_full_ && socket_.is_open()) {
    fill_batch();
    if (sealer_.backlog_bytes() == 0) return close_if_finished();
    socket_full_ = !write();
    if (!socket_full_) continue;
    socket_.async_wait(Socket::wait_write, [this, self = shared_from_this()](asio::error_code) {
      socket_full_ = false;
      flush();
    });
  }
}

void Connection::fill_batch() {
  while (!outbox_.empty() && sealer_.backlog_bytes() < Outbox::kPieceBytes) {
    if (const auto next = outbox_.take(read_clocks().mono)) sealer_.add(*next);
  }
  if (outbox_.empty() && std::exchange(owes_goodbye_, false)) sealer_.add({MessageKind::kGoodbye});
}

// Returns whether the socket has room for more.
bool Connection::write() {
  const ByteView unsent = sealer_.unsent();
  asio::error_code error;
  const std::size_t bytes = socket_.write_some(asio::buffer(unsent.data(), unsent.size()), error);
  sealer_.sent(bytes);
  if (error && error != asio::error::would_block) abort(error.message());
  keeps_up_ &= sealer_.backlog_bytes() == 0;
  if (sealer_.backlog_bytes() > 0) return false;
  // The kernel applies its limit only when it starts a new buffer, and one holds four times as much.
  if (!tolerance_.ranks || (maybe_unsent_bytes_ += bytes) < kMostUnsentBytes) return true;
  maybe_unsent_bytes_ = unsent_bytes(socket_);
  keeps_up_ = maybe_unsent_bytes_ == 0;
  return maybe_unsent_bytes_ < kMostUnsentBytes;
}

void Connection::say_goodbye() {
  if (can_send()) used_ = owes_goodbye_ = true;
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
  outbox_ = {};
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
