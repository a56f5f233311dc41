#include "admin/addresses.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/ip/udp.hpp>

#include "base/error.h"

namespace harborline::admin {
namespace {

constexpr const char* kLoopback = "127.0.0.1";
constexpr std::size_t kLastPort = 65535;
constexpr std::size_t kLongestName = 63;
// Below the ports that the kernel gives to outgoing connections, which could take a stopped node's.
constexpr std::size_t kFirstPickedPort = 20'000;
constexpr std::size_t kPickedPorts = 12'000;
constexpr int kMaxPicks = 100;

bool is_made_of(std::string_view text, std::string_view punctuation) {
  return !text.empty() && std::ranges::all_of(text, [&](char letter) {
    return absl::ascii_isalnum(letter) || punctuation.find(letter) != std::string_view::npos;
  });
}

bool are_free(std::size_t first_port, std::size_t count) try {
  asio::io_context io;
  const auto loopback = asio::ip::make_address(kLoopback);
  for (std::size_t port = first_port; port < first_port + count; ++port) {
    const asio::ip::tcp::acceptor links(io, {loopback, static_cast<std::uint16_t>(port)});
    const asio::ip::udp::socket vehicles(io, {loopback, static_cast<std::uint16_t>(port)});
  }
  return true;
} catch (const asio::system_error&) {
  return false;
}

// At random, so that clusters that are made at once, or while another is down, seldom meet.
std::size_t pick_free_ports(std::size_t count) {
  for (int pick = 0; pick < kMaxPicks && count < kPickedPorts; ++pick) {
    const std::size_t first = kFirstPickedPort + wire::random_number() % (kPickedPorts - count);
    if (are_free(first, count)) return first;
  }
  throw Error("found no {} free ports in a row: give --base-port", count);
}

cluster::Node local_node(const std::string& name, std::size_t port, std::size_t metrics_port) {
  if (metrics_port > kLastPort) throw Error("node {} would need port {}: start lower", name, metrics_port);
  return node_at(name, fmt::format("{}:{}", kLoopback, port), metrics_port);
}

}  // namespace

std::uint16_t port_in(std::string_view text) {
  std::uint32_t port = 0;
  if (!absl::SimpleAtoi(std::string(text), &port) || port == 0 || port > kLastPort)
    throw Error("\"{}\" is not a port from 1 to {}", text, kLastPort);
  return port;
}

void require_plain_name(std::string_view name) {
  if (!is_made_of(name, "._-") || !absl::ascii_isalnum(name.front()) || name.size() > kLongestName) {
    throw Error("\"{}\" can't be a name: begin with a letter or digit, and use up to {} of those and . _ -",
                name, kLongestName);
  }
}

cluster::Node node_at(const std::string& name, std::string_view address,
                      std::optional<std::uint16_t> metrics_port, std::uint16_t default_port) {
  require_plain_name(name);
  cluster::Node node{.name = name, .endpoint = {.port = default_port}};
  std::string_view host = address;
  if (std::ranges::count(address, ':') == 1 || address.find("]:") != std::string_view::npos) {
    host = address.substr(0, address.rfind(':'));
    node.endpoint.port = port_in(address.substr(host.size() + 1));
  }
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  // The resolver would take a bare number, which is more likely a port in the wrong column, for an address.
  if (!is_made_of(host, "._-:") || std::ranges::all_of(host, absl::ascii_isdigit))
    throw Error("\"{}\" is not a host name or an IP address", host);
  node.host = absl::AsciiStrToLower(std::string(host));
  node.metrics_port =
      metrics_port ? *metrics_port : port_in(std::to_string(node.endpoint.port + kMetricsPortOffset));
  return node;
}

std::vector<cluster::Node> local_nodes(std::size_t count, std::optional<std::uint16_t> base_port) {
  const std::size_t first = base_port ? *base_port : pick_free_ports(2 * count);
  std::vector<cluster::Node> nodes;
  nodes.reserve(count);
  for (std::size_t index = 0; index < count; ++index)
    nodes.push_back(local_node(fmt::format("n{}", index), first + index, first + count + index));
  // Now, since the ports can't be changed once the cluster is made.
  for (const cluster::Node& node : nodes) {
    if (!are_free(node.endpoint.port, 1))
      throw Error("port {}, for node {}, is in use: give another --base-port", node.endpoint.port, node.name);
  }
  return nodes;
}

cluster::Node next_local_node(const std::string& name, const std::vector<cluster::Node>& others) {
  std::size_t port = 0;
  for (const cluster::Node& other : others)
    port = std::max<std::size_t>({port, other.endpoint.port + 1U, other.metrics_port + 1U});
  while (port < kLastPort && !are_free(port, 2)) ++port;
  return local_node(name, port, port + 1);
}

void require_distinct(const cluster::Node& node, std::span<const cluster::Node> others) {
  for (const cluster::Node& other : others) {
    if (other.is_revoked()) continue;
    if (other.name == node.name) throw Error("there is a node named {} already", node.name);
    for (const std::uint16_t port : {node.endpoint.port, node.metrics_port}) {
      if (other.host == node.host && (port == other.endpoint.port || port == other.metrics_port))
        throw Error("{} and {} would both use port {} of {}", other.name, node.name, port, node.host);
    }
  }
}

}  // namespace harborline::admin
