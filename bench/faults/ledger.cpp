#include "bench/faults/ledger.h"

#include "base/contains.h"
#include "host/peer_messages.h"
#include "region/holdings.h"
#include "region/keys.h"
#include "region/region.pb.h"
#include "replica/stubs.h"
#include "schema/records.h"
#include "schema/stored_flags.h"
#include "tracker/saved_tracks.h"

namespace harborline::faults {
namespace {

constexpr std::size_t kStampsKept = 600;
constexpr Duration kViewWaits = 40ms;

template <class T>
T readable(std::optional<T> value) {
  if (!value) throw Breach("storage: a committed value can't be read");
  return std::move(*value);
}

judge::Dossier dossier_in(const std::string& bytes) {
  return readable(judge::read_dossier(schema::bytes_in(bytes)));
}

template <class Message>
Message message_in(ByteView bytes) {
  return readable(schema::parse<Message>(bytes));
}

// Whether an operator or a rule is on record as closing the vehicle's flag.
bool closed_on_record(const State& state, VehicleId vehicle, std::uint32_t serial) {
  return std::any_of(state.lower_bound({Table::kClearance, raw(vehicle)}),
                     state.lower_bound({Table::kClearance, raw(vehicle) + 1}), [&](const auto& entry) {
                       const FlagEvent event = readable(schema::read_flag_event(entry.first, entry.second));
                       return event.closes() && event.serial == serial;
                     });
}

std::string pairs_of(const judge::Dossier& dossier) {
  std::string text;
  for (const judge::Pair& pair : dossier.pairs)
    text += fmt::format(" {} {} for {:.1f} s, guilt {:.2f};", name_of(pair.kind()), name_of(pair.object),
                        pair.length_s, pair.guilt());
  return text;
}

float suspicion_in(const judge::Dossier& dossier) {
  float nats = dossier.slow_sum;
  for (const judge::Pair& pair : dossier.pairs) nats += pair.sum();
  return nats;
}

}  // namespace

Ledger::Ledger(World& world, std::size_t regions) : world_(world) {
  for (std::size_t index = 0; index < regions; ++index)
    regions_.push_back({{world, static_cast<RegionId>(index)}});
}

void Ledger::synced(int machine, RegionId region, const State& state) {
  for (const auto& [key, value] : entries_of(state, Table::kParked))
    parked_by_stub_.try_emplace(replica::stub_of(value), value);
  regions_.at(raw(region)).lineage.synced(machine, Lineage::hash_of(state).record);
}

void Ledger::lost_disk(int machine) {
  for (Region& region : regions_) region.lineage.lost_disk(machine);
}

void Ledger::watch(int machine, const replica::Registers& registers, std::vector<Seat>& seats,
                   Instant its_now) {
  seats.resize(regions_.size());
  for (std::size_t index = 0; index < seats.size(); ++index) {
    const auto id = static_cast<RegionId>(index);
    const std::optional<Epoch> epoch = registers.leading(id);
    const bool pending = epoch && registers.has_pending(id);
    if (epoch) {
      Term& term = regions_[index].terms.try_emplace(*epoch, Term{.began = world_.now()}).first->second;
      if (const Instant led = registers.last_confirmed(id); std::exchange(term.led_by_its_clock, led) != led)
        term.led = world_.now() - (its_now - led);
    }
    if (epoch == seats[index].epoch && pending == seats[index].pending) {
      if (pending) follow_draft(id, registers, seats[index]);
      continue;
    }
    const Seat before = std::exchange(seats[index], {epoch, pending, {}, world_.now()});
    if (!epoch) continue;

    Lineage::Hashes hash = Lineage::hash_of(registers.state(id));
    // The step that ends a commit may begin the register's own next, which forgets a passed-over member.
    if (epoch == before.epoch && !pending && hash.hosts == before.state.hosts)
      hash.record = before.state.record;
    seats[index].state = hash;
    if (epoch != before.epoch) {
      world_.trace("n{} serves r{} under epoch {}", machine, index, raw(*epoch));
      world_.tally.count(Event::kTakeover);
      regions_[index].lineage.took_over(*epoch);
      note_restart(id, registers.latest_restart(id).by_majority, registers.state(id));
    }
    if (pending) {
      regions_[index].lineage.proposed(before.state.record, hash);
    } else {
      const auto proposed_at = epoch == before.epoch ? std::optional(before.since) : std::nullopt;
      regions_[index].confirmed[*epoch] = proposed_at.value_or(world_.now());
      const ByteView tracks = region::value_of(registers.state(id), region::kTracksKey);
      regions_[index].terms.at(*epoch).tracks.assign(tracks.begin(), tracks.end());
      slowest_commit_ = std::max(slowest_commit_, world_.now() - proposed_at.value_or(world_.now()));
      const int quorum = registers.route(id).value().members.size() > 3 ? 3 : 2;
      if (!world_.has_lost_commits && regions_[index].lineage.committed(*epoch, hash, proposed_at, quorum))
        commit(id, registers.state(id));
    }
  }
}

// A restart by a bare majority may lack commits only if a disk has been put back. That excuses only the
// vehicles that those commits bore on.
void Ledger::note_restart(RegionId id, Epoch by_majority, const State& state) {
  Region& region = regions_[raw(id)];
  if (by_majority <= region.restarted_in) return;
  region.restarted_in = by_majority;
  world_.tally.count(Event::kRestartByMajority);
  region.may_doubt = true;
  require(decode<Epoch>(region::value_of(state, kDoubtKey)) >= by_majority,
          "probation: r{} has restarted by a majority with none", raw(id));
  const Lineage::Hashes hash = Lineage::hash_of(state);
  if (world_.has_lost_commits || world_.tally.faults.at(raw(Fault::kOldDisk)) == 0 ||
      region.lineage.has_every_commit(hash))
    return;
  world_.tally.count(Event::kRestartWithLoss);
  for (const Key& key : region.confirmed_decisions)
    require(state.contains(key), "no lost decision: r{} has restarted without one of v{}", raw(id), key.id);
  region.lineage.restart_from(by_majority, hash);
  for (const auto& [one, other] :
       {std::pair(&state, &std::as_const(region.state)), {&region.state, &state}}) {
    for (const auto& [key, value] : *one) {
      if (!std::ranges::equal(value, region::value_of(*other, key))) unfollow(key, value);
    }
  }
}

void Ledger::unfollow(const Key& key, ByteView value) {
  if (key.table == Table::kOutbox) {
    unfollowed_.insert(VehicleId{message_in<custody::pb::Parcel>(value).vehicle()});
  } else if (contains(std::array{Table::kDossier, Table::kHome, Table::kParked}, key.table)) {
    unfollowed_.insert(VehicleId{key.id});
  }
}

void Ledger::confirm_decisions(RegionId region, VehicleId vehicle) {
  Region& holder = regions_.at(raw(region));
  for (const auto& [key, value] : entries_of(holder.state, Table::kClearance)) {
    if (key.id == raw(vehicle)) holder.confirmed_decisions.insert(key);
  }
}

void Ledger::follow_draft(RegionId id, const replica::Registers& registers, Seat& seat) {
  if (registers.drafted(id) == seat.draft) return;
  State state = seat.draft = registers.drafted(id);
  state.insert(registers.state(id).begin(), registers.state(id).end());
  regions_[raw(id)].lineage.drafted(seat.state.record, Lineage::hash_of(state).record);
}

void Ledger::commit(RegionId id, const State& state) {
  world_.tally.count(Event::kCommit);
  read(id, state);
  check_dossiers(id);
}

void Ledger::read(RegionId id, const State& state) {
  Region& region = regions_[raw(id)];
  region.state = state;
  region.copies.clear();
  region.accepted.clear();
  region.bytes = 0;
  for (const auto& [key, value] : state) {
    region.bytes += sizeof key + value.size();
    const auto peer = static_cast<RegionId>(key.id);
    const VehicleId vehicle{key.id};
    if (key.table == Table::kDossier) {
      region.copies.push_back({vehicle, readable(judge::read_dossier(value)), id});
    } else if (key.table == Table::kHome || key.table == Table::kParked) {
      const bool is_stub = replica::is_stub(key, value);
      require(key.table == Table::kHome || !state.contains({Table::kHome, key.id}),
              "one dossier: v{}'s is both parked and held", key.id);
      const auto home = message_in<custody::pb::Home>(is_stub ? parked_by_stub_[value] : value);
      require(home.hop() >= std::exchange(home_hops_[vehicle], home.hop()) || !follows(vehicle),
              "one dossier: v{}'s home went back to an earlier holder", key.id);
      if (!home.dossier().empty()) region.copies.push_back({vehicle, dossier_in(home.dossier()), kNoRegion});
    } else if (key.table == Table::kOutbox) {
      const auto parcel = message_in<custody::pb::Parcel>(value);
      region.copies.push_back({VehicleId{parcel.vehicle()}, dossier_in(parcel.dossier()), peer, key.part});
    } else if (key.table == Table::kChannel) {
      region.accepted[peer] = message_in<custody::pb::Sequences>(value).accepted();
    }
    require(key != kDoubtKey || decode<Epoch>(value) == region.restarted_in ||
                state.contains({Table::kVouch, raw(readable(decode<Epoch>(value)))}),
            "no false alarm: a member of r{} knows of a lost commit", raw(id));
    require(key != region::kRollbackKey || !unfollowed_.empty(),
            "no false alarm: r{} saw signs of a rollback", raw(id));
  }
}

void Ledger::check_dossiers(RegionId changed) {
  std::map<VehicleId, int> copies;
  for (std::size_t index = 0; index < regions_.size(); ++index) {
    const auto id = static_cast<RegionId>(index);
    for (const Copy& copy : regions_[index].copies) {
      if (!follows(copy.vehicle)) continue;
      if (copy.sequence > 0 && copy.sequence <= regions_.at(raw(copy.place)).accepted[id]) continue;
      require(++copies[copy.vehicle] == 1, "one dossier: v{} has two", raw(copy.vehicle));
      // A restart puts an outbox on probation, though its receiver may have stored the parcel as it was.
      const Record* known = find(copy.vehicle);
      const bool is_amended = copy.sequence > 0 && copy.dossier.probation_sum > 0 && known != nullptr &&
                              known->place == copy.place;
      if (id == changed && !is_amended) check_progress(copy, regions_[index]);
      require(!is_amended || copy.dossier.stamp().flags >= known->dossier.stamp().flags,
              "flags stay: v{} lost one in an outbox", raw(copy.vehicle));
    }
  }
  for (const auto& [vehicle, record] : records_)
    require(copies.contains(vehicle) || !follows(vehicle), "one dossier: v{}'s is lost", raw(vehicle));
}

void Ledger::check_progress(const Copy& copy, const Region& region) {
  const auto name = raw(copy.vehicle);
  const bool is_new = !records_.contains(copy.vehicle);
  Record& record =
      records_.try_emplace(copy.vehicle, Record{copy.dossier, copy.dossier, copy.place}).first->second;
  const Stamp before = record.dossier.stamp();
  const Stamp after = copy.dossier.stamp();
  require(after.version >= before.version && copy.dossier.flags_raised >= record.dossier.flags_raised,
          "one dossier: v{}'s went back from version {} to {}", name, before.version, after.version);
  require(after.version > before.version || after == before, "one version, one stamp: v{} version {} changed",
          name, after.version);
  require(after.flags >= before.flags ||
              closed_on_record(region.state, copy.vehicle, record.dossier.flags_raised),
          "flags stay: v{} lost one with no clearance on record", name);

  const std::vector<FlagKey> flags = copy.dossier.latest_flags();
  require(std::ranges::adjacent_find(flags, {}, &FlagKey::serial) == flags.end(),
          "one number, one flag: v{} has two of one number", name);
  // A sender may put a parcel on probation, and send it before that is committed.
  const auto sender = std::ranges::max_element(record.left, {}, [](const auto& left) { return left.second; });
  const bool may_begin = region.may_doubt || (sender != record.left.end() && sender->first != kNoRegion &&
                                              regions_.at(raw(sender->first)).may_doubt);
  require(copy.dossier.probation_sum == 0 || may_begin || (!is_new && record.dossier.probation_sum > 0),
          "no false alarm: v{} is on probation", name);
  if (copy.dossier.decisions.count > record.dossier.decisions.count) record.clears.insert(after.version);

  if (copy.place != record.place) {
    record.left[record.place] = world_.now();
    // A dossier that is woken is judged before it is next committed.
    record.version_on_arrival = record.place == kNoRegion ? before.version : after.version;
    world_.tally.count(copy.place == kNoRegion ? Event::kParking : Event::kHandoff);
    world_.trace("v{}'s dossier goes to {}", name,
                 copy.place == kNoRegion ? "rest" : fmt::format("r{}", raw(copy.place)));
  }
  follow_evidence(copy, record);
  if (after.flags != before.flags) {
    world_.tally.count(after.flags > before.flags ? Event::kFlag : Event::kClearance);
    world_.trace("v{} has {} flags at version {}", name, after.flags, after.version);
  }
  record.dossier = copy.dossier;
  record.place = copy.place;
  record.stamps[after.version] = after;
  if (record.stamps.size() > kStampsKept) record.stamps.erase(record.stamps.begin());
}

void Ledger::follow_evidence(const Copy& copy, Record& record) const {
  const judge::Dossier& latest = copy.dossier;
  const judge::Dossier before = std::exchange(record.working, latest);
  if (latest.source.judged == before.source.judged && latest.stamp().flags == before.stamp().flags) {
    require(latest.stamp().trust <= before.stamp().trust,
            "only evidence raises trust: v{}'s rose with no report judged", raw(copy.vehicle));
    require(suspicion_in(latest) >= suspicion_in(before), "no lost sum: v{}'s fell with no report judged",
            raw(copy.vehicle));
  }
  if (static_cast<int>(suspicion_in(latest)) != static_cast<int>(suspicion_in(before)))
    world_.trace("v{} has a sum of {:.1f} against it:{}", raw(copy.vehicle), suspicion_in(latest),
                 pairs_of(latest));
}

void Ledger::check_message(ByteView message) const {
  const auto decoded = readable(schema::parse<peer::Message>(message));
  const peer::Mail& mail = decoded.mail();
  const auto from = static_cast<RegionId>(mail.from());
  // A deposed leader's views, and those that a follower passes on, may be from an earlier visit.
  if (world_.has_lost_commits || !decoded.has_mail() || mail.forwarded() || from == kNoRegion) return;
  const auto& leaders = regions_.at(raw(from)).confirmed;
  if (leaders.upper_bound(Epoch{mail.epoch()}) != leaders.end()) return;
  const auto envelope = message_in<region::pb::Envelope>(schema::bytes_in(mail.body()));
  for (const region::pb::View& view : envelope.views().views()) {
    const Record* record = find(VehicleId{view.vehicle()});
    if (!view.has_stamp() || !follows(VehicleId{view.vehicle()})) continue;
    require(record != nullptr && view.stamp().version() <= record->dossier.version,
            "sync, then use: r{} stamps v{} with version {}, which is not synced", raw(from), view.vehicle(),
            view.stamp().version());
    // A dossier can leave and return while a view from before waits for its batch.
    const bool just_left = record->left.contains(from) && world_.now() - record->left.at(from) <= kViewWaits;
    require(record->place != from || just_left || view.stamp().version() >= record->version_on_arrival,
            "versions rise: r{} stamps v{} with version {}, though its dossier came with {}", raw(from),
            view.vehicle(), view.stamp().version(), record->version_on_arrival);
  }
}

Duration Ledger::confirmed_at(RegionId region, Epoch epoch) const {
  const auto& confirmed = regions_.at(raw(region)).confirmed;
  require(confirmed.contains(epoch), "frame numbers: r{} has no leader of epoch {}", raw(region), raw(epoch));
  return confirmed.at(epoch);
}

Duration Ledger::took_over_at(RegionId region, Epoch epoch) const {
  return regions_.at(raw(region)).terms.at(epoch).began;
}

bool Ledger::has_saved_no(ObjectClass kind, RegionId region, Epoch epoch) const {
  const auto saved = message_in<region::pb::SavedTracks>(regions_.at(raw(region)).terms.at(epoch).tracks);
  tracker::Tracks tracks(region, regions_.size());
  return saved.epoch() == raw(epoch) &&
         tracker::restore_tracks(schema::bytes_in(saved.tracks()), {}, Instant{}, tracks) &&
         std::ranges::none_of(tracks.in_id_order(),
                              [&](tracker::Slot slot) { return tracks[slot].kind == kind; });
}

Duration Ledger::led_at(RegionId region, Epoch epoch) const {
  const Duration committed = confirmed_at(region, epoch);
  const auto& terms = regions_.at(raw(region)).terms;
  const auto next = terms.upper_bound(epoch);
  const Duration replaced = next == terms.end() ? world_.now() : next->second.began;
  return std::min(std::max(committed, terms.at(epoch).led), replaced);
}

const Ledger::Record* Ledger::find(VehicleId vehicle) const {
  const auto found = records_.find(vehicle);
  return found == records_.end() ? nullptr : &found->second;
}

std::set<std::tuple<std::size_t, RegionId, custody::Sequence>> Ledger::transfers() const {
  std::set<std::tuple<std::size_t, RegionId, custody::Sequence>> transfers;
  for (std::size_t from = 0; from < regions_.size() && !world_.has_lost_commits; ++from) {
    for (const Copy& copy : regions_[from].copies) {
      if (copy.sequence > 0) transfers.emplace(from, copy.place, copy.sequence);
    }
  }
  return transfers;
}

std::size_t Ledger::committed_bytes() const {
  std::size_t bytes = 0;
  for (const Region& region : regions_) bytes += region.bytes;
  return bytes;
}

}  // namespace harborline::faults
