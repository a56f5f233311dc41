// An authority's directory whose nodes are stopped, through backups and restores.
#pragma once

#include <gtest/gtest.h>

#include <random>

#include "admin/addresses.h"
#include "admin/founding.h"
#include "backup/restoring.h"
#include "base/replace_file.h"
#include "binding/ledger.h"
#include "tests/cluster/sample.h"

namespace harborline::backup {

inline bool has_text(const cluster::ClusterFile& file, std::string_view text) {
  return std::string(file.bytes->begin(), file.bytes->end()).find(text) != std::string::npos;
}

class Site {
 public:
  explicit Site(const std::vector<cluster::Node>& nodes = admin::local_nodes(1, std::nullopt),
                Format format = spoken_formats().newest) {
    cluster::Cluster first =
        admin::found_cluster(directory(), City(cluster::sample_cluster(1).city->plan()), {}, nodes);
    first.format = format;
    replace_file(directory().cluster_path(), sign_cluster(first, directory().authority()), Readers::kAll);
  }

  std::filesystem::path path(const std::string& name) const { return scratch_.path() / name; }
  cluster::Directory directory() const { return cluster::Directory(path("pilot")); }
  cluster::ClusterFile file() const { return directory().cluster_file(); }

  void publish(const std::function<void(admin::Publication&)>& change) const {
    admin::Publication next(directory());
    change(next);
    next.publish();
  }

  Backup back_up() const {
    const auto content_of = [](const std::filesystem::path& file) {
      return exists(file) ? InputFile(file).read_all(INT32_MAX) : "";
    };
    Backup backup{.cluster_file = *file().bytes,
                  .archives = {{}, {}},
                  .registry = content_of(directory().registry_path())};
    backup.ledger_entries = binding::Ledger(directory().ledger_path()).entries();
    backup.ledger = content_of(directory().ledger_path());
    return backup;
  }

  void keep_only_the_authority() const {
    const wire::SigningKey authority = directory().authority();
    std::filesystem::remove_all(directory().root());
    make_folders(directory().root());
    directory().write_authority(authority);
  }

  struct Options {
    std::optional<cluster::ClusterFile> given;
    std::vector<cluster::Node> nodes;
    std::vector<std::string> erased;
  };
  Lineage restore(const Backup& backup, const Options& options) const {
    const Paths given(options.given ? 1 : 0, path("given"));
    if (options.given) replace_file(given.front(), *options.given->bytes, Readers::kAll);
    furnish(directory(), backup, given);
    admin::Publication next(directory());
    Lineage lineage = catch_up(next, backup, given, path("restored"));
    backup::restore(next, backup, options.nodes.empty() ? lineage.nodes : options.nodes, options.erased,
                    path("restored"));
    next.publish(admin::Risk::kAccept);
    return lineage;
  }

 private:
  ScratchFolder scratch_;
};

class Seeded : public testing::TestWithParam<int> {
 protected:
  std::size_t below(std::size_t bound) { return random_() % bound; }
  auto any_of(const auto& items) { return items[below(items.size())]; }

  std::mt19937_64 random_{static_cast<std::uint64_t>(GetParam())};
};

}  // namespace harborline::backup
