#include "region/holdings.h"

#include "base/codec.h"
#include "base/contains.h"
#include "base/error.h"
#include "region/keys.h"
#include "region/rhythm.h"
#include "schema/message.h"

namespace harborline::region {
namespace {

// The last steps of shown trust before a conviction are each over half a second of a lie, which a power cut
// would lose. Below the first of these, a fall by the second is synced. Finer writes more.
constexpr float kNearConviction = 0.7F;
constexpr float kFineStep = 0.04F;

bool has_fallen(const Held& held, const Stamp& stamp) {
  const float trust = held.dossier.trust;
  return !held.synced || stamp.trust < held.synced->trust ||
         (held.unsynced && trust < kNearConviction && trust < held.recorded_trust - kFineStep);
}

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

std::map<VehicleId, pb::SavedDossier> working_copies_in(const State& state) {
  const auto saved =
      schema::parse<pb::WorkingCopies>(value_of(state, kWorkingCopiesKey)).value_or(pb::WorkingCopies{});
  std::map<VehicleId, pb::SavedDossier> copies;
  for (Reader reader(schema::bytes_in(saved.rows())); !reader.rest().empty();) {
    VehicleId vehicle{};
    custody::Hop hop = 0;
    pb::SavedDossier copy;
    reader(vehicle, Varint{hop}, *copy.mutable_dossier());
    copy.set_hop(hop);
    copy.set_epoch(saved.epoch());
    copy.set_round(saved.round());
    if (reader.ok()) copies[vehicle] = std::move(copy);
  }
  return copies;
}

void Holdings::restore(const State& state, const custody::Custody& custody, bool doubted, Instant now) {
  awaited_until_ = now + kParkAfter;
  awaited_ = working_copies_in(state);
  loss_accepted_ = decode<WallTime>(value_of(state, {Table::kAcceptedLoss}));
  has_working_copies_ = state.contains(kWorkingCopiesKey);
  for (auto entry = state.lower_bound({Table::kDossier});
       entry != state.end() && entry->first.table == Table::kDossier; ++entry) {
    const VehicleId vehicle{entry->first.id};
    const auto record = schema::parse<pb::SavedDossier>(entry->second);
    const auto hop = custody.hop_of(vehicle);
    if (!record || !hop) throw Error("the stored dossier of vehicle {} can't be read", raw(vehicle));
    Held* held = add(vehicle, schema::bytes_in(record->dossier()), *hop, now);
    if (held == nullptr) continue;
    held->synced = held->dossier.stamp();
    held->recorded = true;
    held->doubted = doubted;
    resume_evidence(vehicle, *held, {record->epoch(), record->round()});
    allow_for_loss(held->dossier);
  }
}

void Holdings::allow_for_loss(trust::Dossier& dossier) const {
  if (loss_accepted_) dossier.skip_serials(*loss_accepted_);
}

bool Holdings::shows_closed(const FlagRecord& flag) const {
  const auto found = index_.find(flag.vehicle);
  if (found == index_.end() || !found->second->is_believed()) return false;
  return found->second->dossier.has_closed(flag.key());
}

Held* Holdings::find(VehicleId vehicle) {
  const auto found = index_.find(vehicle);
  return found == index_.end() ? nullptr : found->second;
}

Held* Holdings::add(VehicleId vehicle, ByteView stored, custody::Hop hop, Instant now) {
  auto dossier = stored.empty() ? trust::Dossier{} : trust::read_dossier(stored);
  if (!dossier) return nullptr;
  const float trust = dossier->trust;
  return index_[vehicle] =
             &(held_[vehicle] = {
                   .dossier = std::move(*dossier), .recorded_trust = trust, .hop = hop, .last_report = now});
}

// After a power cut, the working copy may be older than the record's, or from an earlier visit.
void Holdings::resume_evidence(VehicleId vehicle, Held& held,
                               std::pair<std::uint32_t, std::uint64_t> recorded_at) {
  const auto working = awaited_.extract(vehicle);
  if (working.empty()) return;
  const pb::SavedDossier& copy = working.mapped();
  if (copy.hop() != held.hop || std::pair(copy.epoch(), copy.round()) <= recorded_at) return;
  if (auto dossier = trust::read_dossier(schema::bytes_in(copy.dossier())))
    held.amend() = std::move(*dossier);
}

Held* Holdings::take_in(const custody::Received& received, custody::Hop hop, bool synced, Instant now) {
  if (Held* held = find(received.vehicle)) {
    if (const auto other = trust::read_dossier(received.dossier)) {
      held->amend() = received.is_later ? merged(*other, held->dossier) : merged(held->dossier, *other);
    } else {
      held->fall_behind(0);
    }
    held->hop = hop;
    held->recorded = false;
    return held;
  }
  Held* held = add(received.vehicle, received.dossier, hop, now);
  if (held == nullptr) {
    record(received.vehicle, received.dossier, hop, for_next_sync_);
    return nullptr;
  }
  if (synced) held->synced = held->dossier.stamp();
  resume_evidence(received.vehicle, *held, {});
  return held;
}

Holdings::Need Holdings::need(Instant now) const {
  Need most = Need::kNone;
  for (const auto& [vehicle, held] : held_) {
    const Stamp stamp = held.dossier.stamp();
    if (is_leaving(held, now) || has_fallen(held, stamp)) return Need::kThisRound;
    if (held.unsynced) most = std::max(most, Need::kCheckpoint);
    if (stamp != held.synced || !held.recorded || is_silent(held, now)) most = Need::kOnBeat;
  }
  return most;
}

std::size_t Holdings::send_off(fusion::Engine& engine, custody::Custody& custody, Instant now) {
  std::size_t handed_off = 0;
  for (auto item = held_.begin(); item != held_.end();) {
    auto& [vehicle, held] = *item;
    const bool is_superseded = custody.is_superseded(vehicle);
    if (is_superseded || !is_leaving(held, now)) held.leaving.reset();
    if (!held.leaving && !is_superseded && !is_silent(held, now)) {
      ++item;
      continue;
    }
    engine.close(vehicle);
    // This region may not hear of its next flag, nor have used one that this very sync raises.
    engine.expire_by(vehicle, now + kForeignLease);
    if (held.leaving) {
      custody.release(vehicle, trust::stored(held.dossier), held.leaving->to, now);
      ++handed_off;
    } else {
      custody.park(vehicle, trust::stored(held.dossier), now);
    }
    for_next_sync_.push_back({synced_dossier_key(vehicle), std::nullopt});
    index_.erase(vehicle);
    item = held_.erase(item);
  }
  return handed_off;
}

void Holdings::prepare_sync(bool checkpoint, custody::Custody& custody, Changes& out) {
  std::ranges::move(std::exchange(for_next_sync_, {}), std::back_inserter(out));
  for (auto& [vehicle, held] : held_) {
    const Stamp stamp = held.dossier.stamp();
    if (held.recorded && stamp == held.synced && !has_fallen(held, stamp) && !(checkpoint && held.unsynced))
      continue;
    if (stamp.flags > 0 && (!held.recorded || !held.synced || stamp.flags > held.synced->flags))
      custody.note_flagged(vehicle, stamp.version);
    if (durable_) record(vehicle, trust::stored(held.dossier), held.hop, out);
    held.proposed = stamp;
    held.recorded_trust = held.dossier.trust;
    held.recorded = true;
    held.unsynced = false;
  }
}

void Holdings::synced() {
  for (auto& [vehicle, held] : held_) {
    if (held.proposed) held.synced = std::exchange(held.proposed, std::nullopt);
  }
}

void Holdings::prepare_round(Instant now, Changes& out) {
  if (!durable_) return;
  if (now >= awaited_until_) awaited_.clear();
  thread_local Bytes rows;
  rows.clear();
  Writer writer(rows);
  for (auto& [vehicle, held] : held_) {
    if (!held.unsynced) continue;
    if (held.working_copy.empty()) held.working_copy = trust::stored(held.dossier);
    writer(vehicle, Varint{held.hop}, held.working_copy);
  }
  for (const auto& [vehicle, copy] : awaited_) {
    custody::Hop hop = copy.hop();
    writer(vehicle, Varint{hop}, copy.dossier());
  }
  pb::WorkingCopies saved;
  saved.set_epoch(raw(epoch_));
  saved.set_round(round_++);
  saved.set_rows(rows.data(), rows.size());
  if (std::exchange(has_working_copies_, !rows.empty()) || !rows.empty())
    out.push_back({kWorkingCopiesKey, rows.empty() ? std::nullopt : std::optional(schema::serialize(saved))});
}

void Holdings::record(VehicleId vehicle, ByteView dossier, custody::Hop hop, Changes& out) const {
  pb::SavedDossier saved;
  saved.set_dossier(dossier.data(), dossier.size());
  saved.set_hop(hop);
  saved.set_epoch(raw(epoch_));
  saved.set_round(round_);
  out.push_back({synced_dossier_key(vehicle), schema::serialize(saved)});
}

}  // namespace harborline::region
