#include "region/holdings.h"

#include "base/codec.h"
#include "base/error.h"
#include "region/keys.h"
#include "region/rhythm.h"

namespace harborline::region {
namespace {

bool is_leaving(const Held& held, Instant now) {
  return held.leaving && now - held.leaving->heard < kJustHeard && !held.doubted;
}

bool is_silent(const Held& held, Instant now) {
  return now - held.last_report >= kParkAfter && !held.doubted;
}

trust::Dossier merged(trust::Dossier later, const trust::Dossier& earlier) {
  const std::uint64_t version = later.version;
  later.merge_flags(earlier);
  // Both may have been shown, and a version names one stamp.
  if (earlier.version >= version && earlier.stamp() != later.stamp())
    later.version = std::max(later.version, earlier.version + 1);
  return later;
}

}  // namespace

void Held::fall_behind(std::uint64_t later_version) {
  amend().behind = true;
  dossier.version = std::max(dossier.version, later_version) + 1;
}

bool Held::lacks(const Stamp& known) const {
  const Stamp own = synced.value_or(dossier.stamp());
  return !dossier.behind && known.version >= own.version && known != own && known != proposed &&
         known != dossier.stamp();
}

Bytes merge_copies(ByteView later, ByteView earlier) {
  const auto winner = trust::read_dossier(later);
  const auto loser = trust::read_dossier(earlier);
  if (winner && loser) return trust::stored(merged(*winner, *loser));
  const ByteView unreadable = winner ? earlier : later;
  return {unreadable.begin(), unreadable.end()};
}

void Holdings::restore(const State& state, const custody::Custody& custody, bool doubted, Instant now) {
  loss_accepted_ = decode<WallTime>(value_of(state, {Table::kAcceptedLoss}));
  for (const auto& [key, stored] : entries_of(state, Table::kDossier)) {
    const VehicleId vehicle{key.id};
    if (stored.empty() || !custody.hop_of(vehicle))
      throw Error("the stored dossier of vehicle {} can't be read", raw(vehicle));
    Held* held = add(vehicle, stored, now);
    if (held == nullptr) continue;
    held->synced = held->dossier.stamp();
    held->recorded = true;
    held->doubted = doubted;
    allow_for_loss(held->dossier);
  }
}

void Holdings::allow_for_loss(trust::Dossier& dossier) const {
  if (loss_accepted_) dossier.skip_serials(*loss_accepted_);
}

bool Holdings::shows_closed(const FlagRecord& flag) const {
  const auto found = held_.find(flag.vehicle);
  if (found == held_.end() || !found->second.is_believed()) return false;
  return found->second.dossier.has_closed(flag.key());
}

Held* Holdings::find(VehicleId vehicle) {
  const auto found = held_.find(vehicle);
  return found == held_.end() ? nullptr : &found->second;
}

Held* Holdings::add(VehicleId vehicle, ByteView stored, Instant now) {
  auto dossier = stored.empty() ? trust::Dossier{} : trust::read_dossier(stored);
  if (!dossier) return nullptr;
  const auto [entry, is_new] = held_.try_emplace(vehicle);
  entry->second = {.dossier = std::move(*dossier), .last_report = now};
  const std::pair own(vehicle, &entry->second);
  if (is_new) order_.insert(std::ranges::lower_bound(order_, own), own);
  return own.second;
}

Held* Holdings::take_in(const custody::Received& received, bool synced, Instant now) {
  if (Held* held = find(received.vehicle)) {
    if (const auto other = trust::read_dossier(received.dossier)) {
      held->amend() = received.is_later ? merged(*other, held->dossier) : merged(held->dossier, *other);
    } else {
      held->fall_behind(0);
    }
    held->recorded = false;
    return held;
  }
  Held* held = add(received.vehicle, received.dossier, now);
  if (held == nullptr) {
    for_next_sync_.push_back({synced_dossier_key(received.vehicle), received.dossier});
    return nullptr;
  }
  if (synced) held->synced = held->dossier.stamp();
  return held;
}

std::size_t Holdings::send_off(Panel& panel, custody::Custody& custody, Instant now) {
  std::size_t handed_off = 0;
  std::erase_if(order_, [&](const auto& entry) {
    const VehicleId vehicle = entry.first;
    Held& held = *entry.second;
    const bool is_superseded = custody.is_superseded(vehicle);
    if (is_superseded || !is_leaving(held, now)) held.leaving.reset();
    if (!held.leaving && !is_superseded && !is_silent(held, now)) return false;
    panel.close(vehicle);
    // This region may not hear of its next flag, nor have used one that this very sync raises.
    panel.expire_by(vehicle, now + kForeignLease);
    if (held.leaving) {
      custody.release(vehicle, trust::stored(held.dossier), held.leaving->to, now);
      ++handed_off;
    } else {
      custody.park(vehicle, trust::stored(held.dossier), now);
    }
    for_next_sync_.push_back({synced_dossier_key(vehicle), std::nullopt});
    held_.erase(vehicle);
    return true;
  });
  return handed_off;
}

void Holdings::prepare_sync(custody::Custody& custody, Changes& out) {
  std::ranges::move(std::exchange(for_next_sync_, {}), std::back_inserter(out));
  for (const auto& [vehicle, held] : order_) {
    const Stamp stamp = held->dossier.stamp();
    if (held->recorded && stamp == held->synced && !held->unsynced) continue;
    if (stamp.flags > 0 && (!held->recorded || !held->synced || stamp.flags > held->synced->flags))
      custody.note_flagged(vehicle, stamp.version);
    if (durable_) out.push_back({synced_dossier_key(vehicle), trust::stored(held->dossier)});
    held->proposed = stamp;
    held->recorded = true;
    held->unsynced = false;
  }
}

void Holdings::synced() {
  for (const auto& [vehicle, held] : order_) {
    if (held->proposed) held->synced = std::exchange(held->proposed, std::nullopt);
  }
}

}  // namespace harborline::region
