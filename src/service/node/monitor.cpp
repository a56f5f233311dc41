#include "node/monitor.h"

#include <httplib.h>
#include <spdlog/spdlog.h>

namespace harborline::node {
namespace {

// One for a scraper and one for a health check.
constexpr std::size_t kThreads = 2;
// How long a slow client may hold one of them, and so delay a stop.
constexpr auto kClientTimeout = 1s;

NodeSnapshot with_process_figures(NodeSnapshot node) {
  node.cpu_s = static_cast<double>(std::clock()) / CLOCKS_PER_SEC;
  std::uint64_t mapped_pages = 0;
  std::uint64_t resident_pages = 0;
  std::ifstream("/proc/self/statm") >> mapped_pages >> resident_pages;
  node.resident_bytes = resident_pages * sysconf(_SC_PAGESIZE);
  return node;
}

}  // namespace

Monitor::Monitor(const std::string& address, std::uint16_t port, std::function<NodeSnapshot()> snapshot)
    : server_(std::make_unique<httplib::Server>()) {
  server_->new_task_queue = [] { return new httplib::ThreadPool(kThreads); };
  server_->set_keep_alive_max_count(1).set_keep_alive_timeout(kClientTimeout.count());
  server_->set_read_timeout(kClientTimeout).set_write_timeout(kClientTimeout).set_payload_max_length(0);
  // The library's default would share the port with another process.
  server_->set_socket_options([](int socket) {
    const int on = 1;
    setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  });
  server_->Get("/metrics", [snapshot](const httplib::Request&, httplib::Response& response) {
    response.set_content(metrics_text(with_process_figures(snapshot())), "text/plain; version=0.0.4");
  });
  server_->Get("/health",
               [snapshot = std::move(snapshot)](const httplib::Request&, httplib::Response& response) {
                 const std::string ailments = ailments_of(snapshot());
                 response.status = ailments.empty() ? 200 : 503;
                 response.set_content(ailments.empty() ? "ok\n" : ailments, "text/plain");
               });
  if (!server_->bind_to_port(address, port)) {
    spdlog::error("no metrics: can't listen on port {} of {}", port, address);
    return;
  }
  thread_ = std::jthread([this] { server_->listen_after_bind(); });
  while (!server_->is_running()) std::this_thread::sleep_for(1ms);  // Until then, stop does nothing.
}

Monitor::~Monitor() { server_->stop(); }

}  // namespace harborline::node
