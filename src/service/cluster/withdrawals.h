// The pseudonyms that have been taken from their vehicles. journal/withdrawals-as-acts.md has the design.
#pragma once

#include <absl/container/btree_map.h>

#include <map>

#include "base/format.h"
#include "base/ids.h"
#include "base/time.h"
#include "cluster/floor.h"
#include "wire/messages.h"

namespace harborline::cluster {

// From this format on, gateways name the pseudonym of each report.
inline constexpr Format kFormatOfSigners = kFormatOfRows;

struct Withdrawals {
  // The end of one that is out at once, whatever any clock says.
  static constexpr WallTime kAtOnce{};

  // The earliest end wins. Returns whether this is it.
  bool end(wire::PseudonymHash pseudonym, WallTime at);
  WallTime end_of(wire::PseudonymHash pseudonym) const;
  bool is_out(wire::PseudonymHash pseudonym) const { return end_of(pseudonym) == kAtOnce; }
  const Floor& floor_of(VehicleId vehicle) const;

  // Of a gateway's certificate, by its `withdrawal`.
  bool allow_bindings(VehicleId vehicle, std::uint64_t withdrawal) const;
  // By its signers, if it names any, at its report's date.
  bool allow(const wire::Request& request) const;

  bool include(const Withdrawals& other) const;
  void take(const Withdrawals& other);

  bool operator==(const Withdrawals&) const = default;

  absl::btree_map<wire::PseudonymHash, WallTime> ends;
  std::map<VehicleId, Floor> floors;
};

}  // namespace harborline::cluster
