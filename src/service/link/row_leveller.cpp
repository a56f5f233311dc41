#include "link/row_leveller.h"

#include "base/contains.h"
#include "host/permissions.h"

namespace harborline::link {
namespace {

// At one contact. More finds a lone copy sooner, and makes a command wait for more nodes.
constexpr std::size_t kMostTouched = 4;
// Of the nodes that have the same rows.
constexpr std::size_t kMostTried = 3;
constexpr std::size_t kRowsInAnOffer = 2000;

using Groups = std::map<std::pair<std::uint64_t, std::optional<NodeId>>, std::vector<NodeId>>;

// By their digests. Each node whose disk is behind is alone.
Groups alike_in(const RowLeveller::Statuses& statuses) {
  Groups groups;
  for (const auto& [node, status] : statuses) {
    if (status.rows)
      groups[{status.rows->digest, status.rows->is_stored ? std::nullopt : std::optional(node)}].push_back(
          node);
  }
  return groups;
}

// Returns those that have stored them all.
std::vector<NodeId> offer(const record::Rows& rows, std::vector<NodeId> nodes, const RowLeveller::Ask& ask) {
  std::vector<NodeId> stored = nodes;
  for (auto row = rows.begin(); row != rows.end();) {
    host::OfferRows page;
    for (; row != rows.end() && page.rows.size() < kRowsInAnOffer; ++row) page.rows.insert(*row);
    const auto replies = ask(nodes, page);
    std::erase_if(nodes, [&](NodeId node) { return !replies.contains(node); });
    std::erase_if(stored, [&](NodeId node) {
      return !replies.contains(node) || !std::holds_alternative<host::Done>(replies.at(node).body);
    });
  }
  return stored;
}

}  // namespace

RowLeveller::RowLeveller(const cluster::Directory& directory)
    : key_(directory.operator_key().secret.public_key()), book_(directory) {}

bool RowLeveller::may_offer(const cluster::Cluster& cluster) {
  if (host::objection_to(host::OfferRows{}, key_, cluster)) return false;
  book_.keep_in_directory();
  return true;
}

std::optional<record::Rows> RowLeveller::compare(std::span<const NodeId> alike, const Ask& ask) {
  for (const NodeId node : alike.first(std::min(alike.size(), kMostTried))) {
    const record::SliceHashes own = book_.table().hashes();
    record::RowTable theirs;
    host::RowsReply page{.next = 0};
    record::SliceHashes first_hashes;
    while (page.next) {
      auto replies = ask({node}, host::AskRows{own, *page.next});
      auto* reply = replies.empty() ? nullptr : std::get_if<host::RowsReply>(&replies.at(node).body);
      if (reply == nullptr) break;
      page = std::move(*reply);
      if (first_hashes.empty()) first_hashes = page.hashes;
      theirs.merge(page.rows);
    }
    book_.merge(theirs.all());
    if (page.next) continue;
    record::Rows lacking = book_.table().page(first_hashes, 0, SIZE_MAX).rows;
    std::erase_if(lacking, [&](const auto& row) { return theirs.find(row.first).includes(row.second); });
    for (const VehicleId vehicle : page.unstored) lacking[vehicle] = book_.table().find(vehicle);
    return lacking;
  }
  return std::nullopt;
}

void RowLeveller::touch(const Statuses& statuses, const cluster::Cluster& cluster, const Ask& ask) {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock || !may_offer(cluster)) return;
  std::size_t touched = 0;
  for (const auto& [group, nodes] : alike_in(statuses)) {
    if (group.first == book_.table().digest() || ++touched > kMostTouched) continue;
    const auto lacking = compare(std::span(nodes).first(1), ask);
    if (lacking && book_.table().digest() != group.first) offer(*lacking, {nodes.front()}, ask);
  }
  book_.merge({});
}

void RowLeveller::learn(const record::Rows& rows, const cluster::Cluster& cluster) {
  const std::scoped_lock lock(mutex_);
  if (may_offer(cluster)) book_.merge(rows);
}

LevelRows RowLeveller::level(const Statuses& statuses, const cluster::Cluster& cluster, const Ask& ask,
                             const record::Rows& more) {
  const std::scoped_lock lock(mutex_);
  const bool offers = may_offer(cluster);
  book_.merge(more);
  const Groups groups = alike_in(statuses);
  for (const auto& [group, nodes] : groups) {
    if (groups.size() > 1 && group.first != book_.table().digest()) compare(nodes, ask);
  }

  LevelRows level;
  for (const auto& [node, status] : statuses) {
    if (!status.rows) level.read.insert(node);
  }
  std::vector<std::string> running_in;
  std::map<VehicleId, std::multiset<std::string>> lacking_in;
  for (const auto& [group, nodes] : groups) {
    const bool is_level = group.first == book_.table().digest() && !group.second;
    const auto compared = is_level ? record::Rows{} : compare(nodes, ask);
    if (compared) level.read.insert(nodes.begin(), nodes.end());
    const record::Rows lacking = compared ? *compared : book_.table().all();
    const std::vector<NodeId> stored =
        offers && compared ? offer(lacking, nodes, ask) : std::vector<NodeId>{};
    for (const NodeId node : nodes) {
      const cluster::Node* listed = cluster.find(node);
      if (listed == nullptr || !statuses.at(node).disk_failure.empty()) continue;
      running_in.push_back(listed->zone);
      if (contains(stored, node) || (compared && lacking.empty())) continue;
      level.not_level.push_back(node);
      for (const auto& [vehicle, row] : lacking) lacking_in[vehicle].insert(listed->zone);
    }
  }
  std::ranges::sort(running_in);
  for (const auto& [vehicle, zones] : lacking_in) {
    std::vector<std::string> stored_in;
    std::ranges::set_difference(running_in, zones, std::back_inserter(stored_in));
    if (!record::is_spread(stored_in, running_in)) level.unspread.insert(vehicle);
  }
  book_.save();
  level.rows = book_.table().all();
  if (running_in.empty()) {
    for (const auto& [vehicle, row] : level.rows) level.unspread.insert(vehicle);
  }
  return level;
}

}  // namespace harborline::link
