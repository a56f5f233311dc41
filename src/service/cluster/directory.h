// A cluster's directory. A node's machine needs only `cluster` and its own folder under `nodes`.
//
//   cluster             the newest signed cluster file that a command here has seen
//   authority.key       signs the cluster file and vehicles' certificates
//   operator.key        opens the operator's links to the nodes
//   vehicles.jsonl      the registry of enrolled vehicles
//   vehicles.acts       who enrolled them, and when, until that is published
//   vehicles.frames     the frames that `drive` was given, which its next run must pass
//   pseudonyms.db       the ledger of every pseudonym that was ever bound to a vehicle
//   rows                every vehicle's flags, as an administrator's commands here have seen them
//   nodes/NAME/key      the node's secret
//   nodes/NAME/cluster  the newest cluster file that the node has used, or was left while it was stopped
//   nodes/NAME/revoked* there once the node has been told that its key is revoked
//   nodes/NAME/data/    its replicas
//   nodes/NAME/pid      its process id
//   nodes/NAME/log      its log, when `up` started it
#pragma once

#include <filesystem>
#include <functional>

#include "base/error.h"
#include "base/file.h"
#include "cluster/cluster_file.h"

namespace harborline::cluster {

// What a node or an operator holds: its own secret, and whose signature it believes.
struct MemberKey {
  wire::SecretKey secret;
  wire::PublicKey authority{};

  void fields(auto& io) { io(secret, authority); }
};

class NodeFolder {
 public:
  explicit NodeFolder(std::filesystem::path root) : root_(std::move(root)) {}

  const std::filesystem::path& root() const { return root_; }
  std::string name() const { return root_.filename(); }
  std::filesystem::path cluster_path() const { return root_ / "cluster"; }
  std::filesystem::path data_path() const { return root_ / "data"; }
  std::filesystem::path pid_path() const { return root_ / "pid"; }
  std::filesystem::path log_path() const { return root_ / "log"; }
  std::filesystem::path key_path() const { return root_ / "key"; }
  std::filesystem::path revoked_path(const wire::PublicKey& key) const;
  // The drafts, cluster.XXXXXX, that a crash of 0.6.0 or earlier has left here or in the directory.
  Paths stray_cluster_files() const;

  MemberKey key() const;
  void write_key(const MemberKey& key) const;

 private:
  std::filesystem::path root_;
};

// Waits until no other process holds this file or folder, and holds it until the handle is closed.
FileHandle lock(const std::filesystem::path& path);

// Every reader throws Error, naming the file.
class Directory {
 public:
  explicit Directory(const std::filesystem::path& root);

  const std::filesystem::path& root() const { return root_; }
  std::filesystem::path cluster_path() const { return root_ / "cluster"; }
  std::filesystem::path authority_path() const { return root_ / "authority.key"; }
  std::filesystem::path operator_key_path() const { return root_ / "operator.key"; }
  std::filesystem::path registry_path() const { return root_ / "vehicles.jsonl"; }
  std::filesystem::path postponed_acts_path() const { return root_ / "vehicles.acts"; }
  std::filesystem::path frames_path() const { return root_ / "vehicles.frames"; }
  std::filesystem::path ledger_path() const { return root_ / "pseudonyms.db"; }
  std::filesystem::path rows_path() const { return root_ / "rows"; }
  std::filesystem::path nodes_path() const { return root_ / "nodes"; }
  NodeFolder node(std::string_view name) const { return NodeFolder(nodes_path() / name); }
  std::vector<NodeFolder> node_folders() const;
  bool has_cluster() const;
  // Every file that the cluster keeps here, for a command that must not write over one.
  Paths own_files() const;

  wire::SigningKey authority() const;
  void write_authority(const wire::SigningKey& authority) const;
  // The authority's own, if the directory has that and no operator's.
  MemberKey operator_key() const;
  void write_operator_key(const MemberKey& key) const;

  std::vector<Act> postponed_acts() const;
  void write_postponed_acts(std::span<const Act> acts) const;

  // Both resolve the nodes' host names. As the operator sees it.
  ClusterFile cluster_file() const;
  // As a node sees it: the directory's joined with the node's own. If one can't be read, and the other names
  // peers from which to catch up, `on_damage` is given the cause and the other is returned.
  ClusterFile cluster_file(const NodeFolder& node, const std::function<void(const Error&)>& on_damage) const;
  // Stores it, joined with whatever other commands have stored meanwhile.
  // It is quicker if it is given the `earlier` file that is stored now.
  void keep(const ClusterFile& file, const ClusterFile& earlier = {}) const;

 private:
  void require_cluster() const;
  bool acts_as_authority() const;

  std::filesystem::path root_;
};

// False too if the path can't be read.
bool holds(const std::filesystem::path& path, const ClusterFile& file);

}  // namespace harborline::cluster
