#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/endpoint.h"
#include "wire/guards.h"

namespace harborline::wire {

// Holds the cost of checking false certificates to a tenth of a core, without letting a forger spend what
// honest newcomers need. Only a failed check is charged. A source draws on one of three budgets, by whether
// checks have lately failed at its own port, elsewhere at its address, or at neither.
class CheckBudget {
 public:
  bool allows(const Endpoint& from, Instant now) const;
  void charge(const Endpoint& from, Instant now);
  void forget_old(Instant now);

 private:
  static constexpr Rate kFromCleanAddresses{.per_second = 400, .burst = 20};
  static constexpr Rate kFromCleanPorts{.per_second = 400, .burst = 20};
  static constexpr Rate kFromFailingPorts{.per_second = 200, .burst = 10};
  static constexpr Rate kFromOneAddress{.per_second = 200, .burst = 10};  // Of its clean ports.
  static constexpr Rate kFromOnePort{.per_second = 5, .burst = 5};

  template <Rate kRate>
  struct Source {
    Allowance<kRate> allowance;
    Instant last_failed;
  };

  // Each entry cost a charge, so the rates above bound both tables.
  absl::flat_hash_map<decltype(Endpoint::address), Source<kFromOneAddress>> addresses_;
  absl::flat_hash_map<std::pair<decltype(Endpoint::address), std::uint16_t>, Source<kFromOnePort>> ports_;
  Allowance<kFromCleanAddresses> clean_addresses_;
  Allowance<kFromCleanPorts> clean_ports_;
  Allowance<kFromFailingPorts> failing_ports_;
};

}  // namespace harborline::wire
