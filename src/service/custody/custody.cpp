// A region's part as the holder of dossiers.
#include "custody/custody.h"

#include "base/codec.h"
#include "base/error.h"
#include "schema/message.h"

namespace harborline::custody {
namespace {

// Far above any real count, and far enough below 2^64 that sums of them can't wrap.
constexpr std::uint64_t kMaxCount = std::uint64_t{1} << 60;

template <class Message>
Message read_stored(const Key& key, ByteView value) {
  std::optional<Message> stored = schema::parse<Message>(value);
  if (!stored) throw Error("custody record {} of table {} is unreadable", key.id, raw(key.table));
  return std::move(*stored);
}

}  // namespace

// Vehicle ids are hashes already.
RegionId home_of(VehicleId vehicle, std::size_t region_count) {
  return static_cast<RegionId>(raw(vehicle) % region_count);
}

void Custody::restore(const State& synced, Instant now) {
  next_reminders_ = now + kRemindEvery;
  if (synced.contains(kDoubtKey)) doubt_ = decode<Epoch>(synced.at(kDoubtKey)).value_or(Epoch{UINT32_MAX});
  for (const Table table :
       {Table::kResident, Table::kHome, Table::kParked, Table::kChannel, Table::kOutbox}) {
    if (table == Table::kParked && shelf_) continue;
    for (const auto& [key, value] : entries_of(synced, table)) restore(key, value, now);
  }
  restore_displaced(synced);
}

void Custody::restore(const Key& key, ByteView value, Instant now) {
  const VehicleId vehicle{key.id};
  const auto peer = static_cast<RegionId>(key.id);
  if (key.table == Table::kResident) {
    const pb::Holding& holding = residents_[vehicle] = read_stored<pb::Holding>(key, value);
    if (!holding.noted() && home(vehicle) != self_)
      unanswered_[vehicle] = {claim_of(vehicle, holding.hop(), holding.flagged_version()), now};
  } else if (key.table == Table::kHome || key.table == Table::kParked) {
    if (key.table == Table::kParked) parked_.insert(vehicle);
    const pb::Home& record = homes_[vehicle] = read_stored<pb::Home>(key, value);
    if (record.has_holder() ? record.holder() >= region_count_ : record.dossier().empty())
      throw Error("the home record of vehicle {} leads to no dossier", key.id);
  } else if (!is_peer(key.id)) {
    throw Error("custody records name region {}, which is not on this map", key.id);
  } else if (key.table == Table::kChannel) {
    channels_.try_emplace(peer, peer, read_stored<pb::Sequences>(key, value));
  } else {
    auto parcel = read_stored<pb::Parcel>(key, value);
    departures_.add(VehicleId{parcel.vehicle()}, peer, now);
    channel(peer).restore(std::move(parcel));
  }
}

void Custody::ask_homes_again(Instant now) {
  for (const auto& [vehicle, holding] : residents_) {
    if (home(vehicle) != self_)
      unanswered_[vehicle] = {claim_of(vehicle, holding.hop(), holding.flagged_version()), now};
  }
}

pb::Sequences Custody::settled_with(RegionId peer) const {
  const auto found = channels_.find(peer);
  return found == channels_.end() ? pb::Sequences{} : found->second.settled();
}

void Custody::amend_outboxes(const std::function<Bytes(ByteView)>& amend) {
  for (const RegionId peer : busy_) channels_.at(peer).amend_outbox(amend, writes_);
}

void Custody::release(VehicleId vehicle, ByteView dossier, RegionId to, Instant now) {
  invariant(is_peer(raw(to)), "a dossier is released to another region of the map");
  const Hop hop = let_go(vehicle) + 1;
  departures_.add(vehicle, to, now);
  send(vehicle, hop, pb::Parcel::HOLD, dossier, to);
  if (home(vehicle) == self_) point_to(to, vehicle, hop);
}

void Custody::park(VehicleId vehicle, ByteView dossier, Instant now) {
  const Hop hop = let_go(vehicle) + 1;
  if (home(vehicle) == self_) return keep_parked(vehicle, hop, dossier);
  departures_.add(vehicle, home(vehicle), now);
  send(vehicle, hop, pb::Parcel::PARK, dossier, home(vehicle));
}

void Custody::note_flagged(VehicleId vehicle, std::uint64_t version) {
  pb::Holding& holding = residents_.at(vehicle);
  if (version <= holding.flagged_version()) return;
  holding.set_flagged_version(version);
  holding.set_noted(home(vehicle) == self_);
  store_holding(vehicle);
}

Change Custody::as_flagged(VehicleId vehicle, std::uint64_t version) const {
  pb::Holding holding = residents_.at(vehicle);
  holding.set_flagged_version(std::max(version, holding.flagged_version()));
  holding.set_noted(home(vehicle) == self_);
  return {{Table::kResident, raw(vehicle)}, schema::serialize(holding)};
}

std::optional<Hop> Custody::hop_of(VehicleId vehicle) const {
  const auto resident = residents_.find(vehicle);
  return resident == residents_.end() ? std::nullopt : std::optional(resident->second.hop());
}

std::optional<RegionId> Custody::towards_holder(VehicleId vehicle) const {
  if (home(vehicle) != self_) return departures_.find(vehicle).value_or(home(vehicle));
  // A home updates its pointer when it releases, so the pointer is never older than a departure.
  const auto found = homes_.find(vehicle);
  if (found == homes_.end() || !found->second.has_holder()) return std::nullopt;
  return static_cast<RegionId>(found->second.holder());
}

std::optional<Received> Custody::receive(RegionId from, const pb::Letter& letter, Instant now) {
  if (!is_peer(raw(from))) return std::nullopt;
  if (letter.has_transfer()) return on_transfer(from, letter.transfer());
  if (letter.has_receipt() && letter.receipt() < kMaxCount) {
    if (channel(from).is_forgotten(letter.receipt())) note_rollback();
    channel(from).acknowledge(letter.receipt(), now, writes_, letters_);
  }
  for (const pb::Claim& claim : letter.notice().claims()) {
    if (claim.hop() < kMaxCount) on_notice(from, claim);
  }
  for (const pb::Claim& claim : letter.still_resident().claims()) {
    if (claim.hop() < kMaxCount) on_still_resident(from, claim);
  }
  for (const pb::Claim& claim : letter.noted().claims()) on_homes_word(from, claim, false);
  for (const pb::Claim& claim : letter.reminder().claims()) on_homes_word(from, claim, true);
  if (letter.has_displaced()) on_displaced(from, letter.displaced());
  for (const pb::Claim& claim : letter.given_up().claims()) on_given_up(from, claim);
  for (const pb::Search::Sought& sought : letter.search().sought()) on_search(from, sought, now);
  for (const pb::Search::Sought& sought : letter.absent().sought()) on_absent(from, sought, now);
  return std::nullopt;
}

void Custody::tick(Instant now) {
  absl::erase_if(busy_, [this](RegionId peer) { return channels_.at(peer).idle(); });
  for (const RegionId peer : busy_) channels_.at(peer).tick(now, letters_);
  send_due_notices(now);
  tell_displaced(now);
  continue_searches(now);
  departures_.expire(now);
  if (now < next_reminders_) return;
  next_reminders_ = now + kRemindEvery;
  send_reminders();
  remind_homes();
}

bool Custody::awaits_sync() const {
  return !open_.notices.empty() || !open_.noted.empty() || !open_.absent.empty() ||
         std::ranges::any_of(busy_, [this](RegionId peer) { return channels_.at(peer).awaits_sync(); });
}

void Custody::prepare_sync(Changes& out) {
  for (auto& [key, value] : writes_) out.push_back({key, std::move(value)});
  writes_.clear();
  for (const RegionId peer : busy_) channels_.at(peer).prepare_sync();
  pending_ = std::exchange(open_, {});
}

void Custody::synced(Instant now) {
  for (const RegionId peer : busy_) channels_.at(peer).synced(now, letters_);
  leave_parked_to_shelf();
  const Announcements safe = std::exchange(pending_, {});
  for (const auto& [about, claim] : safe.notices) {
    const auto resident = residents_.find(about.second);
    if (resident != residents_.end() && resident->second.hop() == claim.hop())
      unanswered_[about.second] = {claim, now};
  }
  send_due_notices(now);
  send_claims(safe.noted, &pb::Letter::mutable_noted);
  for (const auto& [to, absent] : safe.absent)
    *letters_.emplace_back(Letter{to}).body.mutable_absent() = absent;
}

Channel& Custody::channel(RegionId peer) {
  busy_.insert(peer);
  return channels_.try_emplace(peer, peer, pb::Sequences{}).first->second;
}

void Custody::hold(VehicleId vehicle, Hop hop, bool home_knows) {
  pb::Holding& holding = residents_[vehicle];
  superseded_.erase(vehicle);
  holding.set_hop(hop);
  holding.set_noted(home_knows || home(vehicle) == self_);
  store_holding(vehicle);
  if (home(vehicle) == self_) point_to(self_, vehicle, hop);
}

void Custody::store_holding(VehicleId vehicle) {
  const pb::Holding& holding = residents_.at(vehicle);
  writes_[{Table::kResident, raw(vehicle)}] = schema::serialize(holding);
  if (!holding.noted())
    open_.notices[{home(vehicle), vehicle}] = claim_of(vehicle, holding.hop(), holding.flagged_version());
}

// Its next holder will tell the home of a higher hop, so this one's notice is no longer needed.
Hop Custody::let_go(VehicleId vehicle) {
  const auto resident = residents_.extract(vehicle);
  invariant(!resident.empty(), "only its holder releases or parks a dossier");
  writes_[{Table::kResident, raw(vehicle)}] = std::nullopt;
  unanswered_.erase(vehicle);
  superseded_.erase(vehicle);
  return resident.mapped().hop();
}

void Custody::send(VehicleId vehicle, Hop hop, pb::Parcel::Purpose purpose, ByteView dossier, RegionId to) {
  pb::Parcel parcel;
  parcel.set_vehicle(raw(vehicle));
  parcel.set_hop(hop);
  parcel.set_purpose(purpose);
  parcel.set_dossier(schema::field_of(dossier));
  channel(to).push(std::move(parcel), writes_);
}

std::optional<Received> Custody::on_transfer(RegionId from, const pb::Transfer& transfer) {
  const pb::Parcel& parcel = transfer.parcel();
  const VehicleId vehicle{parcel.vehicle()};
  const ByteView dossier = schema::bytes_in(parcel.dossier());
  const bool well_formed = transfer.sequence() < kMaxCount && transfer.acknowledged() < transfer.sequence() &&
                           parcel.hop() < kMaxCount && !dossier.empty() &&
                           (parcel.purpose() != pb::Parcel::PARK || home(vehicle) == self_);
  if (!well_formed) return std::nullopt;
  // It will come again. A repeat of one that was accepted wants only its receipt.
  if (transfer.sequence() > channel(from).settled().accepted() && !fetch(vehicle)) return std::nullopt;
  if (channel(from).is_forgotten(transfer)) note_rollback();
  if (!channel(from).accept(transfer, writes_, letters_)) return std::nullopt;
  if (const auto watch = watches_.find(vehicle); watch != watches_.end()) watch->second.has_come = true;

  Received received{vehicle, Bytes(dossier.begin(), dossier.end())};
  if (const auto resident = residents_.find(vehicle); resident != residents_.end()) {
    note_rollback();
    received.is_later = parcel.hop() > resident->second.hop();
    if (received.is_later) hold(vehicle, parcel.hop(), false);
    return received;
  }
  if (parcel.purpose() == pb::Parcel::MERGE) return std::nullopt;  // The home keeps its copy.
  const auto known = homes_.find(vehicle);
  const bool home_has_another =
      known != homes_.end() && (!known->second.dossier().empty() || known->second.hop() >= parcel.hop());
  if (parcel.purpose() == pb::Parcel::PARK || home_has_another) {
    keep_parked(vehicle, parcel.hop(), dossier);
    return std::nullopt;
  }
  // A home that sent the dossier has synced the pointer along with the transfer.
  hold(vehicle, parcel.hop(), home(vehicle) == from);
  return received;
}

void Custody::on_homes_word(RegionId from, const pb::Claim& claim, bool is_reminder) {
  const VehicleId vehicle{claim.vehicle()};
  const auto resident = residents_.find(vehicle);
  if (home(vehicle) != from || resident == residents_.end() || claim.hop() >= kMaxCount) return;
  pb::Holding& holding = resident->second;
  const auto order =
      std::pair(claim.hop(), claim.flagged_version()) <=> std::pair(holding.hop(), holding.flagged_version());
  if (std::is_lt(order) || (std::is_eq(order) && is_reminder)) return;
  unanswered_.erase(vehicle);
  if (std::is_eq(order) && holding.noted()) return;
  if (std::is_gt(order)) note_rollback().behind.emplace_back(vehicle, claim.flagged_version());
  // Only a reminder says that the later hop was to this region.
  if (is_reminder) {
    holding.set_hop(claim.hop());
    superseded_.erase(vehicle);
  } else if (claim.hop() > holding.hop()) {
    superseded_.insert(vehicle);
  }
  holding.set_flagged_version(std::max(holding.flagged_version(), claim.flagged_version()));
  holding.set_noted(true);
  store_holding(vehicle);
}

void Custody::on_displaced(RegionId from, const pb::Claims& claims) {
  ClaimBook given_up;
  for (const pb::Claim& claim : claims.claims()) {
    const VehicleId vehicle{claim.vehicle()};
    if (hop_of(vehicle).value_or(claim.hop()) >= claim.hop()) {
      given_up[{from, vehicle}] = claim;
    } else if (!superseded_.contains(vehicle)) {
      on_homes_word(from, claim, false);
    }
  }
  send_claims(given_up, &pb::Letter::mutable_given_up);
}

void Custody::send_due_notices(Instant now) {
  ClaimBook due;
  for (auto& [vehicle, waiting] : unanswered_) {
    if (now < waiting.send_at) continue;
    due[{home(vehicle), vehicle}] = waiting.claim;
    waiting.send_at = now + kRenoticeAfter;
  }
  send_claims(due, &pb::Letter::mutable_notice);
}

// A home that has forgotten one would make a second dossier, and operators' decisions would go to that.
void Custody::remind_homes() {
  ClaimBook due;
  for (const auto& [vehicle, holding] : residents_) {
    if (holding.flagged_version() > 0 && holding.noted() && home(vehicle) != self_)
      due[{home(vehicle), vehicle}] = claim_of(vehicle, holding.hop(), holding.flagged_version());
  }
  send_claims(due, &pb::Letter::mutable_still_resident);
}

// A holding that the home has noted, or is being asked about, is synced.
pb::Letter Custody::claims_for(RegionId peer) const {
  std::map<VehicleId, pb::Claim> claims;
  for (const auto& [vehicle, holding] : residents_) {
    if (home(vehicle) == peer && (holding.noted() || unanswered_.contains(vehicle)))
      claims[vehicle] = claim_of(vehicle, holding.hop(), holding.noted() ? holding.flagged_version() : 0);
  }
  pb::Letter letter;
  for (auto& [vehicle, claim] : claims) *letter.mutable_still_resident()->add_claims() = std::move(claim);
  return letter;
}

void Custody::send_claims(const ClaimBook& book, pb::Claims* (pb::Letter::*kind)()) {
  for (auto entry = book.begin(); entry != book.end();) {
    const RegionId to = entry->first.first;
    pb::Claims& claims = *(letters_.emplace_back(Letter{to}).body.*kind)();
    for (; entry != book.end() && entry->first.first == to && claims.claims_size() < kMaxClaims; ++entry)
      *claims.add_claims() = entry->second;
  }
}

pb::Claim Custody::claim_of(VehicleId vehicle, Hop hop, std::uint64_t flagged_version) {
  pb::Claim claim;
  claim.set_vehicle(raw(vehicle));
  claim.set_hop(hop);
  claim.set_flagged_version(flagged_version);
  return claim;
}

}  // namespace harborline::custody
