#include "cluster/floor.h"

#include <algorithm>

namespace harborline::cluster {
namespace {

bool knows(const Floor& floor, std::uint64_t number) {
  const std::set<std::uint64_t>& earlier = floor.earlier;
  return number <= floor.number && (number == 0 || earlier.empty() || number < *earlier.begin() ||
                                    number > *earlier.rbegin() || earlier.contains(number));
}

}  // namespace

void Floor::raise(std::uint64_t to, const std::set<wire::PseudonymHash>& pseudonyms) {
  if (to <= number) return;
  if (!pseudonyms.empty()) {
    if (run.last != number) run = {.after = number};
    run.last = to;
    run.pseudonyms.insert(pseudonyms.begin(), pseudonyms.end());
  }
  if (!earlier.contains(number)) earlier = {number};
  earlier.insert(number = to);
}

bool Floor::covers(const Floor& other, HasWithdrawn own) const {
  // A repeat under format 6 stops the bindings that name no signers with no new number.
  const bool stops_its_bindings = number >= other.number || needs_signers;
  return knows(*this, other.number) ||
         (stops_its_bindings && other.run.last == other.number && knows(*this, other.run.after) &&
          std::ranges::all_of(other.run.pseudonyms, own));
}

void Floor::take(const Floor& other, HasWithdrawn own, HasWithdrawn others) {
  needs_signers |= other.needs_signers;
  if (covers(other, own)) return;
  if (other.covers(*this, others)) {
    if (!other.run.pseudonyms.empty()) run = other.run;
    number = std::max(number, other.number);
    earlier.clear();
  } else {
    raise(std::max(number, other.number) + 1);
    earlier.insert(other.number);
  }
  earlier.insert(other.earlier.begin(), other.earlier.end());
}

}  // namespace harborline::cluster
