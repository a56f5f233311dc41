#include "cluster/directory.h"

#include "base/file.h"
#include "wire/key_file.h"

namespace harborline::cluster {
namespace {

ClusterFile read_cluster(const std::filesystem::path& path, const wire::PublicKey& authority,
                         const Cluster* previous = nullptr) {
  const std::string content = InputFile(path).read_all(kMaxClusterFileBytes);
  try {
    return open_cluster(Bytes(content.begin(), content.end()), authority, previous);
  } catch (const Error& error) {
    throw Error("{}: {}", path.string(), error.what());
  }
}

}  // namespace

MemberKey NodeFolder::key() const { return wire::read_key_file<MemberKey>(key_path(), "node"); }

void NodeFolder::write_key(const MemberKey& key) const { wire::write_key_file(key_path(), "node", key); }

Directory::Directory(const std::filesystem::path& root) : root_(std::filesystem::absolute(root)) {}

std::vector<NodeFolder> Directory::node_folders() const {
  if (!std::filesystem::is_directory(nodes_path())) throw Error("{}: no nodes here", root_.string());
  std::vector<NodeFolder> folders;
  for (const auto& entry : std::filesystem::directory_iterator(nodes_path())) {
    if (entry.is_directory()) folders.emplace_back(entry.path());
  }
  return folders;
}

bool Directory::has_cluster() const { return std::filesystem::exists(cluster_path()); }

void Directory::require_cluster() const {
  if (!has_cluster())
    throw Error("{}: no cluster here. `harborline up --city FILE --nodes N` or `init` makes one",
                root_.string());
}

wire::SigningKey Directory::authority() const {
  require_cluster();
  const std::filesystem::path path = root_ / "authority.key";
  if (!std::filesystem::exists(path))
    throw Error("{}: it has no authority.key: run this where the cluster was founded", root_.string());
  return wire::SigningKey(wire::read_key_file<wire::Seed>(path, "authority"));
}

void Directory::write_authority(const wire::SigningKey& authority) const {
  wire::write_key_file(root_ / "authority.key", "authority", authority.seed());
}

MemberKey Directory::operator_key() const {
  require_cluster();
  return wire::read_key_file<MemberKey>(root_ / "operator.key", "operator");
}

void Directory::write_operator_key(const MemberKey& key) const {
  wire::write_key_file(root_ / "operator.key", "operator", key);
}

ClusterFile Directory::cluster_file() const {
  return resolve_hosts(read_cluster(cluster_path(), operator_key().authority));
}

ClusterFile Directory::cluster_file(const NodeFolder& node) const {
  require_cluster();
  const wire::PublicKey authority = node.key().authority;
  ClusterFile given = read_cluster(cluster_path(), authority);
  if (!std::filesystem::exists(node.cluster_path())) return resolve_hosts(given);
  ClusterFile passed_on = read_cluster(node.cluster_path(), authority, given.cluster.get());
  return resolve_hosts(passed_on.cluster->version > given.cluster->version ? passed_on : given);
}

}  // namespace harborline::cluster
