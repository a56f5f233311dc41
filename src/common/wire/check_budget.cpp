#include "wire/check_budget.h"

#include "base/socket_address.h"

namespace harborline::wire {
namespace {

// Longer makes a forger find more new ports and addresses, for up to 800 entries a second.
constexpr Duration kRememberFailuresFor = 1min;
// One IPv6 subscriber has a whole /64.
constexpr std::size_t kPrefixBytes = 8;

auto subscriber_of(Endpoint from) {
  if (!is_ipv4(from)) std::fill(from.address.begin() + kPrefixBytes, from.address.end(), 0);
  return from.address;
}

}  // namespace

bool CheckBudget::allows(const Endpoint& from, Instant now) const {
  if (const auto port = ports_.find({from.address, from.port}); port != ports_.end())
    return !port->second.allowance.spent(now) && !failing_ports_.spent(now);
  if (const auto address = addresses_.find(subscriber_of(from)); address != addresses_.end())
    return !address->second.allowance.spent(now) && !clean_ports_.spent(now);
  return !clean_addresses_.spent(now);
}

void CheckBudget::charge(const Endpoint& from, Instant now) {
  const auto [port, is_clean_port] = ports_.try_emplace({from.address, from.port});
  const auto [address, is_clean_address] = addresses_.try_emplace(subscriber_of(from));
  port->second.allowance.charge(now);
  port->second.last_failed = address->second.last_failed = now;
  if (is_clean_address) {
    clean_addresses_.charge(now);
  } else if (is_clean_port) {
    address->second.allowance.charge(now);
    clean_ports_.charge(now);
  } else {
    failing_ports_.charge(now);
  }
}

void CheckBudget::forget_old(Instant now) {
  const auto is_old = [now](const auto& entry) {
    return now - entry.second.last_failed > kRememberFailuresFor;
  };
  absl::erase_if(ports_, is_old);
  absl::erase_if(addresses_, is_old);
}

}  // namespace harborline::wire
