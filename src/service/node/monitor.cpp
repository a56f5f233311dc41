#include "node/monitor.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <fstream>

#include "base/error.h"

namespace harborline::node {
namespace {

NodeSnapshot with_process_figures(NodeSnapshot node) {
  node.cpu_s = static_cast<double>(std::clock()) / CLOCKS_PER_SEC;
  std::uint64_t mapped_pages = 0;
  std::uint64_t resident_pages = 0;
  std::ifstream("/proc/self/statm") >> mapped_pages >> resident_pages;
  node.resident_bytes = resident_pages * sysconf(_SC_PAGESIZE);
  return node;
}

http::Response answer(const http::Request& request, const std::function<NodeSnapshot()>& snapshot) {
  if (request.method != "GET") return {.status = 405, .headers = {{"Allow", "GET, HEAD"}}};
  if (request.path == "/metrics")
    return {200, "text/plain; version=0.0.4", metrics_text(with_process_figures(snapshot()))};
  if (request.path != "/health") return {.status = 404};
  const std::string ailments = ailments_of(snapshot());
  return {.status = ailments.empty() ? 200 : 503, .body = ailments.empty() ? "ok\n" : ailments};
}

}  // namespace

Monitor::Monitor(const std::string& address, std::uint16_t port, std::function<NodeSnapshot()> snapshot) {
  try {
    server_.emplace(
        http::Options{address, port},
        [snapshot = std::move(snapshot)](const http::Request& request) { return answer(request, snapshot); });
  } catch (const Error& error) {
    spdlog::error("no metrics: {}", error.what());
  }
}

}  // namespace harborline::node
