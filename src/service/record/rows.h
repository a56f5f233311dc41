// A city's rows, and how two holders of them find their differences.
#pragma once

#include <array>
#include <map>
#include <optional>

#include "base/bytes.h"
#include "record/row.h"

namespace harborline::record {

using Rows = std::map<VehicleId, Row>;

// The forms that are sent and stored. Each begins with its version. Nothing if the bytes are damaged.
Bytes pack(const Row& row);
Bytes pack(const Rows& rows);
std::optional<Row> unpack_row(ByteView packed);
std::optional<Rows> unpack_rows(ByteView packed);

// Vehicles fall into slices by their ids. More slices send fewer rows for one difference, and more hashes.
inline constexpr std::uint32_t kSlices = 512;

// One for each slice. Too few stand for empty slices.
using SliceHashes = std::vector<std::uint64_t>;

struct Page {
  Rows rows;
  std::optional<std::uint32_t> next;  // The slice to go on from, if any more differ.
};

class RowTable {
 public:
  // Returns whether the vehicle's row has changed.
  bool merge(VehicleId vehicle, const Row& row);
  // Returns the rows that have changed, as they are now.
  Rows merge(const Rows& rows);

  // Empty if the vehicle has never been flagged, nor near it.
  const Row& find(VehicleId vehicle) const;
  Rows all() const;
  std::size_t size() const { return size_; }

  // Equal for tables that have the same rows.
  std::uint64_t digest() const { return digest_; }
  SliceHashes hashes() const { return {hashes_.begin(), hashes_.end()}; }
  // The slices from `first` on whose hashes are not `theirs`, until they make about `bytes`.
  Page page(const SliceHashes& theirs, std::uint32_t first, std::size_t bytes) const;

 private:
  std::vector<Rows> slices_{kSlices};
  std::array<std::uint64_t, kSlices> hashes_{};
  std::uint64_t digest_ = 0;
  std::size_t size_ = 0;
};

// Whether a row would outlast a node of each zone, and any zone: two nodes of each have stored it, or all of
// a smaller one. The lists have the zone of each node that has stored it, and of each that is running.
bool is_spread(std::span<const std::string> stored_in, std::span<const std::string> running_in);

}  // namespace harborline::record
