// A region's part as the home of dossiers. Two copies of one meet here only after a region was rolled back.
// The higher hop then wins, and takes on the other's flags.
#include "base/codec.h"
#include "custody/custody.h"
#include "custody/limits.h"
#include "schema/message.h"

namespace harborline::custody {
namespace {

// Beside kDoubtKey, since 0.7.0 passes over the keys of that table. Its value is the later copy's hop.
constexpr std::uint64_t kFirstDisplaced = kDoubtKey.id + 1;
Key displaced_key(RegionId holder, VehicleId vehicle) {
  return {kDoubtKey.table, kFirstDisplaced + raw(holder), raw(vehicle)};
}

}  // namespace

// One that can't be read is never at hand, so that its vehicle is never taken for a newcomer.
bool Custody::fetch(VehicleId vehicle) {
  if (!shelf_ || home(vehicle) != self_ || homes_.contains(vehicle)) return true;
  const std::optional<ByteView> stored = shelf_({Table::kParked, raw(vehicle)});
  if (!stored || stored->empty()) return stored.has_value();
  std::optional<pb::Home> record = schema::parse<pb::Home>(*stored);
  if (!record || record->has_holder() || record->dossier().empty()) return false;
  homes_[vehicle] = std::move(*record);
  parked_.insert(vehicle);
  return true;
}

void Custody::leave_parked_to_shelf() {
  if (!shelf_) return;
  absl::erase_if(parked_, [this](VehicleId vehicle) {
    return !writes_.contains({Table::kParked, raw(vehicle)}) && !searches_.contains(vehicle) &&
           homes_.erase(vehicle) > 0;
  });
}

std::optional<Received> Custody::wake(VehicleId vehicle, bool create, Epoch enrolled_in) {
  if (home(vehicle) != self_ || !fetch(vehicle)) return std::nullopt;
  const auto found = homes_.find(vehicle);
  if (found == homes_.end() ? !create : found->second.has_holder()) return std::nullopt;
  return take_up(vehicle, enrolled_in);
}

ByteView Custody::parked(VehicleId vehicle) const {
  const auto found = homes_.find(vehicle);
  return found == homes_.end() ? ByteView{} : schema::bytes_in(found->second.dossier());
}

bool Custody::is_superseded(VehicleId vehicle) const {
  if (!is_home(vehicle)) return superseded_.contains(vehicle);
  return residents_.contains(vehicle) && towards_holder(vehicle).value_or(self_) != self_;
}

// A vehicle that was enrolled since the doubt began had no dossier to lose.
Received Custody::take_up(VehicleId vehicle, Epoch enrolled_in) {
  const pb::Home parked = std::exchange(homes_[vehicle], {});
  hold(vehicle, parked.hop() + 1, true);
  return Received{vehicle, Bytes(parked.dossier().begin(), parked.dossier().end()), true,
                  std::max(Epoch{parked.doubt()}, enrolled_in) < doubt_};
}

void Custody::point_to(RegionId holder, VehicleId vehicle, Hop hop) {
  pb::Home& record = homes_[vehicle];
  if (!record.dossier().empty() && holder != self_) {
    note_rollback();
    send(vehicle, record.hop(), pb::Parcel::MERGE, schema::bytes_in(record.dossier()), holder);
  }
  if (record.holder() != raw(holder)) note_displaced(vehicle, hop);
  record.set_hop(hop);
  record.set_holder(raw(holder));
  record.clear_flagged_version();
  store_home(vehicle);
}

void Custody::keep_parked(VehicleId vehicle, Hop hop, ByteView dossier) {
  pb::Home& record = homes_[vehicle];
  const ByteView kept = schema::bytes_in(record.dossier());
  const bool is_later = hop > record.hop();
  if (!is_later || !kept.empty()) note_rollback();
  record.set_dossier(kept.empty()
                         ? schema::field_of(dossier)
                         : schema::field_of(is_later ? merge_(dossier, kept) : merge_(kept, dossier)));
  if (is_later) {
    note_displaced(vehicle, hop);
    record.set_hop(hop);
    record.set_doubt(raw(doubt_));
    record.clear_holder();
    record.clear_flagged_version();
  } else if (record.has_holder() && is_peer(record.holder())) {
    send(vehicle, hop, pb::Parcel::MERGE, dossier, static_cast<RegionId>(record.holder()));
  }
  store_home(vehicle);
}

void Custody::store_home(VehicleId vehicle) {
  const pb::Home& record = homes_.at(vehicle);
  const bool is_parked = !record.has_holder();
  const bool has_moved = is_parked ? parked_.insert(vehicle).second : parked_.erase(vehicle) > 0;
  if (has_moved) writes_[{is_parked ? Table::kHome : Table::kParked, raw(vehicle)}] = std::nullopt;
  writes_[{is_parked ? Table::kParked : Table::kHome, raw(vehicle)}] = schema::serialize(record);
}

// No two regions hold one hop, and none holds the hop at which a dossier is parked.
bool Custody::is_rival(RegionId from, const pb::Claim& claim) const {
  const pb::Home& record = homes_.at(VehicleId{claim.vehicle()});
  return claim.hop() == record.hop() && (!record.has_holder() || record.holder() != raw(from));
}

// The rival is told of a later hop, so it parks its copy. That takes on the flags of the parked one, or
// displaces the other holder's.
void Custody::recall_rival(RegionId from, VehicleId vehicle) {
  note_rollback();
  doubt_pointers();
  const pb::Home& record = homes_.at(vehicle);
  open_.noted[{from, vehicle}] = claim_of(vehicle, record.hop() + 1, record.flagged_version());
}

void Custody::on_notice(RegionId from, const pb::Claim& claim) {
  const VehicleId vehicle{claim.vehicle()};
  if (home(vehicle) != self_ || !fetch(vehicle)) return;
  if (!homes_.contains(vehicle) || claim.hop() > homes_.at(vehicle).hop())
    point_to(from, vehicle, claim.hop());
  if (is_rival(from, claim)) return recall_rival(from, vehicle);
  if (is_superseded(vehicle)) note_rollback();
  pb::Home& record = homes_.at(vehicle);
  if (claim.hop() == record.hop() && claim.flagged_version() > record.flagged_version()) {
    record.set_flagged_version(claim.flagged_version());
    store_home(vehicle);
  }
  open_.noted[{from, vehicle}] = claim_of(vehicle, record.hop(), record.flagged_version());
}

void Custody::on_still_resident(RegionId from, const pb::Claim& claim) {
  if (!fetch(VehicleId{claim.vehicle()})) return;
  const auto record = homes_.find(VehicleId{claim.vehicle()});
  if (record == homes_.end() || claim.hop() > record->second.hop() || is_rival(from, claim))
    on_notice(from, claim);
}

void Custody::send_reminders() {
  ClaimBook due;
  for (const auto& [vehicle, record] : homes_) {
    if (record.flagged_version() > 0 && record.has_holder() && is_peer(record.holder())) {
      due[{static_cast<RegionId>(record.holder()), vehicle}] =
          claim_of(vehicle, record.hop(), record.flagged_version());
    }
  }
  send_claims(due, &pb::Letter::mutable_reminder);
}

void Custody::restore_displaced(const State& synced) {
  for (const auto& [key, value] : entries_of(synced, kDoubtKey.table)) {
    const auto later = decode<Hop>(value);
    if (key.id < kFirstDisplaced || !is_peer(key.id - kFirstDisplaced) || !later) continue;
    const VehicleId vehicle{key.part};
    displaced_[{static_cast<RegionId>(key.id - kFirstDisplaced), vehicle}] = {claim_of(vehicle, *later, 0),
                                                                              Instant::min()};
  }
  doubts_pointers_ = doubt_ != Epoch{};
}

void Custody::note_displaced(VehicleId vehicle, Hop later) {
  const pb::Home& record = homes_.at(vehicle);
  if (!doubts_pointers_ || !record.has_holder() || !is_peer(record.holder())) return;
  const auto holder = static_cast<RegionId>(record.holder());
  displaced_[{holder, vehicle}] = {claim_of(vehicle, later, 0), Instant::min()};
  writes_[displaced_key(holder, vehicle)] = encode(later);
}

void Custody::tell_displaced(Instant now) {
  ClaimBook due;
  for (auto& [about, waiting] : displaced_) {
    if (now < waiting.send_at) continue;
    due[about] = waiting.claim;
    waiting.send_at = now + kRenoticeAfter;
  }
  send_claims(due, &pb::Letter::mutable_displaced);
}

// While a transfer to that region is open, the old copy may be on its way there.
void Custody::on_given_up(RegionId from, const pb::Claim& claim) {
  const auto found = displaced_.find({from, VehicleId{claim.vehicle()}});
  if (found == displaced_.end() || found->second.claim.hop() != claim.hop() || !channel(from).idle()) return;
  writes_[displaced_key(from, found->first.second)] = std::nullopt;
  displaced_.erase(found);
}

}  // namespace harborline::custody
