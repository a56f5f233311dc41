#include "backup/taking.h"

#include <thread>

#include "admin/level_rows.h"
#include "backup/flag_rows.h"
#include "backup/region_reader.h"
#include "binding/ledger.h"
#include "cluster/revocations.h"

namespace harborline::backup {
namespace {

constexpr Duration kStatusTimeout = 2s;

std::string content_of(const std::filesystem::path& path) {
  return std::filesystem::exists(path) ? InputFile(path).read_all(INT32_MAX) : "";
}

std::vector<cluster::Erasure> readmissions_in(const cluster::Cluster& cluster) {
  std::vector<cluster::Erasure> erasures = cluster::erasures_in(cluster);
  std::erase_if(erasures, [](const cluster::Erasure& each) { return each.before == WallTime::max(); });
  return erasures;
}

// A node that has the file gives no records until it has carried out its erasures.
void await_file(link::OperatorClient& client, Duration patience) {
  constexpr Duration kPollGap = 20ms;
  const auto has_it = [&](const auto& entry) { return entry.second.edition == client.file().edition; };
  for (const Instant deadline = read_clocks().mono + patience;
       !std::ranges::all_of(client.announcements(), has_it); std::this_thread::sleep_for(kPollGap)) {
    if (read_clocks().mono >= deadline) return;
  }
}

// 0.7.0 would restore such a backup with no alarm and no probation.
void require_no_loss(const std::map<NodeId, host::StatusReply>& statuses) {
  for (const auto& [node, status] : statuses) {
    const auto loss = std::ranges::find(status.rollbacks, true, &host::Rollback::lacks_commits);
    if (loss != status.rollbacks.end())
      throw Error("region {} can't be backed up: it has lost records: see `harborline status`",
                  region_name(loss->region));
  }
}

}  // namespace

Backup take_backup(const cluster::Directory& directory, Duration patience) {
  Backup backup{.began = read_clocks().wall};
  link::OperatorClient client(directory);
  client.require_any_node();
  client.require_allowed(host::AskRecords{});
  RegionReader reader(client, patience);
  // A restore does not repeat the erasure of a vehicle that the backup's cluster file has admitted again.
  for (auto known = readmissions_in(*client.cluster());; backup = {.began = backup.began}) {
    if (!known.empty()) await_file(client, patience);
    gather(reader, client.cluster()->city->region_count(), backup);
    const cluster::ClusterFile file = client.file();
    backup.cluster_file = *file.bytes;
    const auto latest = readmissions_in(*file.cluster);
    if (std::exchange(known, latest) == latest) break;
  }
  const auto statuses = client.statuses(kStatusTimeout);
  if (client.cluster()->format >= kFormatOfRows) {
    backup.rows = client.level_rows(statuses, patience).rows;
  } else {
    require_no_loss(statuses);
  }
  backup.highest_epoch = reader.highest_epoch();

  const FileHandle no_publication = cluster::lock(directory.root());
  backup.registry = content_of(directory.registry_path());
  // Opening it undoes what a `bind` that was cut short has left.
  if (std::filesystem::exists(directory.ledger_path()))
    backup.ledger_entries = binding::Ledger(directory.ledger_path()).entries();
  backup.ledger = content_of(directory.ledger_path());
  return backup;
}

void give_every_node_rows(const cluster::Directory& directory, const admin::Survey& survey,
                          Duration patience) {
  link::OperatorClient client(directory);
  client.require_allowed(host::AskRecords{});
  RegionReader reader(client, patience);
  Backup records;
  gather(reader, survey.regions.size(), records);
  admin::level_rows(client, survey, rows_in(records));
}

}  // namespace harborline::backup
