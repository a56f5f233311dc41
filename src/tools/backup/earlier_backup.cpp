#include "backup/earlier_backup.h"

#include "admin/last_copy.h"
#include "base/error.h"
#include "binding/bind.h"
#include "cluster/cluster_codec.h"
#include "cluster/cluster_file.h"
#include "schema/stored_flags.h"

namespace harborline::backup {
namespace {

std::vector<admin::RecordMark> marks_in(const Backup& backup, const wire::PublicKey& authority) {
  using enum admin::RecordMark::Kind;
  std::vector<admin::RecordMark> marks;
  for (const cluster::Act& act :
       cluster::whole_history(*cluster::open_cluster(backup.cluster_file, authority).cluster))
    marks.push_back({kAct, kNoRegion, act.time});
  for (std::size_t index = 0; index < backup.archives.size(); ++index) {
    const auto region = static_cast<RegionId>(index);
    for (const auto& [key, value] : backup.archives[index]) {
      if (const auto clip = key.table == Table::kFlag ? schema::read_flag(key, value) : std::nullopt)
        marks.push_back({kFlag, region, clip->flag.time, {clip->flag.vehicle}});
      if (const auto event =
              key.table == Table::kClearance ? schema::read_flag_event(key, value) : std::nullopt)
        marks.push_back({kDecision, region, event->time, {event->vehicle}});
    }
  }
  return marks;
}

// A ledger that was begun again soon has as many entries.
bool has_lost_bindings(const Backup& earlier, const Backup& backup, const wire::PublicKey& authority) {
  const auto losses_before = [&](const Backup& one) {
    return std::ranges::count(
        cluster::whole_history(*cluster::open_cluster(one.cluster_file, authority).cluster),
        binding::kLedgerRestored, &cluster::Act::kind);
  };
  return earlier.ledger_entries > backup.ledger_entries ||
         (earlier.ledger_entries > 0 && losses_before(earlier) != losses_before(backup));
}

}  // namespace

void keep_if_last_copy(const std::filesystem::path& file, const Backup& backup,
                       const cluster::Cluster& cluster) {
  std::optional<Backup> earlier;
  bool has_more = true;  // As one of another cluster has.
  try {
    earlier = read_backup(file);
    has_more = has_lost_bindings(*earlier, backup, cluster.authority) ||
               admin::has_lost_any(marks_in(*earlier, cluster.authority), marks_in(backup, cluster.authority),
                                   cluster);
  } catch (const Error&) {
    if (!earlier) return;  // No restore could use it.
  }
  if (has_more) admin::keep_aside(file);
}

}  // namespace harborline::backup
