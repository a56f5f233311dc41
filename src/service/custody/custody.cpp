#include "custody/custody.h"

#include <absl/container/flat_hash_map.h>

#include <utility>

#include "base/error.h"

namespace harborline::custody {
namespace {

// Far above any real count, and far enough below 2^64 that sums of them can't wrap.
constexpr std::uint64_t kMaxCount = std::uint64_t{1} << 60;

template <class T>
T read_stored(const Key& key, ByteView value) {
  std::optional<T> stored = unpack<T>(value);
  if (!stored) throw Error("custody record {} of table {} is unreadable", key.id, raw(key.table));
  return std::move(*stored);
}

// Sends a book of claims, in as few letters as it takes.
template <class Body>
void send_claims(const auto& book, std::vector<Letter>& out) {
  for (auto entry = book.begin(); entry != book.end();) {
    const RegionId to = entry->first.first;
    Body body;
    for (; entry != book.end() && entry->first.first == to && body.claims.size() < kMaxClaims; ++entry)
      body.claims.emplace_back(entry->first.second, entry->second);
    out.push_back(letter_to(to, body));
  }
}

}  // namespace

// Vehicle ids are hashes already.
RegionId home_of(VehicleId vehicle, std::size_t region_count) {
  return static_cast<RegionId>(raw(vehicle) % region_count);
}

Custody::Custody(RegionId self, std::size_t region_count, const State& committed, Instant now)
    : self_(self), region_count_(region_count) {
  for (const Table table : {Table::kHeld, Table::kHome, Table::kChannel, Table::kOutbox}) {
    for (auto entry = committed.lower_bound({table}); entry != committed.end() && entry->first.table == table;
         ++entry)
      restore(entry->first, entry->second, now);
  }
  stagger_notices();
}

void Custody::stagger_notices() {
  absl::flat_hash_map<RegionId, Duration> delays;
  for (auto& [vehicle, waiting] : unanswered_) {
    const auto batch = static_cast<Duration::rep>(delays.size() / kHomesAtATime);
    waiting.send_at += delays.try_emplace(home(vehicle), batch * kBetweenHomes).first->second;
  }
}

void Custody::restore(const Key& key, ByteView value, Instant now) {
  const VehicleId vehicle{key.id};
  const auto peer = static_cast<RegionId>(key.id);
  if (key.table == Table::kHeld) {
    const Hop hop = read_stored<Hop>(key, value);
    held_[vehicle] = hop;
    // Whether the home has noted it isn't stored: asking again is cheaper than a write for every handoff.
    if (home(vehicle) != self_) unanswered_[vehicle] = {hop, now};
  } else if (key.table == Table::kHome) {
    homes_[vehicle] = read_stored<HomeRecord>(key, value);
  } else if (!is_peer(key.id)) {
    throw Error("custody records name region {}, which is not on this map", key.id);
  } else if (key.table == Table::kChannel) {
    channels_.try_emplace(peer, peer, read_stored<Sequences>(key, value));
  } else {
    auto parcel = read_stored<Parcel>(key, value);
    departures_.add(parcel.vehicle, peer, now);
    channel(peer).restore(std::move(parcel));
  }
}

void Custody::release(VehicleId vehicle, Bytes dossier, RegionId to, Instant now) {
  invariant(is_peer(raw(to)), "a dossier is released to another region of the map");
  const Hop hop = let_go(vehicle) + 1;
  if (home(vehicle) == self_) record_at_home(vehicle, {hop, to});
  send({vehicle, hop, false, std::move(dossier)}, to, now);
}

void Custody::park(VehicleId vehicle, Bytes dossier, Instant now) {
  const Hop hop = let_go(vehicle) + 1;
  if (home(vehicle) == self_) {
    record_at_home(vehicle, {hop, kNoRegion, std::move(dossier)});
  } else {
    send({vehicle, hop, true, std::move(dossier)}, home(vehicle), now);
  }
}

std::optional<Received> Custody::wake(VehicleId vehicle, bool create) {
  if (home(vehicle) != self_) return std::nullopt;
  const auto found = homes_.find(vehicle);
  if (found == homes_.end() ? !create : !found->second.parked()) return std::nullopt;
  HomeRecord parked = std::move(homes_[vehicle]);
  hold(vehicle, parked.hop + 1);
  return Received{vehicle, std::move(parked.dossier)};
}

std::optional<RegionId> Custody::towards_holder(VehicleId vehicle) const {
  if (home(vehicle) != self_) return departures_.find(vehicle).value_or(home(vehicle));
  // A home updates its pointer when it releases, so the pointer is never older than a departure.
  const auto found = homes_.find(vehicle);
  if (found == homes_.end() || found->second.parked()) return std::nullopt;
  return found->second.holder;
}

std::optional<Received> Custody::receive(RegionId from, ByteView letter, Instant now) {
  std::optional<LetterBody> body = unpack<LetterBody>(letter);
  if (!body || !is_peer(raw(from))) return std::nullopt;
  if (auto* transfer = std::get_if<Transfer>(&*body)) return on_transfer(from, std::move(*transfer));
  if (const auto* receipt = std::get_if<Receipt>(&*body); receipt && receipt->through < kMaxCount)
    channel(from).acknowledge(receipt->through, now, writes_, letters_);
  if (const auto* notice = std::get_if<Notice>(&*body)) on_notice(from, *notice);
  if (const auto* noted = std::get_if<Noted>(&*body)) on_noted(from, *noted);
  return std::nullopt;
}

void Custody::tick(Instant now) {
  absl::erase_if(busy_, [this](RegionId peer) { return channels_.at(peer).idle(); });
  for (const RegionId peer : busy_) channels_.at(peer).tick(now, letters_);
  send_due_notices(now);
  departures_.expire(now);
}

void Custody::prepare_commit(Changes& out) {
  for (auto& [key, value] : writes_) out.push_back({key, std::move(value)});
  writes_.clear();
  for (const RegionId peer : busy_) channels_.at(peer).prepare_commit();
  pending_ = std::exchange(open_, {});
}

void Custody::committed(Instant now) {
  for (const RegionId peer : busy_) channels_.at(peer).committed(now, letters_);
  const Announcements safe = std::exchange(pending_, {});
  for (const auto& [about, hop] : safe.notices) {
    const auto held = held_.find(about.second);
    if (held != held_.end() && held->second == hop) unanswered_[about.second] = {hop, now};
  }
  send_claims<Noted>(safe.noted, letters_);
}

std::vector<Letter> Custody::take_letters() { return std::exchange(letters_, {}); }

Channel& Custody::channel(RegionId peer) {
  busy_.insert(peer);
  return channels_.try_emplace(peer, peer, Sequences{}).first->second;
}

void Custody::hold(VehicleId vehicle, Hop hop) {
  held_[vehicle] = hop;
  writes_[{Table::kHeld, raw(vehicle)}] = pack(hop);
  if (home(vehicle) == self_) record_at_home(vehicle, {hop, self_});
}

// Its next holder will tell the home of a higher hop, so this one's notice is no longer needed.
Hop Custody::let_go(VehicleId vehicle) {
  const auto held = held_.extract(vehicle);
  invariant(!held.empty(), "only its holder releases or parks a dossier");
  writes_[{Table::kHeld, raw(vehicle)}] = std::nullopt;
  unanswered_.erase(vehicle);
  return held.mapped();
}

void Custody::send(Parcel parcel, RegionId to, Instant now) {
  departures_.add(parcel.vehicle, to, now);
  channel(to).push(std::move(parcel), writes_);
}

void Custody::record_at_home(VehicleId vehicle, HomeRecord record) {
  writes_[{Table::kHome, raw(vehicle)}] = pack(record);
  homes_[vehicle] = std::move(record);
}

std::optional<Received> Custody::on_transfer(RegionId from, Transfer transfer) {
  Parcel& parcel = transfer.parcel;
  const RegionId its_home = home(parcel.vehicle);
  const bool well_formed = transfer.sequence < kMaxCount && transfer.acknowledged < transfer.sequence &&
                           parcel.hop < kMaxCount && (!parcel.parking || its_home == self_);
  if (!well_formed || !channel(from).accept(transfer, writes_, letters_)) return std::nullopt;
  // Only a deposed leader, or one whose old disk was vouched for, gets a dossier that it holds already.
  if (held_.contains(parcel.vehicle)) return std::nullopt;
  if (parcel.parking) {
    record_at_home(parcel.vehicle, {parcel.hop, kNoRegion, std::move(parcel.dossier)});
    return std::nullopt;
  }
  hold(parcel.vehicle, parcel.hop);
  // A home that sent the dossier has committed the pointer along with the transfer.
  if (its_home != self_ && its_home != from) open_.notices[{its_home, parcel.vehicle}] = parcel.hop;
  return Received{parcel.vehicle, std::move(parcel.dossier)};
}

void Custody::on_notice(RegionId from, const Notice& notice) {
  for (const auto& [vehicle, hop] : notice.claims) {
    if (home(vehicle) != self_ || hop >= kMaxCount) continue;
    const auto known = homes_.find(vehicle);
    if (known == homes_.end() || hop > known->second.hop) record_at_home(vehicle, {hop, from});
    Hop& noted = open_.noted[{from, vehicle}];
    noted = std::max(noted, hop);
  }
}

void Custody::on_noted(RegionId from, const Noted& noted) {
  for (const auto& [vehicle, hop] : noted.claims) {
    const auto waiting = unanswered_.find(vehicle);
    if (waiting != unanswered_.end() && waiting->second.hop == hop && home(vehicle) == from)
      unanswered_.erase(waiting);
  }
}

void Custody::send_due_notices(Instant now) {
  ClaimBook due;
  for (auto& [vehicle, waiting] : unanswered_) {
    if (now < waiting.send_at) continue;
    due[{home(vehicle), vehicle}] = waiting.hop;
    waiting.send_at = now + kResendAfter;
  }
  send_claims<Notice>(due, letters_);
}

}  // namespace harborline::custody
