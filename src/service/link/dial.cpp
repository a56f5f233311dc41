#include "link/dial.h"

#include <asio/read.hpp>
#include <asio/write.hpp>

#include "base/codec.h"

namespace harborline::link {
namespace {

// TCP waits a second before it repeats a SYN. Fresh attempts this far apart, with the earlier ones left open
// for a distant peer, find a healed path sooner. Less costs packets while a peer is dead.
constexpr Duration kAttemptInterval = 125ms;
constexpr std::size_t kMaxAttempts = 8;
// A paused node's kernel accepts the connection and then nothing answers. Less gives up on a busy node.
constexpr Duration kWelcomeTimeout = 2s;

}  // namespace

Dial::Dial(asio::io_context& io, const Caller& caller, std::optional<wire::Contact> node, Handlers handlers)
    : caller_(caller), node_(node), handlers_(std::move(handlers)), timer_(io), socket_(io) {}

void Dial::start(Duration delay) {
  after(delay, [this] { connect_again(); });
}

void Dial::after(Duration delay, std::function<void()> step) {
  timer_.expires_after(delay);
  timer_.async_wait([this, self = shared_from_this(), step = std::move(step)](asio::error_code error) {
    if (!error && !finished_) step();
  });
}

void Dial::connect_again() {
  if (socket_.is_open()) return;
  if (!node_) return fail("it is revoked, or not in the cluster file");
  if (node_->endpoint.address == Endpoint{}.address) return fail("its host name does not resolve");
  if (attempts_.size() == kMaxAttempts) return fail("no answer");
  Socket& attempt = attempts_.emplace_back(timer_.get_executor());
  attempt.async_connect({address_of(node_->endpoint), node_->endpoint.port},
                        [this, self = shared_from_this(), &attempt](asio::error_code error) {
                          if (finished_ || socket_.is_open()) return;
                          if (error) return fail(error.message());
                          socket_ = std::move(attempt);
                          attempts_.clear();
                          greet();
                        });
  after(kAttemptInterval, [this] { connect_again(); });
}

void Dial::greet() {
  after(kWelcomeTimeout, [this] { fail("it is paused or overloaded"); });
  ephemeral_ = {wire::random_seed()};
  hello_ = {.magic = caller_.warrant ? Hello::kMessengersMagic : Hello::kMagic,
            .caller = caller_.key.public_key(),
            .lane = static_cast<std::uint8_t>(caller_.lane),
            .ephemeral = ephemeral_.public_key()};
  Bytes greeting = encode(hello_);
  if (caller_.warrant) Writer{greeting}(*caller_.warrant);
  asio::error_code write_error;  // A new socket has room for the whole handshake, so no write blocks.
  asio::write(socket_, asio::buffer(greeting), write_error);
  if (write_error) return fail(write_error.message());
  asio::async_read(socket_, asio::buffer(welcome_),
                   [this, self = shared_from_this()](asio::error_code error, std::size_t) {
                     if (finished_) return;
                     // 0.6.0 leaves a warrant unread, which resets the connection.
                     if (error == asio::error::eof || (error && caller_.warrant)) return fail(kKeyRefused);
                     if (error) return fail(error.message());
                     prove();
                   });
}

void Dial::prove() {
  Welcome welcome;
  Reader reader(welcome_);
  reader(welcome);
  const wire::PublicKey& key = handlers_.takes_heir(welcome.succession) ? welcome.succession.key : node_->key;
  const auto agreement =
      agree_as_caller(caller_.key, ephemeral_, hello_, key, welcome.ephemeral, welcome.formats);
  if (!reader.ok() || !agreement || !agreement->is_proved_by(welcome.proof))
    return fail("what answers at its address does not hold its key");
  asio::error_code error;
  asio::write(socket_, asio::buffer(agreement->own_proof), error);
  if (error) return fail(error.message());
  Socket socket = std::move(socket_);
  cancel();
  handlers_.on_linked(std::move(socket), *agreement);
}

void Dial::fail(const std::string& cause) {
  cancel();
  handlers_.on_failed(cause);
}

void Dial::cancel() {
  finished_ = true;
  timer_.cancel();
  attempts_.clear();
  reset(socket_);
}

}  // namespace harborline::link
