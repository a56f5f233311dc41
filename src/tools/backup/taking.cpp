#include "backup/taking.h"

#include <thread>

#include "admin/survey_text.h"
#include "backup/losses.h"
#include "backup/region_reader.h"
#include "binding/ledger.h"
#include "cluster/registry.h"
#include "cluster/revocations.h"

namespace harborline::backup {
namespace {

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

void require_no_loss(const Backup& backup, const cluster::Directory& directory,
                     const cluster::Cluster& cluster) {
  std::vector<VehicleId> vehicles = losses_in(backup).unmended;
  // No order can mend these. The backup has their flags' outcomes, and a restore gives them no weight.
  for (const VehicleId erased : cluster::erased_in(cluster)) std::erase(vehicles, erased);
  if (vehicles.empty()) return;
  cluster::Registry registry(directory, cluster);
  std::vector<std::string> names(vehicles.size());
  std::ranges::transform(vehicles, names.begin(), [&](VehicleId each) { return registry.name_of(each); });
  throw Error(
      "the dossiers of {} have lost records, so the cluster can't be backed up. `harborline vouch "
      "--all-stuck` puts "
      "their flags back. Check any that is still named after that, and use `harborline dossier VEHICLE "
      "--restore REASON`",
      admin::some_of(names));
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
  require_no_loss(backup, directory, *client.cluster());
  backup.highest_epoch = reader.highest_epoch();

  const FileHandle no_publication = cluster::lock(directory.root());
  backup.registry = content_of(directory.registry_path());
  // Opening it undoes what a `bind` that was cut short has left.
  if (std::filesystem::exists(directory.ledger_path()))
    backup.ledger_entries = binding::Ledger(directory.ledger_path()).entries();
  backup.ledger = content_of(directory.ledger_path());
  return backup;
}

}  // namespace harborline::backup
