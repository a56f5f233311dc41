#include "backup/restoring.h"

#include <absl/strings/str_split.h>

#include "admin/erasure.h"
#include "admin/founding.h"
#include "admin/membership.h"
#include "admin/side_by_side.h"
#include "backup/flag_rows.h"
#include "base/cores.h"
#include "base/replace_file.h"
#include "base/utc.h"
#include "binding/bind.h"
#include "cluster/ending.h"
#include "cluster/revocations.h"
#include "custody/custody.h"
#include "host/eraser.h"
#include "host/erasure.h"
#include "judge/merging.h"
#include "link/row_book.h"
#include "model/incarnation.h"
#include "node/row_file.h"
#include "region/archive.h"
#include "region/erasure.h"
#include "region/format.h"
#include "region/frame_number.h"
#include "region/region.pb.h"
#include "replica/doubt.h"
#include "schema/message.h"
#include "wire/key_file.h"

namespace harborline::backup {
namespace {

// The new cluster file must outrank any that the old nodes had, and gateways' bindings are numbered by it.
constexpr std::uint64_t kVersionLeap = 1'000'000;

cluster::ClusterFile opened(ByteView bytes, const wire::PublicKey& authority, const std::string& name) try {
  return cluster::open_cluster({bytes.begin(), bytes.end()}, authority);
} catch (const Error& error) {
  throw Error("{}: {}", name, error.what());
}

cluster::ClusterFile opened(const std::filesystem::path& path, const wire::PublicKey& authority) {
  return opened(schema::bytes_in(InputFile(path).read_all(cluster::kMaxJoinedFileBytes)), authority, path);
}

// Each region has had half a band at least since the backup.
std::uint32_t incarnation_after(const cluster::Cluster& cluster, const Backup& backup) {
  const Epoch reached{raw(backup.highest_epoch) + raw(first_epoch_of(1)) / 2};
  const std::uint32_t incarnation = std::max(cluster.incarnation, incarnation_of(reached)) + 1;
  if (raw(first_epoch_of(incarnation)) >> region::kEpochBits != 0)
    throw Error("the cluster has been restored {} times, and its frame numbers allow no more",
                incarnation - 1);
  return incarnation;
}

// An operator may have held or confirmed a flag since, or its lie may have gone on. So none is worked off.
Bytes with_flags_held(VehicleId vehicle, const Bytes& stored, WallTime now, region::Archive& archive) {
  judge::Dossier dossier = judge::read_dossier(stored).value_or(judge::Dossier{});
  if (std::ranges::all_of(dossier.open_flags, &judge::OpenFlag::held_until_cleared)) return stored;
  for (judge::OpenFlag& flag : dossier.open_flags) {
    if (flag.held_until_cleared()) continue;
    flag.hold = HoldCause::kInterrupted;
    archive.add(FlagEvent{.vehicle = vehicle,
                          .serial = flag.serial,
                          .time = now,
                          .kind = FlagEventKind::kHeld,
                          .hold = flag.hold,
                          .first_serial = flag.serial,
                          .flags = {flag.key()}});
  }
  return judge::stored(dossier);
}

// Stripping holds the open flags, and a hold undoes a closing that did not see it. So the row comes first.
Bytes stripped(VehicleId vehicle, const Bytes& stored, const record::Rows& rows) {
  judge::Dossier dossier = judge::read_dossier(stored).value_or(judge::Dossier{});
  if (const auto row = rows.find(vehicle); row != rows.end()) judge::absorb(row->second, dossier);
  region::strip(dossier);
  return judge::stored(dossier);
}

// Even if they have been admitted again. With them are those whose erasure the backup may have interrupted.
std::set<VehicleId> erased_since(const cluster::Cluster& then, const cluster::Cluster& cluster) {
  std::set<VehicleId> erased = cluster::erased_in(then);
  for (const cluster::Act& act : cluster.history) {
    if (act.kind == cluster::kVehicleErased && act.nameless && !contains(then.history, act))
      erased.insert(*act.nameless);
  }
  return erased;
}

// Every dossier is parked at its home, so no transfer is under way, and no two regions have to agree.
admin::FirstRecords first_records(const Backup& backup, const cluster::Cluster& cluster,
                                  const record::Rows& rows, WallTime now) {
  const auto then = opened(backup.cluster_file, cluster.authority, "the backup's cluster file").cluster;
  const std::set<VehicleId> erased = erased_since(*then, cluster);
  // What the backup has of a vehicle that had been admitted again is from after its erasure, whatever the
  // clocks said.
  std::vector<cluster::Erasure> finished = cluster::erasures_in(*then);
  std::erase_if(finished, [&](const cluster::Erasure& each) { return erased.contains(each.vehicle); });
  std::vector<Changes> records(backup.archives.size());
  std::vector<region::Archive> archives;
  for (std::size_t index = 0; index < records.size(); ++index) {
    State archive(backup.archives[index].begin(), backup.archives[index].end());
    for (const VehicleId vehicle : erased) apply_changes(host::erasure_of(vehicle, archive), archive);
    archives.emplace_back(archive);
    // The accepted loss keeps a new flag from taking the id of one that is lost, and the doubt puts
    // every dossier on probation.
    records[index] = {{region::kFormatKey, encode(region::kFormat)},
                      {{Table::kAcceptedLoss}, encode(now)},
                      replica::doubt_from(first_epoch_of(cluster.incarnation))};
    if (!finished.empty()) records[index].push_back({region::kErasedKey, host::marks_of(finished)});
    for (const auto& [key, value] : archive) records[index].push_back({key, value});
  }
  for (const auto& [vehicle, stored] : backup.dossiers) {
    const std::size_t home = raw(custody::home_of(vehicle, records.size()));
    custody::pb::Home parked;
    parked.set_hop(1);
    parked.set_dossier(schema::field_of(erased.contains(vehicle)
                                            ? stripped(vehicle, stored, rows)
                                            : with_flags_held(vehicle, stored, now, archives[home])));
    records[home].push_back({{Table::kParked, raw(vehicle)}, schema::serialize(parked)});
  }

  admin::FirstRecords first{first_epoch_of(cluster.incarnation)};
  for (std::size_t index = 0; index < records.size(); ++index) {
    archives[index].prepare_sync([](const FlagRecord&) { return false; }, records[index]);
    first.by_region.push_back(std::move(records[index]));
  }
  return first;
}

// The directory and any node that answers may have flags and decisions from after the backup.
record::Rows rows_for(admin::Publication& next, const Backup& backup) {
  link::RowBook book(next.directory());
  book.keep_in_directory();
  book.merge(next.rows());
  book.merge(rows_in(backup));
  return book.table().all();
}

void list_own_operator(admin::Publication& next) {
  cluster::Cluster& draft = next.draft();
  const cluster::Directory& directory = next.directory();
  if (draft.operator_with(directory.operator_key().secret.public_key()) != nullptr) return;
  const cluster::MemberKey key{{wire::random_seed()}, draft.authority};
  directory.write_operator_key(key);
  draft.operators.push_back({fmt::format("restorer-{}", draft.incarnation), key.secret.public_key()});
  next.note(cluster::kOperatorAdded, draft.operators.back().name);
}

void leave_note(const cluster::Directory& directory, const std::filesystem::path& note_file) try {
  const std::string file = InputFile(directory.cluster_path()).read_all(cluster::kMaxJoinedFileBytes);
  replace_file(note_file, schema::bytes_in(file), Readers::kOwner);
} catch (const Error& error) {
  fmt::print(stderr, "{}. So only this directory knows that the backup has been restored.\n", error.what());
}

// It only grows, unless it is lost and begun again. So the directory's own lines stay, and come last.
void restore_registry(const std::filesystem::path& path, const Backup& backup) {
  const std::string own = exists(path) ? InputFile(path).read_all(INT32_MAX) : "";
  if (backup.registry.size() <= own.size()) return;
  const std::set<absl::string_view> saved = absl::StrSplit(backup.registry, '\n');
  std::string lines = backup.registry;
  for (const absl::string_view line : absl::StrSplit(own, '\n', absl::SkipWhitespace())) {
    if (!saved.contains(line)) lines += fmt::format("\n{}\n", std::string(line));
  }
  replace_file(path, schema::bytes_in(lines), Readers::kOwner);
}

void restore_ledger(const std::filesystem::path& path, const Backup& backup) {
  if (backup.ledger_entries == 0) return;
  const std::filesystem::path copy = path.string() + (exists(path) ? ".restoring" : "");
  replace_file(copy, schema::bytes_in(backup.ledger), Readers::kOwner);
  if (copy == path) return binding::Ledger(path, backup.began).commit();
  binding::Ledger(path).merge(copy, backup.began);
  std::filesystem::remove(copy);
}

}  // namespace

void furnish(const cluster::Directory& directory, const Backup& backup, const Paths& cluster_files) {
  const wire::PublicKey authority =
      wire::SigningKey(wire::read_key_file<wire::Seed>(directory.authority_path(), "authority")).public_key();
  cluster::ClusterFile file = opened(backup.cluster_file, authority, "the backup's cluster file");
  for (const std::filesystem::path& path : cluster_files) file = cluster::join(file, opened(path, authority));

  const FileHandle no_publication = cluster::lock(directory.root());
  if (!std::filesystem::exists(directory.operator_key_path()))
    directory.write_operator_key({{wire::random_seed()}, authority});
  if (!directory.has_cluster()) replace_file(directory.cluster_path(), *file.bytes, Readers::kAll);
  directory.keep(file);
}

Lineage catch_up(admin::Publication& next, const Backup& backup, const Paths& cluster_files,
                 const std::filesystem::path& note_file) {
  const wire::PublicKey authority = next.draft().authority;
  std::vector given{opened(backup.cluster_file, authority, "the backup's cluster file")};
  for (const std::filesystem::path& path : cluster_files) given.push_back(opened(path, authority));
  restore_registry(next.directory().registry_path(), backup);
  restore_ledger(next.directory().ledger_path(), backup);
  Lineage lineage = settle_lineage(
      next, given, exists(note_file) ? std::optional(opened(note_file, authority)) : std::nullopt);
  if (const auto path = next.directory().ledger_path(); exists(path))
    binding::take_withdrawals(binding::Ledger(path), next.draft());
  return lineage;
}

void restore(admin::Publication& next, const Backup& backup, const std::vector<cluster::Node>& nodes,
             const std::vector<std::string>& erased, const std::filesystem::path& note_file) {
  cluster::Cluster& draft = next.draft();
  draft.version += kVersionLeap;
  draft.format = std::max(draft.format, kFormatOfRows);  // An older one has no probation.
  draft.incarnation = incarnation_after(draft, backup);
  const WallTime now = std::max(read_clocks().wall, backup.began);
  cluster::end_incarnations(draft);
  next.note(cluster::kClusterRestored, "", loss_since(backup, now));
  next.once_stored([&directory = next.directory(), note_file] { leave_note(directory, note_file); });

  for (const std::string& name : erased) admin::erase_name(next, name, admin::Risk::kAccept);
  const std::vector<cluster::NodeFolder> folders = admin::replace_every_node(next, nodes);
  const record::Rows rows = rows_for(next, backup);
  const admin::FirstRecords first = first_records(backup, draft, rows, now);
  admin::side_by_side(folders.size(), available_cores(), [&](std::size_t index) {
    const cluster::NodeFolder& folder = folders[index];
    admin::write_genesis(folder, draft, first);
    node::RowFile::begin_with(folder.data_path(), draft.named(folder.name()).key, rows);
  });
  list_own_operator(next);
}

std::string loss_since(const Backup& backup, WallTime now) {
  return fmt::format("the records of flags and decisions from {} to {} are lost", utc_text(backup.began),
                     utc_text(now));
}

}  // namespace harborline::backup
