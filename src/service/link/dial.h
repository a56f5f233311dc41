#pragma once

#include <asio/steady_timer.hpp>
#include <list>

#include "link/handshake.h"
#include "link/sockets.h"
#include "wire/messages.h"

namespace harborline::link {

inline constexpr const char* kKeyRefused = "it does not accept this key, or it runs another release";

// Who is calling.
struct Caller {
  wire::SecretKey key;
  std::uint16_t lane = 0;
  std::optional<wire::Signature> warrant{};  // With one, it calls only to bring a cluster file.
};

// One try at a link to a node: connects, and shakes hands. It links or fails, unless cancelled.
class Dial : public std::enable_shared_from_this<Dial> {
 public:
  struct Handlers {
    std::function<void(Socket, const Agreement&)> on_linked;
    std::function<void(const std::string& cause)> on_failed;
    // Whether to link to a node that says it has replaced the one that was dialled. It is not yet verified.
    std::function<bool(const wire::Succession&)> takes_heir;
  };

  // `node` is empty for one that the cluster file doesn't admit, and then the dial fails.
  Dial(asio::io_context& io, const Caller& caller, std::optional<wire::Contact> node, Handlers handlers);

  void start(Duration delay);
  void cancel();

 private:
  void after(Duration delay, std::function<void()> step);
  void connect_again();
  void greet();
  void prove();
  void fail(const std::string& cause);

  Caller caller_;
  std::optional<wire::Contact> node_;
  Handlers handlers_;
  asio::steady_timer timer_;
  std::list<Socket> attempts_;
  Socket socket_;  // The attempt that connected.
  wire::SecretKey ephemeral_;
  Hello hello_;
  std::array<std::uint8_t, Welcome::kBytes> welcome_{};
  bool finished_ = false;
};

}  // namespace harborline::link
