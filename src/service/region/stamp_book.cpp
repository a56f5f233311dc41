#include "region/stamp_book.h"

#include "base/codec.h"

namespace harborline::region {
namespace {

// Far longer than a view may take to arrive, so no lower stamp can follow an entry's eviction.
constexpr Duration kKeepFor = 10s;
// Shorter costs a vehicle its weight for a round after a few lost reports. Longer lets an older trust be
// used.
constexpr Duration kOutOfTouchAfter = 350ms;

struct SavedStamp {
  VehicleId vehicle{};
  Stamp stamp;

  void fields(auto& io) { io(vehicle, Varint{stamp.version}, stamp.trust, Varint{stamp.flags}); }
};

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
  std::vector<SavedStamp> saved;
  saved.reserve(entries_.size());
  for (auto& [vehicle, entry] : entries_) {
    entry.proposed = entry.highest;
    saved.push_back({vehicle, entry.highest});
  }
  if (out == nullptr) return;
  std::ranges::sort(saved, {}, &SavedStamp::vehicle);
  Writer{*out}(saved);
}

std::vector<std::pair<VehicleId, Stamp>> StampBook::committed() {
  std::vector<std::pair<VehicleId, Stamp>> lowered;
  for (auto& [vehicle, entry] : entries_) {
    if (!entry.proposed) continue;
    if (entry.committed && discredits(*entry.proposed, *entry.committed))
      lowered.emplace_back(vehicle, *entry.proposed);
    entry.committed = std::exchange(entry.proposed, std::nullopt);
  }
  std::ranges::sort(lowered, {}, &std::pair<VehicleId, Stamp>::first);
  return lowered;
}

bool StampBook::restore(ByteView saved, Instant now) {
  if (saved.empty()) return true;
  const auto stamps = decode<std::vector<SavedStamp>>(saved);
  if (!stamps) return false;
  for (const auto& [vehicle, stamp] : *stamps)
    entries_[vehicle] = {.highest = stamp, .committed = stamp, .seen = now, .restored = true};
  return true;
}

}  // namespace harborline::region
