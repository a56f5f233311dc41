#include "backup/taking.h"

#include "backup/region_reader.h"
#include "binding/ledger.h"

namespace harborline::backup {
namespace {

std::string content_of(const std::filesystem::path& path) {
  return std::filesystem::exists(path) ? InputFile(path).read_all(INT32_MAX) : "";
}

}  // namespace

Backup take_backup(const cluster::Directory& directory, Duration patience) {
  Backup backup{.began = read_clocks().wall};
  link::OperatorClient client(directory);
  client.require_any_node();
  client.require_allowed(host::AskRecords{});
  RegionReader reader(client, patience);
  gather(reader, client.cluster()->city->region_count(), backup);
  backup.highest_epoch = reader.highest_epoch();
  backup.cluster_file = *client.file().bytes;

  const FileHandle no_publication = cluster::lock(directory.root());
  backup.registry = content_of(directory.registry_path());
  // Opening it undoes what a `bind` that was cut short has left.
  if (std::filesystem::exists(directory.ledger_path()))
    backup.ledger_entries = binding::Ledger(directory.ledger_path()).entries();
  backup.ledger = content_of(directory.ledger_path());
  return backup;
}

}  // namespace harborline::backup
