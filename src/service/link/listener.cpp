#include "link/listener.h"

#include <asio/read.hpp>
#include <asio/write.hpp>

#include "base/codec.h"

namespace harborline::link {
namespace {

// Past this many unfinished handshakes the oldest is dropped, so silent strangers can't shut members out.
constexpr std::size_t kMaxVisitors = 256;
constexpr Duration kVisitTimeout = 5s;
// After a failed accept, such as for want of file descriptors.
constexpr Duration kAcceptPause = 50ms;

}  // namespace

struct Listener::Visitor {
  explicit Visitor(Socket socket) : timeout(socket.get_executor()), admitted{std::move(socket)} {}

  asio::steady_timer timeout;
  Admitted admitted;
  std::array<std::uint8_t, Hello::kBytes> hello{};
  wire::Signature warrant{};
  Proof proof{};
};

Listener::Listener(asio::io_context& io, const asio::ip::tcp::endpoint& local, const wire::SecretKey& key,
                   Handlers handlers)
    : acceptor_(io, local), pause_(io), key_(key), handlers_(std::move(handlers)) {
  accept();
}

void Listener::accept() {
  acceptor_.async_accept([this](asio::error_code error, Socket socket) {
    if (error == asio::error::operation_aborted) return;
    if (!error) {
      receive(std::move(socket));
      return accept();
    }
    pause_.expires_after(kAcceptPause);
    pause_.async_wait([this](asio::error_code cancelled) {
      if (!cancelled) accept();
    });
  });
}

void Listener::receive(Socket socket) {
  if (visitors_.size() == kMaxVisitors) dismiss(std::shared_ptr(visitors_.front()));
  const auto visitor = visitors_.emplace_back(std::make_shared<Visitor>(std::move(socket)));
  visitor->timeout.expires_after(kVisitTimeout);
  visitor->timeout.async_wait([this, visitor](asio::error_code cancelled) {
    if (!cancelled) dismiss(visitor);
  });
  asio::async_read(
      visitor->admitted.socket, asio::buffer(visitor->hello),
      [this, visitor](asio::error_code error, std::size_t) { error ? dismiss(visitor) : identify(visitor); });
}

void Listener::identify(const std::shared_ptr<Visitor>& visitor) {
  const Hello& hello = visitor->admitted.hello = *decode<Hello>(visitor->hello);
  if (!hello.is_messengers())
    return welcome(visitor, hello.magic == Hello::kMagic && handlers_.is_listed(hello.caller));
  asio::async_read(visitor->admitted.socket, asio::buffer(visitor->warrant),
                   [this, visitor](asio::error_code error, std::size_t) {
                     if (error) return dismiss(visitor);
                     welcome(visitor,
                             handlers_.is_warranted(visitor->admitted.hello.caller, visitor->warrant));
                   });
}

void Listener::welcome(const std::shared_ptr<Visitor>& visitor, bool listed) {
  const Hello& hello = visitor->admitted.hello;
  const wire::SecretKey ephemeral{wire::random_seed()};
  const auto agreement = listed ? agree_as_node(key_, ephemeral, hello) : std::nullopt;
  if (!agreement) {
    if (listed && hello.formats != spoken_formats()) handlers_.on_other_release(hello);
    handlers_.on_refused();
    return dismiss(visitor);
  }
  visitor->admitted.agreement = *agreement;
  Bytes greeting =
      encode(Welcome{ephemeral.public_key(), agreement->own_proof, spoken_formats(), handlers_.succession()});
  greeting.resize(Welcome::kBytes);
  asio::error_code ignored;  // The read that follows fails too.
  asio::write(visitor->admitted.socket, asio::buffer(greeting), ignored);
  asio::async_read(visitor->admitted.socket, asio::buffer(visitor->proof),
                   [this, visitor](asio::error_code error, std::size_t) {
                     if (error || !visitor->admitted.socket.is_open()) return dismiss(visitor);
                     if (visitor->admitted.agreement.is_proved_by(visitor->proof)) {
                       handlers_.on_admitted(std::move(visitor->admitted));
                     } else {
                       handlers_.on_refused();
                     }
                     dismiss(visitor);
                   });
}

void Listener::dismiss(const std::shared_ptr<Visitor>& visitor) {
  asio::error_code ignored;
  visitor->admitted.socket.close(ignored);
  visitor->timeout.cancel();
  visitors_.remove(visitor);
}

}  // namespace harborline::link
