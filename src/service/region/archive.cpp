#include "region/archive.h"

#include <algorithm>
#include <utility>

#include "base/contains.h"
#include "region/keys.h"
#include "region/region.pb.h"
#include "schema/message.h"
#include "schema/stored_flags.h"

namespace harborline::region {
namespace {

// A flag may have been closed elsewhere, which only its row shows. Fewer drops its evidence sooner, and looks
// at the rows more often.
constexpr int kSyncsBetweenSweeps = 20;

using Suspects = std::vector<std::pair<VehicleId, WallTime>>;

Key key_of(const FlagRecord& flag) { return Archive::flag_key(flag.vehicle, flag.key()); }

struct UntaggedOutcome : FlagOutcome {
  void fields(auto& io) { io(Varint{serial}, kind, hold); }
};

std::optional<std::vector<FlagOutcome>> outcomes_in(const pb::Outcomes& saved) {
  if (const auto untagged = decode<std::vector<UntaggedOutcome>>(schema::bytes_in(saved.untagged())))
    return std::vector<FlagOutcome>(untagged->begin(), untagged->end());
  return decode<std::vector<FlagOutcome>>(schema::bytes_in(saved.outcomes()));
}

void read_outcomes(const Key& key, ByteView value, FlagOutcomes& into) {
  const auto saved = schema::parse<pb::Outcomes>(value).value_or(pb::Outcomes{});
  if (auto outcomes = outcomes_in(saved)) into[VehicleId{key.id}] = std::move(*outcomes);
}

}  // namespace

bool is_closed(FlagKey flag, std::span<const FlagOutcome> outcomes) {
  bool is_held = false;
  bool is_worked_off = false;
  for (const FlagOutcome& outcome : outcomes) {
    if (!outcome.covers(flag) || is_raising(outcome)) continue;
    if (outcome.kind == FlagEventKind::kCleared) return true;
    if (outcome.kind != FlagEventKind::kHeld || outcome.hold != HoldCause::kSetting)
      (outcome.kind == FlagEventKind::kWorkedOff ? is_worked_off : is_held) = true;
  }
  return is_worked_off && !is_held;
}

void leave_out(const std::set<VehicleId>& witnesses, FlagEvidence& evidence) {
  std::erase_if(evidence.flag.witnessed_by, [&](VehicleId witness) { return witnesses.contains(witness); });
  for (EvidenceSample& sample : evidence.samples)
    std::erase_if(sample.witnesses, [&](const Testimony& one) { return witnesses.contains(one.vehicle); });
}

Archive::Archive(const State& synced) : originals_(synced) {
  const auto suspects = decode<Suspects>(value_of(synced, kSuspectsKey)).value_or(Suspects{});
  suspects_.insert(suspects.begin(), suspects.end());
  std::multimap<WallTime, std::pair<Key, FlagEvent>> events;
  for (const auto& [key, value] : synced) {
    if (key.table == Table::kFlag) {
      auto evidence = schema::read_flag(key, value);
      if (evidence && !evidence->samples.empty()) clips_.insert(key_of(evidence->flag));
      if (evidence) flags_.push_back(std::move(evidence->flag));
    } else if (key.table == Table::kClearance) {
      if (const auto event = schema::read_flag_event(key, value))
        events.emplace(event->time, std::pair(key, *event));
    } else if (key.table == Table::kOutcomes) {
      read_outcomes(key, value, outcomes_);
    }
  }
  std::ranges::stable_sort(flags_, {}, &FlagRecord::time);
  for (auto& [time, entry] : events) {
    event_keys_.push_back(entry.first);
    events_.push_back(std::move(entry.second));
  }
}

bool Archive::wants_originals(VehicleId vehicle, WallTime now) const {
  for (auto flag = flags_.rbegin();
       flag != flags_.rend() && std::chrono::abs(now - flag->time) < Original::kWantedFor; ++flag) {
    if (flag->vehicle == vehicle) return true;
  }
  return has_unsynced_flag(vehicle);
}

bool Archive::has_unsynced_flag(VehicleId vehicle) const {
  return contains(proposed_flags_, vehicle, &FlagRecord::vehicle) ||
         contains(new_flags_, vehicle, [](const FlagEvidence& one) { return one.flag.vehicle; });
}

std::function<bool(WallTime)> Archive::beside_clips_of(VehicleId vehicle) const {
  std::vector<WallTime> times;
  for (const FlagRecord& flag : flags_) {
    if (flag.vehicle == vehicle && clips_.contains(key_of(flag))) times.push_back(flag.time);
  }
  if (suspects_.contains(vehicle)) times.push_back(suspects_.at(vehicle));
  return [times](WallTime date) {
    return std::ranges::none_of(times, [=](WallTime flag) { return Original::bears_on(flag, date); });
  };
}

bool Archive::keep(VehicleId vehicle, std::span<const Original> originals) {
  if (has_unsynced_flag(vehicle)) return false;
  const auto is_unwanted = beside_clips_of(vehicle);
  bool synced = true;
  for (const Original& original : originals)
    synced &= is_unwanted(original.date) || originals_.keep(vehicle, original);
  return synced;
}

void Archive::suspect(VehicleId vehicle, WallTime now) {
  if (erased_.contains(vehicle) || has_unsynced_flag(vehicle)) return;
  suspects_[vehicle] = now;
  has_new_suspects_ = true;
  originals_.drop_if(vehicle, beside_clips_of(vehicle));
}

void Archive::release_suspects(WallTime now) {
  for (const auto& [vehicle, time] : std::map(suspects_)) {
    if (std::chrono::abs(now - time) <= Original::kBeforeFlag + Original::kAfterFlag ||
        has_unsynced_flag(vehicle))
      continue;
    suspects_.erase(vehicle);
    has_new_suspects_ = true;
    originals_.drop_if(vehicle, beside_clips_of(vehicle));
  }
}

// The flag's serial, and above it a count of the flag's events.
Key Archive::new_key_for(const FlagEvent& event) const {
  Key key{Table::kClearance, raw(event.vehicle), event.serial};
  while (contains(event_keys_, key)) key.part += std::uint64_t{1} << 32;
  return key;
}

void Archive::keep_outcome(const FlagEvent& event, Changes& out) {
  std::vector<FlagOutcome>& kept = outcomes_[event.vehicle];
  const std::size_t before = kept.size();
  for (const FlagOutcome& outcome : outcomes_of(event)) {
    if (!contains(kept, outcome)) kept.push_back(outcome);
  }
  if (kept.size() == before) return;
  pb::Outcomes saved;
  saved.set_outcomes(schema::field_of(encode(kept)));
  out.push_back({{Table::kOutcomes, raw(event.vehicle)}, schema::serialize(saved)});
}

FlagOutcomes Archive::histories(const std::function<bool(VehicleId)>& wanted) const {
  FlagOutcomes known;
  for (const auto& [vehicle, outcomes] : outcomes_) {
    if (wanted(vehicle)) known[vehicle] = outcomes;
  }
  for (const FlagRecord& flag : flags_) {
    if (!wanted(flag.vehicle)) continue;
    known[flag.vehicle].push_back({flag.serial, FlagEventKind::kHeld, HoldCause::kNone, flag.tag});
    if (flag.held()) known[flag.vehicle].push_back({flag.serial, FlagEventKind::kHeld, flag.hold, flag.tag});
  }
  for (const FlagEvent& event : events_) {
    if (wanted(event.vehicle))
      std::ranges::copy(outcomes_of(event), std::back_inserter(known[event.vehicle]));
  }
  return known;
}

bool Archive::is_due_to_go(std::size_t flag) const {
  return flag + kMostRecords < flags_.size() ||
         (flag + kMostClips < flags_.size() && clips_.contains(key_of(flags_[flag])));
}

// An old flag that is closed loses its clip, and a very old one its record too. An open one loses nothing,
// since another region may have held it for an operator.
void Archive::sweep(const IsClosed& shows_closed, Changes& out) {
  syncs_unswept_ = 0;
  if (flags_.size() <= kMostClips) return;
  FlagOutcomes known;
  if (std::exchange(has_news_, false)) known = histories([](VehicleId /*vehicle*/) { return true; });
  std::set<Key> dropped;
  for (std::size_t index = 0; index < flags_.size() - kMostClips; ++index) {
    const FlagRecord& flag = flags_[index];
    const Key key = key_of(flag);
    const bool is_very_old = index + kMostRecords < flags_.size();
    if (!is_due_to_go(index)) continue;
    if (!shows_closed(flag) && (known.empty() || !is_closed(flag.key(), known.at(flag.vehicle)))) continue;
    clips_.erase(key);
    if (originals_.has_any(flag.vehicle)) originals_.drop_if(flag.vehicle, beside_clips_of(flag.vehicle));
    if (is_very_old) dropped.insert(key);
    out.push_back(
        {key, is_very_old ? std::nullopt : std::optional(schema::stored(FlagEvidence{.flag = flag}))});
  }
  std::erase_if(flags_, [&](const FlagRecord& flag) { return dropped.contains(key_of(flag)); });
}

void Archive::drop_forgotten() {
  for (const auto& entry : std::exchange(to_forget_, {})) {
    const VehicleId vehicle = entry.first;
    const auto is_old = [&](WallTime time) { return time < entry.second; };
    const auto goes = [&](const auto& record) { return record.vehicle == vehicle && is_old(record.time); };
    for (FlagRecord& flag : flags_) {
      if (is_old(flag.time)) std::erase(flag.witnessed_by, vehicle);
      if (goes(flag)) clips_.erase(key_of(flag));
    }
    std::erase_if(flags_, goes);
    for (std::ptrdiff_t index = std::ssize(events_); index-- > 0;) {
      if (goes(events_[index])) event_keys_.erase(event_keys_.begin() + index);
    }
    std::erase_if(events_, goes);
    originals_.drop_if(vehicle, is_old);
  }
}

void Archive::prepare_sync(const IsClosed& shows_closed, Changes& out) {
  for (const auto& [key, value] : carried_) {
    if (key.table != Table::kOutcomes) continue;
    outcomes_.erase(VehicleId{key.id});
    if (value) read_outcomes(key, *value, outcomes_);
  }
  std::ranges::move(std::exchange(carried_, {}), std::back_inserter(out));
  drop_forgotten();
  if (has_news_ || ++syncs_unswept_ == kSyncsBetweenSweeps) sweep(shows_closed, out);
  originals_.prepare_sync(out);
  if (std::exchange(has_new_suspects_, false))
    out.push_back({kSuspectsKey, encode(Suspects(suspects_.begin(), suspects_.end()))});
  for (FlagEvidence& evidence : std::exchange(new_flags_, {})) {
    leave_out(erased_, evidence);
    out.push_back({key_of(evidence.flag), schema::stored(evidence)});
    if (!evidence.samples.empty()) clips_.insert(key_of(evidence.flag));
    proposed_flags_.push_back(std::move(evidence.flag));
  }
  proposed_events_ = std::exchange(new_events_, {});
  for (const FlagEvent& event : proposed_events_)
    out.push_back({event_keys_.emplace_back(new_key_for(event)), schema::stored(event)});
  for (; events_.size() > kMostRecords; events_.pop_front(), event_keys_.pop_front()) {
    keep_outcome(events_.front(), out);
    out.push_back({event_keys_.front(), std::nullopt});
  }
}

Changes Archive::unproposed_flags(VehicleId vehicle) const {
  Changes records;
  for (const FlagEvidence& raised : new_flags_) {
    if (raised.flag.vehicle != vehicle) continue;
    FlagEvidence evidence = raised;
    leave_out(erased_, evidence);
    records.push_back({key_of(evidence.flag), schema::stored(evidence)});
  }
  return records;
}

std::set<VehicleId> Archive::with_unproposed_events() const {
  std::set<VehicleId> vehicles;
  for (const FlagEvent& event : new_events_) vehicles.insert(event.vehicle);
  return vehicles;
}

std::vector<Record> Archive::synced() {
  originals_.synced();
  std::vector<Record> records;
  has_news_ |= !proposed_flags_.empty() || !proposed_events_.empty();
  for (FlagRecord& flag : std::exchange(proposed_flags_, {}))
    records.emplace_back(flags_.emplace_back(std::move(flag)));
  for (FlagEvent& event : std::exchange(proposed_events_, {}))
    records.emplace_back(events_.emplace_back(std::move(event)));
  return records;
}

}  // namespace harborline::region
