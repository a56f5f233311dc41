#include "admin/membership.h"

#include "admin/addresses.h"
#include "admin/founding.h"
#include "admin/processes.h"
#include "admin/zones.h"
#include "base/contains.h"
#include "base/error.h"
#include "base/replace_file.h"
#include "cluster/revocations.h"
#include "node/node.h"
#include "wire/key_file.h"

namespace harborline::admin {
namespace {

// A region that is between leaders or members is given this long before a change is refused.
constexpr Duration kHiccup = 3s;
// For the other members to show that they are steady, even if one restarts meanwhile.
constexpr Duration kUnseatWithin = 20s;
// A vehicle that knows only nodes from after the backup finds the new ones if one of its seeds has such an
// id. More allow for more of those nodes, and make its search longer.
constexpr std::size_t kIdsSkipped = 32;

cluster::Node& node_named(Publication& next, const std::string& name) {
  return next.draft().nodes.at(raw(next.draft().named(name).id));
}

// The first region that would lose its quorum.
std::optional<RegionId> region_that_needs(NodeId node, const Survey& survey) {
  for (std::size_t index = 0; index < survey.regions.size(); ++index) {
    if (!survey.regions[index].has_quorum_without(node)) return static_cast<RegionId>(index);
  }
  return std::nullopt;
}

std::string shortfall_without(NodeId node, RegionId region, const Survey& survey) {
  const RegionView& view = survey.regions[raw(region)];
  const auto others = [&](const std::vector<NodeId>& nodes) {
    return nodes.size() - std::ranges::count(nodes, node);
  };
  std::size_t left = others(view.working);
  std::size_t members = view.replicas.size() + view.joining.size();
  if (2 * left > members) {
    left = others(view.destined_working);
    members = view.destined.size();
  }
  if (2 * left > members && !view.cuts.empty())
    return fmt::format("too few of the replicas of region {} would reach each other", region_name(region));
  return fmt::format("only {} of the {} replicas of region {} would work, which is no majority", left,
                     members, region_name(region));
}

// A member that is revoked can't be asked again, so the others must be able to commit its replacement.
void require_dispensable(const Publication& next, const cluster::Node& node) {
  if (!region_that_needs(node.id, next.before())) return;
  link::OperatorClient client(next.directory());
  const Survey survey = survey_until(
      client, kHiccup, [&](const Survey& latest) { return !region_that_needs(node.id, latest); });
  const auto region = region_that_needs(node.id, survey);
  if (!region) return;
  throw Error(
      "without {0}, {1}, so it would stop until you vouch for what is left. Start or mend the others and "
      "wait "
      "for `harborline status --wait`, or drain {0} first, or give --force",
      node.name, shortfall_without(node.id, *region, survey));
}

std::vector<Instant> starts_of_sole_members(const Survey& survey) {
  std::vector<Instant> starts;
  for (const NodeView& view : survey.nodes) {
    if (view.status && contains(survey.regions, std::vector{view.node.id}, &RegionView::replicas))
      starts.insert(starts.end(), view.status->starts.begin(), view.status->starts.end());
  }
  return starts;
}

// Its data is kept for the record, out of the way of a node that takes its name.
void archive_folder(const cluster::Directory& directory, const std::string& name) {
  const cluster::NodeFolder folder = directory.node(name);
  if (!std::filesystem::exists(folder.root())) return;
  stop_nodes({folder}, Stop::kAfterHandover);
  const std::filesystem::path archive = directory.root() / "revoked";
  make_folders(archive);
  std::filesystem::rename(folder.root(),
                          archive / fmt::format("{}-{:.3f}", name, unix_seconds(read_clocks().wall)));
  sync_path(archive);
  sync_path(directory.nodes_path());
}

// The key is on disk before any file lists it, and waits here until one does.
cluster::NodeFolder waiting_folder(const Publication& next, const std::string& name) {
  return cluster::NodeFolder(next.directory().root() / "joining" / name);
}

void move_in_once_stored(Publication& next, const cluster::NodeFolder& waiting) {
  next.once_stored([&directory = next.directory(), waiting] {
    archive_folder(directory, waiting.name());
    make_folders(directory.nodes_path());
    std::filesystem::rename(waiting.root(), directory.node(waiting.name()).root());
    sync_path(directory.nodes_path());
  });
}

cluster::NodeFolder admit(Publication& next, const cluster::Node& node) {
  cluster::NodeFolder waiting = waiting_folder(next, node.name);
  std::filesystem::remove_all(waiting.data_path());  // A restore that failed may have left it.
  enlist(waiting, node, next.draft());
  move_in_once_stored(next, waiting);
  return waiting;
}

// Whether the node that was listed last is this one, and the command was cut short before its folder moved.
bool is_half_admitted(Publication& next, const std::string& name, const std::string& address) {
  const cluster::Node& last = next.draft().nodes.back();
  const std::filesystem::path key = waiting_folder(next, name).key_path();
  return !last.is_revoked() && wire::is_key_file(key, "node") &&
         wire::read_key_file<cluster::MemberKey>(key, "node").secret.public_key() == last.key &&
         (address.empty() || node_at(name, address).has_address_of(last));
}

// After a wrong choice, a vehicle would use one new node's key at another's address for good. So the address
// decides, even for a node that is long gone, and an address in doubt is left to the wide successions.
void name_heirs(const std::vector<cluster::Node>& listed, cluster::Cluster& cluster) {
  const std::vector<cluster::Node> nodes = cluster::resolved(listed);
  std::vector<std::string> active;
  for (const cluster::Node& node : nodes) {
    if (node.standing == cluster::Standing::kActive) active.push_back(node.name);
  }
  if (active.empty()) throw Error("the cluster has no nodes left: name the new ones");

  std::vector<cluster::Node> gone = cluster.nodes;
  std::erase_if(gone, std::mem_fn(&cluster::Node::is_skipped));
  for (cluster::Node& old : gone) old.standing = cluster::Standing::kActive;  // Or it is not looked up.
  gone = cluster::resolved(std::move(gone));
  const auto at_address_of = [&](const cluster::Node& old) {
    return std::ranges::find_if(nodes, [&](const cluster::Node& node) { return node.has_address_of(old); });
  };

  std::map<std::string, std::string> heirs;
  std::size_t turn = 0;
  for (const cluster::Node& old : gone) {
    if (cluster.find(old.id)->is_revoked()) continue;
    const auto may_have_its_address = [&](const cluster::Node& node) {
      return node.endpoint.port == old.endpoint.port && (!node.is_resolved() || !old.is_resolved());
    };
    auto heir = at_address_of(old);
    if (heir == nodes.end()) heir = std::ranges::find(nodes, old.name, &cluster::Node::name);
    if (heir == nodes.end() && std::ranges::any_of(nodes, may_have_its_address)) continue;
    heirs[old.name] = heir != nodes.end() ? heir->name : active[turn++ % active.size()];
  }
  for (const cluster::Node& old : gone) {
    std::string& heir = cluster.nodes.at(raw(old.id)).heir;
    if (heirs.contains(old.heirs_name())) heir = heirs.at(old.heirs_name());
    if (const auto there = at_address_of(old); there != nodes.end()) heir = there->name;
  }
}

}  // namespace

void require_room_to_grow(const cluster::Cluster& cluster) {
  std::set<std::string_view> names;  // An heir has its predecessor's.
  for (const cluster::Node& node : cluster.nodes) {
    if (!node.is_skipped()) names.insert(node.heirs_name());
  }
  if (names.size() >= cluster::kActivePerRegion) return;
  throw Error(
      "a cluster of one or two nodes stays that size, since a machine that was restored from a backup of "
      "today "
      "would not know of the others, and would serve old trust. Found a cluster of three or more, or destroy "
      "every backup and image of these machines and give --backups-destroyed");
}

void add_node(Publication& next, const std::string& name, const std::string& address,
              const std::string& zone) {
  cluster::Cluster& draft = next.draft();
  if (is_half_admitted(next, name, address)) return move_in_once_stored(next, waiting_folder(next, name));
  if (address.empty() && !std::ranges::all_of(draft.nodes, node::is_local))
    throw Error("this cluster is on several machines: give the new node's address");
  cluster::Node node = address.empty() ? next_local_node(name, draft.nodes) : node_at(name, address);
  node.zone = zone_named(zone, draft.nodes);
  admit(next, node);
  draft.place_regions();
  next.note(cluster::kNodeAdded, name, draft.nodes.back().host).sole_members_starts =
      starts_of_sole_members(next.before());
}

void set_zones(Publication& next, std::span<const cluster::Node> zoned) {
  for (const cluster::Node& wanted : zoned) {
    cluster::Node& node = node_named(next, wanted.name);
    const std::string zone = zone_named(wanted.zone, next.draft().nodes);
    if (std::exchange(node.zone, zone) != zone) next.note("zone_set", node.name, zone);
  }
  next.draft().place_regions();
}

void drain_node(Publication& next, const std::string& name) {
  cluster::Node& node = node_named(next, name);
  if (node.standing == cluster::Standing::kActive &&
      next.draft().active_nodes().size() <= cluster::kActivePerRegion)
    throw Error("that would leave fewer than {} nodes for the replicas: add one first",
                cluster::kActivePerRegion);
  node.standing = cluster::Standing::kDrained;
  next.note(kNodeDrained, name);
  next.draft().place_regions();
}

void restore_node(Publication& next, const std::string& name) {
  node_named(next, name).standing = cluster::Standing::kActive;
  next.note(cluster::kNodeRestored, name).sole_members_starts = starts_of_sole_members(next.before());
  next.draft().place_regions();
}

void revoke_node(Publication& next, const std::string& name, Risk risk) {
  cluster::Node& node = node_named(next, name);
  if (risk == Risk::kRefuse) require_dispensable(next, node);
  node.standing = cluster::Standing::kRevoked;
  next.note(cluster::kNodeRevoked, name);
  next.draft().place_regions();
  next.once_stored([&directory = next.directory(), name = node.name] { archive_folder(directory, name); });
}

void replace_node(Publication& next, const std::string& name, const std::string& address,
                  const std::string& zone, Risk risk) {
  cluster::Cluster& draft = next.draft();
  const cluster::Node old = draft.named(name);
  if (risk == Risk::kRefuse) require_dispensable(next, old);
  cluster::Node heir = address.empty() ? old : node_at(name, address);
  heir.standing = cluster::Standing::kActive;
  heir.zone = zone.empty() ? old.zone : zone_named(zone, draft.nodes);
  node_named(next, name).standing = cluster::Standing::kRevoked;
  admit(next, heir);
  next.note(cluster::kNodeReplaced, name, heir.host);
  for (std::vector<NodeId>& preferred : draft.placement)
    std::ranges::replace(preferred, old.id, draft.nodes.back().id);
  draft.place_regions();
}

bool needs_unseating(const Survey& survey, const std::string& name) {
  const NodeId node = survey.cluster->named(name).id;
  // With more, a drained node would keep its seats until a successor had taken them.
  auto others = survey.cluster->active_nodes();
  std::erase(others, node);
  if (others.size() >= cluster::kActivePerRegion) return false;
  return std::ranges::any_of(survey.regions, [node](const RegionView& view) {
    return view.replicas.size() == cluster::kActivePerRegion && contains(view.working, node);
  });
}

void unseat(const cluster::Directory& directory, const std::string& name) {
  Publication next(directory);
  cluster::Node& node = node_named(next, name);
  node.standing = cluster::Standing::kDrained;
  next.note(kNodeDrained, name);
  next.draft().place_regions();
  next.publish(Risk::kRefuse);
  const auto has_left = [&](const Survey& survey) {
    return std::ranges::all_of(survey.regions, [&](const RegionView& view) {
      return view.leader && !contains(view.replicas, node.id);
    });
  };
  link::OperatorClient client(directory);
  if (has_left(survey_until(client, kUnseatWithin, has_left))) return;
  throw Error(
      "{} is drained, but still has seats, so it is not yet replaced. Run this again once `harborline "
      "status` shows the others up, or give --force",
      name);
}

std::vector<cluster::NodeFolder> replace_every_node(Publication& next,
                                                    const std::vector<cluster::Node>& nodes) {
  cluster::Cluster& draft = next.draft();
  name_heirs(nodes, draft);
  for (cluster::Node& old : draft.nodes) old.standing = cluster::Standing::kRevoked;
  for (std::size_t count = 0; count < kIdsSkipped; ++count)
    draft.nodes.push_back({.id = static_cast<NodeId>(draft.nodes.size()),
                           .host = "localhost",
                           .standing = cluster::Standing::kRevoked});
  next.once_stored([&directory = next.directory()] {
    const std::vector<cluster::NodeFolder> old = directory.node_folders();
    stop_nodes(old, Stop::kAtOnce);
    for (const cluster::NodeFolder& folder : old) archive_folder(directory, folder.name());
  });
  make_folders(next.directory().nodes_path());
  std::vector<cluster::NodeFolder> folders;
  folders.reserve(nodes.size());
  for (const cluster::Node& node : nodes) folders.push_back(admit(next, node));
  draft.placement.clear();
  draft.place_regions();
  return folders;
}

}  // namespace harborline::admin
