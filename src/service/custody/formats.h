// What custody stores and sends. Each value starts with kFormatVersion.
#pragma once

#include <variant>

#include "base/codec.h"
#include "base/ids.h"
#include "base/state.h"

namespace harborline::custody {

inline constexpr std::uint8_t kFormatVersion = 1;

// How many times a dossier has moved. Of two claims to it, the higher is the newer.
using Hop = std::uint64_t;
// Counts from 1 for each ordered pair of regions.
using Sequence = std::uint64_t;

// Table::kHeld, by vehicle, is a Hop.

// Table::kHome, by vehicle.
struct HomeRecord {
  Hop hop = 0;
  RegionId holder = kNoRegion;  // kNoRegion while parked.
  Bytes dossier;                // Only while parked.

  bool parked() const { return holder == kNoRegion; }
  void fields(auto& io) { io(hop, holder, dossier); }
};

// Table::kOutbox, by receiving region and sequence.
struct Parcel {
  VehicleId vehicle{};
  Hop hop = 0;
  bool parking = false;
  Bytes dossier;

  void fields(auto& io) { io(vehicle, hop, parking, dossier); }
};

// Table::kChannel, by the other region.
struct Sequences {
  Sequence issued = 0;
  Sequence accepted = 0;

  bool operator==(const Sequences&) const = default;
  void fields(auto& io) { io(issued, accepted); }
};

struct Transfer {
  Sequence sequence = 0;
  Sequence acknowledged = 0;  // The sender will never again send this one, or any before it.
  Parcel parcel;

  void fields(auto& io) { io(sequence, acknowledged, parcel); }
};

// Every transfer up to this one is committed at the receiver.
struct Receipt {
  Sequence through = 0;

  void fields(auto& io) { io(through); }
};

using Claims = std::vector<std::pair<VehicleId, Hop>>;

// From a holder to a home: "I hold these."
struct Notice {
  Claims claims;

  void fields(auto& io) { io(claims); }
};

// From a home: "I have committed these, or newer."
struct Noted {
  Claims claims;

  void fields(auto& io) { io(claims); }
};

using LetterBody = std::variant<Transfer, Receipt, Notice, Noted>;

struct Letter {
  RegionId to{};
  Bytes body;
};

// The latest value of each key that has changed, so that a stalled commit can't make it grow for ever.
using Writes = std::map<Key, std::optional<Bytes>>;

template <class T>
Bytes pack(const T& value) {
  Bytes out;
  Writer{out}(kFormatVersion, value);
  return out;
}

template <class T>
std::optional<T> unpack(ByteView bytes) {
  if (bytes.empty() || bytes.front() != kFormatVersion) return std::nullopt;
  return decode<T>(bytes.subspan(1));
}

inline Letter letter_to(RegionId to, const LetterBody& body) { return {to, pack(body)}; }

}  // namespace harborline::custody
