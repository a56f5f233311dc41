#include "region/stamp_book.h"

#include "region/region.pb.h"
#include "schema/records.h"

namespace harborline::region {
namespace {

// Far longer than a view may take to arrive, so no lower stamp can follow an entry's eviction.
constexpr Duration kKeepFor = 10s;
// A flag is remembered for longer, so that a holder that has lost it in an outage is found out.
constexpr Duration kKeepFlaggedFor = 10min;
// Shorter costs a vehicle its weight for a round after a few lost reports. Longer lets an older trust be
// used.
constexpr Duration kOutOfTouchAfter = 350ms;

}  // namespace

std::optional<Stamp> StampBook::Entry::usable() const {
  return committed && !discredits(highest, *committed) ? committed : std::nullopt;
}

std::optional<Stamp> StampBook::see(VehicleId vehicle, const Stamp& stamp, Instant now) {
  Entry& entry = entries_.try_emplace(vehicle, Entry{.highest = stamp}).first->second;
  if (stamp.version > entry.highest.version) {
    // What was committed before an outage may be any number of versions behind, and trust may have fallen.
    if (entry.restored || now - entry.seen > kOutOfTouchAfter)
      entry.committed = entry.proposed = std::nullopt;
    entry.highest = stamp;
  }
  entry.restored = false;
  entry.seen = now;
  return entry.usable();
}

std::optional<Stamp> StampBook::usable(VehicleId vehicle) const {
  const auto found = entries_.find(vehicle);
  return found == entries_.end() ? std::nullopt : found->second.usable();
}

std::optional<Stamp> StampBook::highest(VehicleId vehicle) const {
  const auto found = entries_.find(vehicle);
  return found == entries_.end() ? std::nullopt : std::optional(found->second.highest);
}

void StampBook::adopt(VehicleId vehicle, const Stamp& stamp, Instant now) {
  entries_[vehicle] = {.highest = stamp, .committed = stamp, .seen = now};
}

bool StampBook::prepare_commit(Instant now, const std::function<bool(VehicleId)>& is_in_record) {
  // An entry that is dropped need not leave the saved book until that is saved for another reason.
  absl::erase_if(entries_, [now](const auto& item) {
    return now - item.second.seen > (item.second.highest.flags > 0 ? kKeepFlaggedFor : kKeepFor);
  });
  bool changed = false;
  for (auto& [vehicle, entry] : entries_) {
    const bool is_new = entry.committed != entry.highest;
    if (is_new) entry.proposed = entry.highest;
    const bool was_saved = std::exchange(entry.saved, !is_in_record(vehicle));
    changed |= entry.saved && (is_new || !was_saved);
  }
  return changed;
}

Bytes StampBook::save() const {
  std::vector<std::pair<VehicleId, Stamp>> stamps;
  stamps.reserve(entries_.size());
  for (const auto& [vehicle, entry] : entries_) {
    if (entry.saved) stamps.emplace_back(vehicle, entry.highest);
  }
  std::ranges::sort(stamps, {}, &std::pair<VehicleId, Stamp>::first);
  thread_local pb::SavedStamps saved;  // It keeps its entries' memory.
  saved.Clear();
  for (const auto& [vehicle, stamp] : stamps) {
    pb::SavedStamps::Entry& entry = *saved.add_entries();
    entry.set_vehicle(raw(vehicle));
    *entry.mutable_stamp() = schema::to_message(stamp);
  }
  return schema::serialize(saved);
}

std::vector<std::pair<VehicleId, Stamp>> StampBook::committed() {
  std::vector<std::pair<VehicleId, Stamp>> changed;
  for (auto& [vehicle, entry] : entries_) {
    if (!entry.proposed) continue;
    changed.emplace_back(vehicle, *entry.proposed);
    entry.committed = std::exchange(entry.proposed, std::nullopt);
  }
  std::ranges::sort(changed, {}, &std::pair<VehicleId, Stamp>::first);
  return changed;
}

void StampBook::restore(ByteView saved, Instant now) {
  const auto book = schema::parse<pb::SavedStamps>(saved).value_or(pb::SavedStamps{});
  for (const pb::SavedStamps::Entry& entry : book.entries()) {
    const Stamp stamp = schema::from_message(entry.stamp());
    entries_[VehicleId{entry.vehicle()}] = {
        .highest = stamp, .committed = stamp, .seen = now, .restored = true};
  }
}

}  // namespace harborline::region
