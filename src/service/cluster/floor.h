// A vehicle's floor stands in for withdrawals whose pseudonyms a gateway or an earlier release does not name.
// Under format 5 each withdrawal raises it, and rival floors must merge just as they do in 0.7.0, or nodes of
// the two releases would keep different files. From format 6 on, `earlier` and `run` only describe the past.
#pragma once

#include <absl/functional/function_ref.h>

#include <set>

#include "wire/signers.h"

namespace harborline::cluster {

struct Floor {
  // The raisings above `after` and up to `last` did nothing but withdraw these at once.
  struct Run {
    std::uint64_t after = 0;
    std::uint64_t last = 0;
    std::set<wire::PseudonymHash> pseudonyms{};

    bool operator==(const Run&) const = default;
  };
  // Whether the file of that floor has the pseudonym as withdrawn.
  using HasWithdrawn = absl::FunctionRef<bool(wire::PseudonymHash)>;

  // In knowledge of all raisings before it. It may name all that it stands for.
  void raise(std::uint64_t to, const std::set<wire::PseudonymHash>& pseudonyms = {});
  // It knows the other's raisings by their numbers, or has repeated them since.
  bool covers(const Floor& other, HasWithdrawn own) const;
  // If each has a raising that the other lacks, the bindings of neither are good. A number above both says
  // so.
  void take(const Floor& other, HasWithdrawn own, HasWithdrawn others);

  bool operator==(const Floor&) const = default;

  // Bindings that were written under a lower one may have a withdrawn pseudonym of the vehicle.
  std::uint64_t number = 0;
  // One was withdrawn with no new number, so only a gateway that names signers may speak for it.
  bool needs_signers = false;
  // Numbers that it has had in a row. One between two of them is a rival's.
  std::set<std::uint64_t> earlier{};
  Run run{};
};

}  // namespace harborline::cluster
