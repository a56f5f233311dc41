#include "admin/founding.h"

#include "admin/addresses.h"
#include "base/replace_file.h"
#include "node/store.h"
#include "replica/messages.h"
#include "replica/registers.h"

namespace harborline::admin {
namespace {

constexpr const char* kFirstOperator = "admin";

// In one commit. More takes fewer syncs, and leaves more in the log for the node to read as it starts.
constexpr std::size_t kChangesAtOnce = 512;

Bytes founding_header(RegionId region, const cluster::Cluster& cluster, Epoch epoch) {
  replica::pb::Header header;
  header.ParseFromString(schema::field_of(replica::genesis(region, cluster.members_of(region)).header));
  header.set_promise(raw(epoch));
  header.mutable_version()->set_epoch(raw(epoch));
  return schema::serialize(header);
}

}  // namespace

void write_genesis(const cluster::NodeFolder& folder, const cluster::Cluster& cluster,
                   const FirstRecords& records) {
  const cluster::Node& node = cluster.named(folder.name());
  std::vector<replica::DiskWrite> writes;
  for (const RegionId region : cluster.regions_of(node.id))
    writes.push_back({.region = region, .header = founding_header(region, cluster, records.epoch)});
  node::Store store(folder.data_path(), node.key);
  store.commit(writes);
  if (records.by_region.empty()) return;
  for (replica::DiskWrite& write : writes) {
    for (std::span rest = records.by_region.at(raw(write.region)); !rest.empty();) {
      const std::span some = rest.first(std::min(rest.size(), kChangesAtOnce));
      rest = rest.subspan(some.size());
      write.changes = std::make_shared<const Changes>(some.begin(), some.end());
      store.commit({&write, 1});
      while (store.needs_tidying()) store.tidy();
    }
  }
}

void enlist(const cluster::NodeFolder& folder, cluster::Node node, cluster::Cluster& cluster) {
  require_distinct(node, cluster.nodes);
  if (std::ranges::count(cluster.nodes, false, &cluster::Node::is_skipped) == kMaxNodes)
    throw Error("over the limit of {} nodes, revoked ones too", kMaxNodes);
  const cluster::MemberKey key{{wire::random_seed()}, cluster.authority};
  make_folders(folder.root());
  folder.write_key(key);
  node.id = static_cast<NodeId>(cluster.nodes.size());
  node.key = key.secret.public_key();
  cluster.nodes.push_back(std::move(node));
}

Bytes sign_within_limit(const cluster::Cluster& cluster, const wire::SigningKey& authority,
                        std::size_t max_bytes) {
  Bytes file = cluster::sign_cluster(cluster, authority);
  if (file.size() > max_bytes)
    throw Error("the cluster file would be over the limit of {} MiB", max_bytes >> 20);
  return file;
}

cluster::Cluster found_cluster(const cluster::Directory& directory, City city,
                               const judge::SensorModel& sensor_model,
                               const std::vector<cluster::Node>& nodes) {
  make_folders(directory.root());
  // Making the folder is also what keeps two foundings from running at once.
  if (directory.has_cluster() || !make_folders(directory.nodes_path())) {
    throw Error(
        "{}: it holds a cluster, or part of one. Founding it again would forget every flag: use another "
        "directory, or remove this one",
        directory.root().string());
  }
  const wire::SigningKey authority(wire::random_seed());
  const cluster::MemberKey operator_key{{wire::random_seed()}, authority.public_key()};
  directory.write_authority(authority);
  directory.write_operator_key(operator_key);

  cluster::Cluster cluster{.city = std::make_shared<const City>(std::move(city)),
                           .sensor_model = sensor_model,
                           .authority = authority.public_key(),
                           .operators = {{kFirstOperator, operator_key.secret.public_key()}}};
  for (const cluster::Node& node : nodes) enlist(directory.node(node.name), node, cluster);
  cluster.place_regions();
  for (const cluster::Node& node : cluster.nodes) write_genesis(directory.node(node.name), cluster);
  // Last, so that no node can start from half a founding.
  replace_file(directory.cluster_path(), sign_within_limit(cluster, authority), Readers::kAll);
  return cluster;
}

std::string_view lack_of_protection(const cluster::Cluster& cluster) {
  switch (cluster.active_nodes().size()) {
    case 1:
      return "One node keeps one copy of each region, so it is not protected against a failure. "
             "While the node is down nothing is served. "
             "If its disk is lost, or put back to an older copy, so are the flags.";
    case 2:
      return "Two nodes keep two copies of each region and need both, "
             "so it is not protected against a failure. "
             "While either is down, scenes are degraded or not served. Flags survive the loss of one disk.";
    default:
      return {};
  }
}

}  // namespace harborline::admin
