#include "cluster/cluster.h"

#include <algorithm>

#include "base/contains.h"
#include "base/error.h"
#include "cluster/authority_link.h"

namespace harborline::cluster {
namespace {

template <class Item>
const Item* first_of(const std::vector<Item>& items, const auto& matches) {
  const auto found = std::ranges::find_if(items, matches);
  return found == items.end() ? nullptr : &*found;
}

// Of the corners of its roads. A region that has none left lies at the origin.
Vec2 centre_of(const City& city, RegionId region) {
  Vec2 sum;
  float corners = 0;
  for (const SegmentId segment : city.segments_of(region)) {
    for (const Vec2 corner : city.segment(segment).line) {
      sum += corner;
      ++corners;
    }
  }
  return sum * (1 / std::max(corners, 1.0F));
}

}  // namespace

void Cluster::place_regions() {
  std::vector<Vec2> centres(city->region_count());
  for (std::size_t region = 0; region < centres.size(); ++region)
    centres[region] = centre_of(*city, static_cast<RegionId>(region));
  placement = place(placement, centres.size(), layout(), centres);
}

const Node* Cluster::find(NodeId id) const {
  const auto found = std::ranges::lower_bound(nodes, id, {}, &Node::id);
  return found != nodes.end() && found->id == id ? &*found : nullptr;
}

const Node* Cluster::find(std::string_view name) const {
  return first_of(nodes, [&](const Node& node) { return node.name == name && !node.is_revoked(); });
}

const Node& Cluster::named(std::string_view name) const {
  const Node* node = find(name);
  if (node == nullptr) throw Error("the cluster has no node named \"{}\"", name);
  return *node;
}

const Node* Cluster::node_with(const wire::PublicKey& key) const {
  return first_of(nodes, [&](const Node& node) { return node.key == key && !node.is_revoked(); });
}

const Operator* Cluster::operator_with(const wire::PublicKey& key) const {
  static const Operator kAuthority{kAuthorityName};
  const Operator* listed = first_of(operators, [&](const Operator& each) { return each.key == key; });
  return listed == nullptr && is_link_key_of(authority, key) ? &kAuthority : listed;
}

wire::PublicKey Cluster::key_of_operator(std::string_view name) const {
  const Operator* found = first_of(operators, [&](const Operator& each) { return each.name == name; });
  return found != nullptr ? found->key : wire::PublicKey{};
}

std::string Cluster::name_of(NodeId id) const {
  const Node* node = find(id);
  return node != nullptr ? node->name : fmt::format("#{}", raw(id));
}

std::vector<NodeId> Cluster::active_nodes() const {
  std::vector<NodeId> active;
  for (const Node& node : nodes) {
    if (node.standing == Standing::kActive) active.push_back(node.id);
  }
  return active;
}

std::vector<std::string> Cluster::zones() const {
  std::set<std::string> names;
  for (const Node& node : nodes) {
    if (!node.is_revoked() && !node.zone.empty()) names.insert(node.zone);
  }
  return {names.begin(), names.end()};
}

Layout Cluster::layout() const {
  const std::vector<std::string> names = zones();
  Layout layout{active_nodes()};
  for (const Node& node : nodes) {
    if (node.is_revoked() || node.zone.empty()) continue;
    layout.zones.resize(raw(node.id) + 1);
    layout.zones.back() = 1 + (std::ranges::lower_bound(names, node.zone) - names.begin());
  }
  return layout;
}

std::vector<NodeId> Cluster::preferred_nodes(RegionId region) const {
  return raw(region) < placement.size() ? placement[raw(region)] : std::vector<NodeId>{};
}

std::vector<RegionId> Cluster::regions_of(NodeId node) const {
  std::vector<RegionId> regions;
  for (std::size_t index = 0; index < placement.size(); ++index) {
    const auto region = static_cast<RegionId>(index);
    if (contains(members_of(region), node)) regions.push_back(region);
  }
  return regions;
}

std::vector<NodeId> Cluster::members_of(RegionId region) const {
  std::vector<NodeId> members = preferred_nodes(region);
  members.resize(std::min(members.size(), kMembersPerRegion));
  return members;
}

std::vector<wire::Contact> Cluster::contacts_of(RegionId region) const {
  std::vector<wire::Contact> contacts;
  for (const NodeId member : members_of(region)) contacts.push_back(find(member)->contact());
  contacts.resize(std::min(contacts.size(), kActivePerRegion));
  return contacts;
}

}  // namespace harborline::cluster
