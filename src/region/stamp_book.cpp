#include "region/stamp_book.h"

#include "base/codec.h"

namespace harborline::region {
namespace {

// Far longer than a view may take to arrive, so no lower stamp can follow an entry's eviction.
constexpr Duration kKeepFor = 10s;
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

void StampBook::prepare_commit(Instant now, Bytes* out) {
  absl::erase_if(entries_, [now](const auto& item) { return now - item.second.seen > kKeepFor; });
  for (auto& [vehicle, entry] : entries_) {
    entry.proposed = entry.highest;
    if (out != nullptr) Writer{*out}(vehicle, entry.highest);
  }
}

std::vector<std::pair<VehicleId, Stamp>> StampBook::committed() {
  std::vector<std::pair<VehicleId, Stamp>> lowered;
  for (auto& [vehicle, entry] : entries_) {
    if (!entry.proposed) continue;
    if (entry.committed && discredits(*entry.proposed, *entry.committed))
      lowered.emplace_back(vehicle, *entry.proposed);
    entry.committed = std::exchange(entry.proposed, std::nullopt);
  }
  return lowered;
}

bool StampBook::restore(ByteView saved, Instant now) {
  Reader reader(saved);
  while (!reader.rest().empty()) {
    VehicleId vehicle{};
    Stamp stamp;
    reader(vehicle, stamp);
    entries_[vehicle] = {.highest = stamp, .committed = stamp, .seen = now, .restored = true};
  }
  return reader.ok();
}

}  // namespace harborline::region
