#include "cluster/directory.h"

#include <sys/file.h>

#include <cstring>
#include <fstream>

#include "base/replace_file.h"
#include "cluster/authority_link.h"
#include "cluster/cluster_codec.h"
#include "wire/key_file.h"

namespace harborline::cluster {
namespace {

ClusterFile read_cluster(const std::filesystem::path& path, const wire::PublicKey& authority,
                         const Cluster* previous = nullptr) {
  const std::string content = InputFile(path).read_all(kMaxJoinedFileBytes);
  try {
    return open_cluster(Bytes(content.begin(), content.end()), authority, previous);
  } catch (const Error& error) {
    throw Error("{}: {}", path.string(), error.what());
  }
}

}  // namespace

bool holds(const std::filesystem::path& path, const ClusterFile& file) try {
  std::error_code missing;
  if (!file.bytes || std::filesystem::file_size(path, missing) != file.bytes->size()) return false;
  return InputFile(path).read_all(kMaxJoinedFileBytes) ==
         std::string_view(reinterpret_cast<const char*>(file.bytes->data()), file.bytes->size());
} catch (const Error&) {
  return false;
}

FileHandle lock(const std::filesystem::path& path) {
  FileHandle file(std::fopen(path.c_str(), "re"), [](std::FILE* opened) { return std::fclose(opened); });
  if (!file || flock(fileno(file.get()), LOCK_EX) != 0)
    throw Error("{}: {}", path.string(), std::strerror(errno));
  return file;
}

std::filesystem::path NodeFolder::revoked_path(const wire::PublicKey& key) const {
  return root_ / fmt::format("revoked-{:02x}", fmt::join(key, ""));
}

Paths NodeFolder::stray_cluster_files() const {
  Paths strays;
  for (const auto& folder : {root_, root_.parent_path().parent_path()}) {
    std::error_code unreadable;
    for (const auto& entry : std::filesystem::directory_iterator(folder, unreadable)) {
      const std::filesystem::path& path = entry.path();
      if (path.stem() == "cluster" && path.extension().string().size() == std::strlen(".XXXXXX")) {
        if (std::ifstream file(path); begins_as_cluster_file(file)) strays.push_back(path);
      }
    }
  }
  return strays;
}

MemberKey NodeFolder::key() const { return wire::read_key_file<MemberKey>(key_path(), "node"); }

void NodeFolder::write_key(const MemberKey& key) const { wire::write_key_file(key_path(), "node", key); }

Directory::Directory(const std::filesystem::path& root) : root_(std::filesystem::absolute(root)) {}

Paths Directory::own_files() const {
  Paths files{cluster_path(),        authority_path(), operator_key_path(), registry_path(),
              postponed_acts_path(), frames_path(),    ledger_path(),       rows_path()};
  std::error_code
      unreadable;  // An operator's directory has no nodes, and a running node's files come and go.
  for (std::filesystem::recursive_directory_iterator entry(nodes_path(), unreadable), end; entry != end;
       entry.increment(unreadable))
    files.push_back(entry->path());
  return files;
}

std::vector<NodeFolder> Directory::node_folders() const {
  if (!std::filesystem::is_directory(nodes_path())) throw Error("{}: no nodes here", root_.string());
  std::vector<NodeFolder> folders;
  for (const auto& entry : std::filesystem::directory_iterator(nodes_path())) {
    // A disk of the nodes' own is mounted here with that folder, and no node can have its name.
    if (entry.is_directory() && entry.path().filename() != "lost+found") folders.emplace_back(entry.path());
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
  const std::filesystem::path path = authority_path();
  if (!std::filesystem::exists(path))
    throw Error("{}: it has no authority.key: run this where the cluster was founded", root_.string());
  return wire::SigningKey(wire::read_key_file<wire::Seed>(path, "authority"));
}

void Directory::write_authority(const wire::SigningKey& authority) const {
  wire::write_key_file(authority_path(), "authority", authority.seed());
}

bool Directory::acts_as_authority() const { return !exists(operator_key_path()) && exists(authority_path()); }

MemberKey Directory::operator_key() const {
  require_cluster();
  if (acts_as_authority()) return {link_key_of(authority()), authority().public_key()};
  return wire::read_key_file<MemberKey>(operator_key_path(), "operator");
}

void Directory::write_operator_key(const MemberKey& key) const {
  wire::write_key_file(operator_key_path(), "operator", key);
}

std::vector<Act> Directory::postponed_acts() const {
  if (!std::filesystem::exists(postponed_acts_path())) return {};
  const std::string content = InputFile(postponed_acts_path()).read_all(kMaxClusterFileBytes);
  auto acts = decode_acts(Bytes(content.begin(), content.end()));
  if (!acts)
    throw Error("{}: damaged. Remove it, and the audit will lack its enrolments",
                postponed_acts_path().string());
  return std::move(*acts);
}

void Directory::write_postponed_acts(std::span<const Act> acts) const {
  replace_file(postponed_acts_path(), encode_acts(acts), Readers::kOwner);
}

ClusterFile Directory::cluster_file() const {
  return resolve_hosts(read_cluster(cluster_path(), operator_key().authority));
}

ClusterFile Directory::cluster_file(const NodeFolder& node,
                                    const std::function<void(const Error&)>& on_damage) const {
  require_cluster();
  const wire::PublicKey authority = node.key().authority;
  if (!std::filesystem::exists(node.cluster_path()))
    return resolve_hosts(read_cluster(cluster_path(), authority));
  std::optional<ClusterFile> sound;
  std::optional<Error> damage;
  for (const auto& path : {cluster_path(), node.cluster_path()}) {
    try {
      const ClusterFile file = read_cluster(path, authority, sound ? sound->cluster.get() : nullptr);
      sound = sound ? join(*sound, file) : file;
    } catch (const Error& error) {
      damage = error;
    }
  }
  // The damaged one may have had revocations, and a lone node would never hear of them again.
  if (damage && (!sound || sound->cluster->active_nodes().size() < 2))
    throw Error("{}. Copy an operator's `cluster` over it", damage->what());
  if (damage) on_damage(*damage);
  return resolve_hosts(*sound);
}

void Directory::keep(const ClusterFile& file, const ClusterFile& earlier) const {
  // The folder's own lock is for a whole publication, and the cluster file is about to be replaced.
  const FileHandle turn = lock(acts_as_authority() ? authority_path() : operator_key_path());
  if (holds(cluster_path(), file)) return;
  const ClusterFile stored = holds(cluster_path(), earlier)
                                 ? earlier
                                 : read_cluster(cluster_path(), file.cluster->authority, file.cluster.get());
  const ClusterFile newest = join(stored, file);
  if (newest.edition != stored.edition) replace_file(cluster_path(), *newest.bytes, Readers::kAll);
}

}  // namespace harborline::cluster
