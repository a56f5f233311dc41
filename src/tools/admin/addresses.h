// Where nodes listen.
#pragma once

#include <filesystem>
#include <optional>

#include "cluster/cluster.h"

namespace harborline::admin {

inline constexpr std::size_t kMaxNodes = 10'000;
inline constexpr std::uint16_t kDefaultPort = 7400;
// A node on its own machine serves metrics this far above its port, unless it is told otherwise.
inline constexpr std::uint16_t kMetricsPortOffset = 1000;

// A node that has no id or key yet. `address` is HOST, HOST:PORT or [IPV6]:PORT. Throws Error.
cluster::Node node_at(const std::string& name, std::string_view address,
                      std::optional<std::uint16_t> metrics_port = std::nullopt,
                      std::uint16_t default_port = kDefaultPort);

// Throws Error if it is none.
std::uint16_t port_in(std::string_view text);

// Nodes n0, n1 and so on, on loopback. They take 2 * count ports from `base_port`, or from wherever that many
// are free.
std::vector<cluster::Node> local_nodes(std::size_t count, std::optional<std::uint16_t> base_port);

// A node on loopback, at the first free ports above those of `others`.
cluster::Node next_local_node(const std::string& name, const std::vector<cluster::Node>& others);

// Throws Error if one of `others` that is not revoked has the node's name, or one of its ports on its host.
void require_distinct(const cluster::Node& node, std::span<const cluster::Node> others);

// Names of nodes and operators become names of files. Throws Error for one that can't.
void require_plain_name(std::string_view name);

}  // namespace harborline::admin
