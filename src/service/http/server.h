// HTTP for the metrics port and the console. What a client can make it hold is bounded, and a connection that
// is idle or slow takes no thread.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>

namespace harborline::http {

struct Request {
  std::string method;  // A HEAD comes as a GET.
  std::string path;
  std::map<std::string, std::string> query;  // Decoded.
  std::string authorization;
  std::string body;
};

struct Response {
  int status = 200;
  std::string content_type = "text/plain";
  std::string body;
  std::map<std::string, std::string> headers;
};

// It may block, and runs on several threads at once. An exception gives status 500.
using Handler = std::function<Response(const Request&)>;

struct Options {
  std::string address;
  std::uint16_t port = 0;   // 0 takes any that is free.
  std::size_t threads = 2;  // That run the handler.
  std::size_t max_body_bytes = 0;
};

// Serves from threads of its own until it is destroyed.
class Server {
 public:
  // One more closes the connection that has kept the server waiting longest.
  static constexpr std::size_t kMaxConnections = 128;

  // Throws Error if it can't listen.
  Server(const Options& options, Handler handler);
  ~Server();

  std::uint16_t port() const;

 private:
  class Listener;
  std::unique_ptr<Listener> listener_;
};

}  // namespace harborline::http
