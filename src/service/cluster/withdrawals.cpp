#include "cluster/withdrawals.h"

#include <algorithm>
#include <functional>

namespace harborline::cluster {

bool Withdrawals::end(wire::PseudonymHash pseudonym, WallTime at) {
  if (at >= end_of(pseudonym)) return false;
  ends[pseudonym] = at;
  return true;
}

WallTime Withdrawals::end_of(wire::PseudonymHash pseudonym) const {
  const auto found = ends.find(pseudonym);
  return found != ends.end() ? found->second : WallTime::max();
}

const Floor& Withdrawals::floor_of(VehicleId vehicle) const {
  static const Floor kNone;
  const auto found = floors.find(vehicle);
  return found != floors.end() ? found->second : kNone;
}

bool Withdrawals::allow_bindings(VehicleId vehicle, std::uint64_t withdrawal) const {
  const Floor& floor = floor_of(vehicle);
  return withdrawal >= (floor.needs_signers ? wire::kNamesSigners : floor.number);
}

bool Withdrawals::allow(const wire::Request& request) const {
  if (!request.signers) return true;
  const wire::Signers& signers = *request.signers;
  const auto has_ended = [&](wire::PseudonymHash pseudonym) {
    return end_of(pseudonym) <= std::max(request.report.measured, kAtOnce);
  };
  return signers.floor >= floor_of(request.sender.vehicle).number && !has_ended(signers.latest) &&
         !(signers.earlier && has_ended(*signers.earlier));
}

bool Withdrawals::include(const Withdrawals& other) const {
  return std::ranges::all_of(other.ends, [&](const auto& act) { return end_of(act.first) <= act.second; }) &&
         std::ranges::all_of(other.floors, [&](const auto& entry) {
           const Floor& own = floor_of(entry.first);
           return own.covers(entry.second, std::bind_front(&Withdrawals::is_out, this)) &&
                  own.needs_signers >= entry.second.needs_signers;
         });
}

void Withdrawals::take(const Withdrawals& other) {
  for (const auto& [vehicle, floor] : other.floors)
    floors[vehicle].take(floor, std::bind_front(&Withdrawals::is_out, this),
                         std::bind_front(&Withdrawals::is_out, &other));
  for (const auto& [pseudonym, at] : other.ends) end(pseudonym, at);
}

}  // namespace harborline::cluster
