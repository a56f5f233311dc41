#include "admin/operators.h"

#include "admin/addresses.h"
#include "admin/enrolment.h"
#include "base/contains.h"
#include "base/replace_file.h"
#include "cluster/revocations.h"
#include "schema/message.h"
#include "wire/key_file.h"

namespace harborline::admin {
namespace {

auto operator_named(cluster::Cluster& cluster, const std::string& name) {
  const auto found = std::ranges::find(cluster.operators, name, &cluster::Operator::name);
  if (found == cluster.operators.end()) throw Error("the cluster has no operator named \"{}\"", name);
  return found;
}

void copy_whole(const std::filesystem::path& from, const std::filesystem::path& to, Readers readers) {
  if (exists(from)) replace_file(to, schema::bytes_in(InputFile(from).read_all(INT32_MAX)), readers);
}

// Only the authority's own directory may change its operator, since it can always make another.
void require_no_key_in_use(const cluster::Directory& home, Publication& next) {
  require_no_other_key(home.operator_key_path(), "operator");
  if (home.has_cluster()) {
    try {
      const std::string file = InputFile(home.cluster_path()).read_all(cluster::kMaxJoinedFileBytes);
      cluster::open_cluster({file.begin(), file.end()}, next.draft().authority, &next.draft());
    } catch (const Error&) {
      if (!exists(home.operator_key_path()))
        throw Error("{}: it is another cluster's directory", home.root().string());
    }
  }
  if (!wire::is_key_file(home.operator_key_path(), "operator")) return;
  const auto key = wire::read_key_file<cluster::MemberKey>(home.operator_key_path(), "operator");
  if (key.authority != next.draft().authority)
    throw Error("{}: it is another cluster's directory", home.root().string());
  const cluster::Operator* holder = next.draft().operator_with(key.secret.public_key());
  if (holder != nullptr && !std::filesystem::equivalent(home.root(), next.directory().root()))
    throw Error("{}: it has the key of the operator {} already, which would be lost: give another --out",
                home.root().string(), holder->name);
}

}  // namespace

Published add_operator(const cluster::Directory& directory, const std::string& name, cluster::Role role,
                       const cluster::Directory& home) {
  require_plain_name(name);
  Publication next(directory);
  cluster::Cluster& draft = next.draft();
  require_no_key_in_use(home, next);
  next.require_newest();

  // The key is on disk before any file lists it. It waits aside until the nodes know it, since `home` may
  // need its old key to tell them.
  const cluster::Directory aside(home.root() / "joining");
  const bool resumes =
      std::filesystem::exists(aside.operator_key_path()) &&
      draft.key_of_operator(name) ==
          wire::read_key_file<cluster::MemberKey>(aside.operator_key_path(), "operator").secret.public_key();
  if (!resumes) {
    if (contains(draft.operators, name, &cluster::Operator::name))
      throw Error("there is an operator named {} already", name);
    make_folders(aside.root());
    const cluster::MemberKey key{{wire::random_seed()}, draft.authority};
    aside.write_operator_key(key);
    draft.operators.push_back({name, key.secret.public_key(), role});
    next.note(cluster::kOperatorAdded, name, cluster::kRoleNames.at(raw(role)));
  }
  Published published = next.publish();
  const bool is_own = std::filesystem::equivalent(home.root(), directory.root());
  if (is_own && !published.exposed.empty())
    throw Error("too few nodes have stored the new key, so this directory keeps its old one. Run this again");
  if (!is_own) {
    copy_whole(directory.registry_path(), home.registry_path(), Readers::kOwner);
    copy_whole(directory.cluster_path(), home.cluster_path(), Readers::kAll);
  }
  // This comes last, since a command that is cut short resumes only while the key is aside.
  move_secret(aside.operator_key_path(), home.operator_key_path());
  sync_path(home.root());
  std::error_code in_use;
  if (!is_own) std::filesystem::remove(aside.root(), in_use);
  return published;
}

void set_role(Publication& next, const std::string& name, cluster::Role role) {
  operator_named(next.draft(), name)->role = role;
  next.note(cluster::kRoleSet, name, cluster::kRoleNames.at(raw(role)));
}

void revoke_operator(Publication& next, const std::string& name) {
  cluster::Cluster& draft = next.draft();
  const auto revoked = operator_named(draft, name);
  draft.dismissals.try_emplace(revoked->key);
  draft.operators.erase(revoked);
  if (draft.operator_with(next.directory().operator_key().secret.public_key()) == nullptr)
    throw Error("{} is this directory's own operator: first run `harborline operators add NAME --out {}`",
                name, next.directory().root().string());
  next.note(cluster::kOperatorRevoked, name);
}

}  // namespace harborline::admin
