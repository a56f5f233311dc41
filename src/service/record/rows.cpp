#include "record/rows.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "base/codec.h"

namespace harborline::record {
namespace {

constexpr std::uint8_t kVersion = 2;
// About what a packed row has for its vehicle, and for each entry.
constexpr std::size_t kFieldBytes = 9;

using Parts = std::pair<std::vector<Entry>, Suspicion>;
using Listed = std::vector<std::pair<VehicleId, Parts>>;

Parts parts_of(const Row& row) { return {{row.entries().begin(), row.entries().end()}, row.suspicion()}; }
Row row_of(Parts parts) { return Row(std::move(parts.first), parts.second); }

template <class Body>
std::optional<Body> body_in(ByteView packed) {
  return !packed.empty() && packed.front() == kVersion ? decode<Body>(packed.subspan(1)) : std::nullopt;
}

// A slice's hash is the sum of these, so that one change costs the same however many rows there are.
std::uint64_t hash_of(VehicleId vehicle, const Row& row) {
  const Bytes packed = pack(row);
  return row.empty() ? 0 : XXH3_64bits_withSeed(packed.data(), packed.size(), raw(vehicle));
}

// Vehicle ids are hashes already.
std::size_t slice_of(VehicleId vehicle) { return raw(vehicle) % kSlices; }

}  // namespace

Bytes pack(const Row& row) { return encode(std::pair(kVersion, parts_of(row))); }

Bytes pack(const Rows& rows) {
  Listed listed;
  for (const auto& [vehicle, row] : rows) listed.emplace_back(vehicle, parts_of(row));
  return encode(std::pair(kVersion, std::move(listed)));
}

std::optional<Row> unpack_row(ByteView packed) {
  auto parts = body_in<Parts>(packed);
  return parts ? std::optional(row_of(std::move(*parts))) : std::nullopt;
}

std::optional<Rows> unpack_rows(ByteView packed) {
  auto listed = body_in<Listed>(packed);
  if (!listed) return std::nullopt;
  Rows rows;
  for (auto& [vehicle, parts] : *listed) rows[vehicle].merge(row_of(std::move(parts)));
  return rows;
}

bool RowTable::merge(VehicleId vehicle, const Row& row) {
  if (row.empty()) return false;
  const auto [own, is_new] = slices_[slice_of(vehicle)].try_emplace(vehicle);
  const std::uint64_t before = hash_of(vehicle, own->second);
  if (!own->second.merge(row)) return false;
  const std::uint64_t difference = hash_of(vehicle, own->second) - before;
  hashes_.at(slice_of(vehicle)) += difference;
  digest_ += difference;
  size_ += is_new ? 1 : 0;
  return true;
}

Rows RowTable::merge(const Rows& rows) {
  Rows changed;
  for (const auto& [vehicle, row] : rows) {
    if (merge(vehicle, row)) changed[vehicle] = find(vehicle);
  }
  return changed;
}

const Row& RowTable::find(VehicleId vehicle) const {
  static const Row none;
  const Rows& slice = slices_[slice_of(vehicle)];
  const auto found = slice.find(vehicle);
  return found == slice.end() ? none : found->second;
}

Rows RowTable::all() const { return page({}, 0, SIZE_MAX).rows; }

Page RowTable::page(const SliceHashes& theirs, std::uint32_t first, std::size_t bytes) const {
  Page page;
  std::size_t taken = 0;
  for (std::uint32_t slice = first; slice < kSlices && !page.next; ++slice) {
    if (slices_[slice].empty() || (slice < theirs.size() && theirs[slice] == hashes_.at(slice))) continue;
    if (taken >= bytes) {
      page.next = slice;
      continue;
    }
    page.rows.insert(slices_[slice].begin(), slices_[slice].end());
    for (const auto& [vehicle, row] : slices_[slice]) taken += kFieldBytes * (1 + row.entries().size());
  }
  return page;
}

bool is_spread(std::span<const std::string> stored_in, std::span<const std::string> running_in) {
  return !stored_in.empty() && std::ranges::all_of(running_in, [&](const std::string& zone) {
    return std::ranges::count(stored_in, zone) >=
           std::min<std::ptrdiff_t>(std::ranges::count(running_in, zone), 2);
  });
}

}  // namespace harborline::record
