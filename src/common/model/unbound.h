// Senders that a gateway carries and that are bound to no enrolled vehicle. Their ids lie in a range that
// enrolment refuses, so whatever has an id can tell, even before a datagram is opened.
#pragma once

#include "base/ids.h"

namespace harborline {

inline constexpr std::uint64_t kUnboundIds = 0xFFFF'FFFF'0000'0000;
inline constexpr std::uint64_t kListenerIds = 0xFFFF'FFFF'8000'0000;

constexpr bool is_unbound(VehicleId sender) { return raw(sender) >= kUnboundIds; }
// An unbound sender that is no object and lists none. It only asks for the scene at a place.
constexpr bool is_listener(VehicleId sender) { return raw(sender) >= kListenerIds; }
// Any other unbound sender. Anyone with a radio can be any number of these.
constexpr bool is_stranger(VehicleId sender) { return is_unbound(sender) && !is_listener(sender); }

// Each takes the number's low 31 bits.
constexpr VehicleId unbound_id(std::uint64_t number) {
  return VehicleId{kUnboundIds | (number & ~kListenerIds)};
}
constexpr VehicleId listener_id(std::uint64_t number) { return VehicleId{kListenerIds | number}; }

}  // namespace harborline
