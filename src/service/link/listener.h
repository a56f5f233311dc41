#pragma once

#include <asio/steady_timer.hpp>
#include <list>

#include "link/handshake.h"
#include "link/sockets.h"

namespace harborline::link {

// A caller that has proved its key.
struct Admitted {
  Socket socket;
  Agreement agreement;
  Hello hello;
};

// Accepts connections and shakes hands, so that strangers cost only the listener's thread.
class Listener {
 public:
  struct Handlers {
    std::function<bool(const wire::PublicKey&)> is_listed;
    std::function<void(Admitted)> on_admitted;
    std::function<void()> on_refused;
    // Before on_refused, for a caller that names a listed key and speaks none of this program's formats.
    std::function<void(const Hello&)> on_other_release = [](const Hello&) {};
    // Blank for a node that replaced none.
    std::function<wire::Succession()> succession = [] { return wire::Succession{}; };
    // For a messenger, whose key need not be listed.
    std::function<bool(const wire::PublicKey&, const wire::Signature&)> is_warranted =
        [](const wire::PublicKey&, const wire::Signature&) { return false; };
  };

  // Throws asio::system_error if the port is taken.
  Listener(asio::io_context& io, const asio::ip::tcp::endpoint& local, const wire::SecretKey& key,
           Handlers handlers);

  std::uint16_t port() const { return acceptor_.local_endpoint().port(); }

 private:
  struct Visitor;

  void accept();
  void receive(Socket socket);
  void identify(const std::shared_ptr<Visitor>& visitor);
  void welcome(const std::shared_ptr<Visitor>& visitor, bool listed);
  void dismiss(const std::shared_ptr<Visitor>& visitor);

  asio::ip::tcp::acceptor acceptor_;
  asio::steady_timer pause_;
  wire::SecretKey key_;
  Handlers handlers_;
  std::list<std::shared_ptr<Visitor>> visitors_;  // Not yet proved. Oldest first.
};

}  // namespace harborline::link
