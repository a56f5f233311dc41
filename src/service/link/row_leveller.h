// Brings an operator's rows and the nodes' level. It does no I/O but through its questions and its book.
#pragma once

#include <functional>
#include <mutex>
#include <set>

#include "host/operator_messages.h"
#include "link/row_book.h"

namespace harborline::link {

struct LevelRows {
  record::Rows rows;              // All that the operator and those nodes have.
  std::set<VehicleId> unspread;   // By record::is_spread.
  std::set<NodeId> read;          // The nodes whose rows are all among them.
  std::vector<NodeId> not_level;  // These keep rows and have a sound disk, but may lack some.
};

// Safe across threads.
class RowLeveller {
 public:
  using Statuses = std::map<NodeId, host::StatusReply>;
  // Gives the replies of those that answer.
  using Ask = std::function<std::map<NodeId, host::OperatorReply>(const std::vector<NodeId>&,
                                                                  const host::RequestBody&)>;

  explicit RowLeveller(const cluster::Directory& directory);

  // For any contact. It asks a few nodes that differ, and the others hear from those.
  void touch(const Statuses& statuses, const cluster::Cluster& cluster, const Ask& ask);
  // With every one of these nodes, and their disks. `more` is merged in first.
  LevelRows level(const Statuses& statuses, const cluster::Cluster& cluster, const Ask& ask,
                  const record::Rows& more);
  void learn(const record::Rows& rows, const cluster::Cluster& cluster);

 private:
  bool may_offer(const cluster::Cluster& cluster);
  // Merges the rows of the first that answers. Returns those that it has yet to store.
  std::optional<record::Rows> compare(std::span<const NodeId> alike, const Ask& ask);

  const wire::PublicKey key_;
  std::mutex mutex_;
  RowBook book_;
};

}  // namespace harborline::link
