#include "region/holdings.h"

#include "base/codec.h"
#include "base/error.h"
#include "judge/merging.h"
#include "region/keys.h"
#include "region/rhythm.h"

namespace harborline::region {
namespace {

bool is_leaving(const Resident& resident, Instant now) {
  return resident.leaving && now - resident.leaving->heard < kJustHeard && !resident.quarantined;
}

bool is_silent(const Resident& resident, Instant now) {
  return now - resident.last_report >= kParkAfter && !resident.quarantined;
}

judge::Dossier merged(judge::Dossier later, const judge::Dossier& earlier) {
  const std::uint64_t version = later.version;
  later.merge_flags(earlier);
  // Both may have been shown, and a version names one stamp.
  if (earlier.version >= version && earlier.stamp() != later.stamp())
    later.version = std::max(later.version, earlier.version + 1);
  return later;
}

}  // namespace

bool Resident::lacks(const Stamp& known) const {
  const Stamp own = synced.value_or(dossier.stamp());
  return !dossier.behind && known.version >= own.version && known != own && known != proposed &&
         known != dossier.stamp();
}

Bytes merge_copies(ByteView later, ByteView earlier) {
  const auto winner = judge::read_dossier(later);
  const auto loser = judge::read_dossier(earlier);
  if (winner && loser) return judge::stored(merged(*winner, *loser));
  const ByteView unreadable = winner ? earlier : later;
  return {unreadable.begin(), unreadable.end()};
}

void Holdings::restore(const State& state, const custody::Custody& custody, bool quarantined, Instant now) {
  loss_accepted_ = decode<WallTime>(value_of(state, {Table::kAcceptedLoss}));
  for (const auto& [key, stored] : entries_of(state, Table::kDossier)) {
    const VehicleId vehicle{key.id};
    if (stored.empty() || !custody.hop_of(vehicle))
      throw Error("the stored dossier of vehicle {} can't be read", raw(vehicle));
    Resident* resident = add(vehicle, stored, now);
    if (resident == nullptr) continue;
    resident->synced = resident->dossier.stamp();
    resident->recorded = true;
    resident->quarantined = quarantined;
    allow_for_loss(resident->dossier);
  }
}

void Holdings::allow_for_loss(judge::Dossier& dossier) const {
  if (loss_accepted_) dossier.skip_serials(*loss_accepted_);
}

bool Holdings::shows_closed(const FlagRecord& flag) const {
  const auto found = residents_.find(flag.vehicle);
  if (found == residents_.end() || !found->second.is_believed()) return false;
  return found->second.dossier.has_closed(flag.key());
}

Resident* Holdings::find(VehicleId vehicle) {
  const auto found = residents_.find(vehicle);
  return found == residents_.end() ? nullptr : &found->second;
}

Resident* Holdings::add(VehicleId vehicle, ByteView stored, Instant now) {
  auto dossier = stored.empty() ? judge::Dossier{} : judge::read_dossier(stored);
  if (!dossier) return nullptr;
  const auto [entry, is_new] = residents_.try_emplace(vehicle);
  invariant(is_new, "a region holds one dossier of a vehicle");
  entry->second = {.dossier = std::move(*dossier), .last_report = now};
  const std::pair own(vehicle, &entry->second);
  order_.insert(std::ranges::lower_bound(order_, own), own);
  return own.second;
}

Resident* Holdings::take_in(const custody::Received& received, bool synced, Instant now) {
  if (Resident* resident = find(received.vehicle)) {
    if (const auto other = judge::read_dossier(received.dossier)) {
      resident->amend() =
          received.is_later ? merged(*other, resident->dossier) : merged(resident->dossier, *other);
    } else {
      judge::begin_probation(resident->amend());
      resident->synced = resident->proposed = std::nullopt;
    }
    resident->recorded = false;
    return resident;
  }
  Resident* resident = add(received.vehicle, received.dossier, now);
  if (resident == nullptr) {
    for_next_sync_.push_back({synced_dossier_key(received.vehicle), received.dossier});
    return nullptr;
  }
  if (synced) resident->synced = resident->dossier.stamp();
  return resident;
}

std::size_t Holdings::send_off(Panel& panel, custody::Custody& custody, const std::set<VehicleId>& erased,
                               Instant now) {
  std::size_t handed_off = 0;
  std::erase_if(order_, [&](const auto& entry) {
    const VehicleId vehicle = entry.first;
    Resident& resident = *entry.second;
    const bool is_superseded =
        custody.is_superseded(vehicle) && (custody.is_home(vehicle) || !resident.quarantined);
    if (is_superseded || !is_leaving(resident, now)) resident.leaving.reset();
    // The alarm names only dossiers that are held, so one that waits for an operator is not parked. It waits
    // at its home, since anywhere else it may be an old copy, which no order reaches.
    const bool awaits_operator = resident.dossier.behind && !is_superseded && !erased.contains(vehicle);
    const bool stays = (awaits_operator && custody.is_home(vehicle)) || !is_silent(resident, now);
    if (!resident.leaving && !is_superseded && stays) return false;
    panel.close(vehicle);
    // This region may not hear of its next flag, nor have used one that this very sync raises.
    panel.expire_by(vehicle, now + kForeignLease);
    if (resident.leaving) {
      custody.release(vehicle, judge::stored(resident.dossier), resident.leaving->to, now);
      ++handed_off;
    } else if (awaits_operator) {
      custody.release(vehicle, judge::stored(resident.dossier), custody.home(vehicle), now);
    } else {
      custody.park(vehicle, judge::stored(resident.dossier), now);
    }
    for_next_sync_.push_back({synced_dossier_key(vehicle), std::nullopt});
    residents_.erase(vehicle);
    return true;
  });
  return handed_off;
}

record::Rows Holdings::take_changed_rows() {
  record::Rows rows;
  for (const auto& [vehicle, resident] : order_) {
    if (record::Row row = judge::row_of(resident->dossier); row != resident->shared)
      rows[vehicle] = resident->shared = std::move(row);
  }
  return rows;
}

void Holdings::prepare_sync(custody::Custody& custody, Changes& out) {
  std::ranges::move(std::exchange(for_next_sync_, {}), std::back_inserter(out));
  for (const auto& [vehicle, resident] : order_) {
    const Stamp stamp = resident->dossier.stamp();
    if (resident->recorded && stamp == resident->synced && !resident->unsynced) continue;
    if (stamp.flags > 0 &&
        (!resident->recorded || !resident->synced || stamp.flags > resident->synced->flags))
      custody.note_flagged(vehicle, stamp.version);
    if (durable_) out.push_back({synced_dossier_key(vehicle), judge::stored(resident->dossier)});
    resident->proposed = stamp;
    resident->recorded = true;
    resident->unsynced = false;
  }
}

Changes Holdings::draft(const std::set<VehicleId>& apart_from) const {
  Changes changes;
  for (const auto& [vehicle, resident] : order_) {
    if (resident->recorded && resident->unsynced && !apart_from.contains(vehicle))
      changes.push_back({synced_dossier_key(vehicle), judge::stored(resident->dossier)});
  }
  return changes;
}

void Holdings::synced() {
  for (const auto& [vehicle, resident] : order_) {
    if (resident->proposed) resident->synced = std::exchange(resident->proposed, std::nullopt);
  }
}

}  // namespace harborline::region
