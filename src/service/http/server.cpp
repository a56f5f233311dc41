#include "http/server.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>

#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/thread_pool.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http.hpp>
#include <list>
#include <optional>
#include <thread>

#include "base/error.h"
#include "base/time.h"

namespace harborline::http {
namespace {

namespace net = boost::asio;
namespace beast = boost::beast;
using boost::system::error_code;
using net::ip::tcp;
using Message = beast::http::request<beast::http::string_body>;

constexpr std::size_t kMaxHeaderBytes = 16 << 10;
// For a whole request to arrive, or a whole response to leave.
constexpr auto kClientTimeout = 30s;
// An accept that fails, for lack of descriptors say, would fail again at once.
constexpr auto kAcceptPause = 100ms;

// Empty if a percent escape is malformed.
std::string decoded(absl::string_view text) {
  std::string plain;
  for (std::size_t at = 0; at < text.size(); ++at) {
    std::string letter(1, text[at] == '+' ? ' ' : text[at]);
    if (text[at] == '%') {
      if (!absl::CUnescape("\\x" + std::string(text.substr(at + 1, 2)), &letter)) return {};
      at += 2;
    }
    plain += letter;
  }
  return plain;
}

Request request_in(Message& message) {
  const std::pair<std::string, std::string> target =
      absl::StrSplit(std::string(message.target()), absl::MaxSplits('?', 1));
  Request request{
      .method = message.method() == beast::http::verb::head ? "GET" : std::string(message.method_string()),
      .path = target.first,
      .authorization = std::string(message[beast::http::field::authorization]),
      .body = std::move(message.body())};
  for (const absl::string_view part : absl::StrSplit(target.second, '&', absl::SkipEmpty())) {
    const std::pair<absl::string_view, absl::string_view> entry =
        absl::StrSplit(part, absl::MaxSplits('=', 1));
    request.query.emplace(decoded(entry.first), decoded(entry.second));
  }
  return request;
}

struct Connection {
  explicit Connection(tcp::socket socket) : stream(std::move(socket)) {}

  beast::tcp_stream stream;
  beast::flat_buffer buffer{kMaxHeaderBytes};
  std::optional<beast::http::request_parser<beast::http::string_body>> parser;
  beast::http::response<beast::http::string_body> response;
  std::optional<Instant> waiting_since;  // For the client. Nothing while the handler has its request.
};
using Shared = std::shared_ptr<Connection>;

}  // namespace

class Server::Listener {
 public:
  Listener(const Options& options, Handler handler)
      : max_body_bytes_(options.max_body_bytes),
        handler_(std::move(handler)),
        acceptor_(io_, *tcp::resolver(io_).resolve(options.address, std::to_string(options.port)).begin()),
        port_(acceptor_.local_endpoint().port()),
        handlers_(options.threads) {
    accept();
    thread_ = std::jthread([this] { io_.run(); });
  }
  ~Listener() { io_.stop(); }

  std::uint16_t port() const { return port_; }

 private:
  void accept() {
    acceptor_.async_accept([this](error_code fault, tcp::socket socket) {
      if (fault) {
        pause_.expires_after(kAcceptPause);
        return pause_.async_wait([this](error_code) { accept(); });
      }
      if (make_room()) {
        std::ignore = socket.set_option(tcp::no_delay(true), fault);
        read(connections_.emplace_back(std::make_shared<Connection>(std::move(socket))));
      }
      accept();
    });
  }

  bool make_room() {
    if (connections_.size() < kMaxConnections) return true;
    const Shared idlest = std::ranges::min(
        connections_, {}, [](const Shared& each) { return each->waiting_since.value_or(Instant::max()); });
    if (idlest->waiting_since) close(idlest);
    return idlest->waiting_since.has_value();
  }

  void close(const Shared& connection) {
    connection->stream.close();
    connections_.remove(connection);
  }

  static void await_client(Connection& connection) {
    connection.waiting_since = read_clocks().mono;
    connection.stream.expires_after(kClientTimeout);
  }

  // The head is read apart, since Beast 1.74 can miss the limit on a body that arrives with it.
  void read(const Shared& connection) {
    auto& parser = connection->parser.emplace();
    parser.header_limit(kMaxHeaderBytes);
    parser.body_limit(max_body_bytes_);
    await_client(*connection);
    beast::http::async_read_header(connection->stream, connection->buffer, parser,
                                   [this, connection, &parser](error_code fault, std::size_t) {
                                     if (fault) return refuse(connection, fault);
                                     beast::http::async_read(
                                         connection->stream, connection->buffer, parser,
                                         [this, connection, &parser](error_code body_fault, std::size_t) {
                                           if (body_fault) return refuse(connection, body_fault);
                                           handle(connection, parser.get());
                                         });
                                   });
  }

  void refuse(const Shared& connection, error_code fault) {
    if (fault != beast::http::error::body_limit) return close(connection);
    write(connection, {.status = 413, .body = fmt::format("the body is over {} bytes\n", max_body_bytes_)});
  }

  void handle(const Shared& connection, Message& message) {
    if (!connection->stream.socket().is_open()) return;
    connection->waiting_since.reset();
    net::post(handlers_, [this, connection, request = request_in(message)] {
      net::post(io_, [this, connection, response = answer(request)]() mutable {
        write(connection, std::move(response));
      });
    });
  }

  Response answer(const Request& request) const try {
    return handler_(request);
  } catch (const std::exception& error) {
    return {.status = 500, .body = error.what()};
  }

  void write(const Shared& connection, Response response) {
    const Message& asked = connection->parser->get();
    auto& message = connection->response = {};
    message.version(asked.version());
    message.result(response.status);
    message.keep_alive(connection->parser->is_done() && asked.keep_alive());
    message.set(beast::http::field::content_type, response.content_type);
    for (const auto& [name, value] : response.headers) message.set(name, value);
    message.content_length(response.body.size());
    if (asked.method() != beast::http::verb::head) message.body() = std::move(response.body);
    await_client(*connection);
    beast::http::async_write(connection->stream, message, [this, connection](error_code fault, std::size_t) {
      if (fault || !connection->response.keep_alive()) return close(connection);
      connection->response = {};
      read(connection);
    });
  }

  std::size_t max_body_bytes_;
  Handler handler_;
  net::io_context io_{1};
  tcp::acceptor acceptor_;
  std::uint16_t port_;
  net::steady_timer pause_{io_};
  std::list<Shared> connections_;
  net::thread_pool handlers_;
  std::jthread thread_;
};

Server::Server(const Options& options, Handler handler) try
    : listener_(std::make_unique<Listener>(options, std::move(handler))) {
} catch (const boost::system::system_error& error) {
  throw Error("can't listen on {} port {}: {}", options.address, options.port, error.code().message());
}

Server::~Server() = default;

std::uint16_t Server::port() const { return listener_->port(); }

}  // namespace harborline::http
