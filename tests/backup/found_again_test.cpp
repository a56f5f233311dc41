// Whoever knows one address that leads to a new node finds the restored cluster.
#include "admin/membership.h"
#include "client/contact_list.h"
#include "cluster/stray.h"
#include "tests/backup/site.h"

namespace harborline::backup {
namespace {

class FoundAgain : public Seeded {
 protected:
  // At any of the addresses, under any of the names, and listed by name or by number.
  std::vector<cluster::Node> some_nodes(std::size_t count) {
    std::vector<cluster::Node> nodes = machines_;
    std::ranges::shuffle(nodes, random_);
    nodes.resize(count);
    const char* prefix = any_of(std::array{"n", "spare"});
    for (std::size_t index = 0; index < count; ++index) {
      nodes[index].name = fmt::format("{}{}", prefix, index);
      nodes[index].host = any_of(std::array{"localhost", "127.0.0.1"});
    }
    return nodes;
  }

  void replace_some(const Site& site) {
    const std::size_t share = 1 + below(2);
    site.publish([&](admin::Publication& next) {
      for (const admin::NodeView& view : next.before().nodes) {
        if (below(share) == 0) admin::replace_node(next, view.node.name, "", "", admin::Risk::kAccept);
      }
    });
  }

  static const cluster::Node* node_at(const Endpoint& endpoint, const cluster::Cluster& cluster) {
    const auto found = std::ranges::find_if(
        cluster.nodes, [&](const auto& node) { return !node.is_revoked() && node.endpoint == endpoint; });
    return found == cluster.nodes.end() ? nullptr : &*found;
  }

  bool vehicle_finds(const cluster::Cluster& cluster, const std::vector<wire::Contact>& seeds) {
    client::ContactList contacts(seeds, random_());
    std::map<NodeId, cluster::Stray> strays;
    std::size_t notices = 0;
    for (std::size_t sent = 1; sent < 1000; ++sent) {
      const wire::Contact seed = sent % 2 == 0 ? contacts.next_seed() : contacts.likeliest(std::nullopt);
      const cluster::Node* node = node_at(seed.endpoint, cluster);
      if (node == nullptr) continue;
      if (node->key == seed.key) return node->id == seed.node;
      for (const auto& succession : strays[node->id].answer(cluster, *node, Instant{1s * sent}, random_())) {
        EXPECT_LE(++notices, sent);
        if (contacts.is_outdated_by(succession) && succession.is_signed_by(cluster.authority))
          contacts.replace(succession);
      }
    }
    return false;
  }

  void check(const cluster::Cluster& cluster, const cluster::Issuer& issuer) {
    for (std::uint64_t vehicle = 0; vehicle < 10; ++vehicle) {
      const std::vector<wire::Contact> seeds = issuer.seeds_from(vehicle);
      const auto leads_anywhere = [&](const wire::Contact& seed) {
        return node_at(seed.endpoint, cluster) != nullptr;
      };
      EXPECT_EQ(vehicle_finds(cluster, seeds), std::ranges::any_of(seeds, leads_anywhere));
    }
    for (const NodeId node : cluster.active_nodes()) {
      const auto for_operators = succession_for_link(cluster, *cluster.find(node));
      EXPECT_TRUE(for_operators && for_operators->is_signed_by(cluster.authority));
    }
  }

 private:
  std::vector<cluster::Node> machines_ = admin::local_nodes(24, std::nullopt);
};

TEST_P(FoundAgain, WhicheverNodesItsFileWasWrittenFor) {
  const Site site(some_nodes(3 + below(18)));
  std::vector files{site.file()};
  for (int restores = 0; restores < 2; ++restores) {
    const Backup backup = site.back_up();
    replace_some(site);
    files.push_back(site.file());
    if (below(3) > 0) site.keep_only_the_authority();
    site.restore(backup, {.nodes = some_nodes(1 + below(12))});
    for (const cluster::ClusterFile& file : files)
      check(*site.file().cluster, cluster::Issuer(site.directory().authority(), file.cluster));
    files.push_back(site.file());
  }
}
INSTANTIATE_TEST_SUITE_P(Seeds, FoundAgain, testing::Range(0, 8));

}  // namespace
}  // namespace harborline::backup
