#include "region/originals.h"

#include <utility>

#include "base/codec.h"
#include "base/text_hash.h"

namespace harborline::region {

Originals::Originals(const State& synced) {
  for (const auto& [key, value] : entries_of(synced, Table::kOriginal))
    entries_[VehicleId{key.id}][key.part] = {decode<Original>(value).value_or(Original{}).date, value.size()};
}

bool Originals::keep(VehicleId vehicle, const Original& original) {
  Bytes value = encode(original);
  const std::uint64_t hash =
      text_hash("original:", {reinterpret_cast<const char*>(value.data()), value.size()});
  auto& own = entries_[vehicle];
  if (const auto known = own.find(hash); known != own.end()) return known->second.sync <= synced_;
  std::size_t bytes = value.size();
  for (const auto& [other, entry] : own) bytes += sizeof(Key) + sizeof entry + entry.bytes;
  if (bytes > kMostBytes) return true;
  own[hash] = {original.date, value.size(), prepared_ + 1};
  changes_.push_back({{Table::kOriginal, raw(vehicle), hash}, std::move(value)});
  return false;
}

void Originals::drop_if(VehicleId vehicle, const std::function<bool(WallTime)>& is_unwanted) {
  const auto own = entries_.find(vehicle);
  if (own == entries_.end()) return;
  std::erase_if(own->second, [&](const auto& entry) {
    if (!is_unwanted(entry.second.date)) return false;
    const Key key{Table::kOriginal, raw(vehicle), entry.first};
    if (std::erase_if(changes_, [&](const auto& change) { return change.key == key; }) == 0)
      changes_.push_back({key});
    return true;
  });
  if (own->second.empty()) entries_.erase(own);
}

void Originals::prepare_sync(Changes& out) {
  ++prepared_;
  std::ranges::move(std::exchange(changes_, {}), std::back_inserter(out));
}

}  // namespace harborline::region
