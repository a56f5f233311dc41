#include "trust/decisions.h"

#include <fmt/format.h>

#include "base/contains.h"
#include "base/text_hash.h"

namespace harborline::trust {
namespace {

// Copies of an order are dated by different nodes, so the time is left out.
std::uint64_t digest_of(const FlagEvent& order) {
  return text_hash("decision:", fmt::format("{} {} {} {} {}", raw(order.kind), order.serial, order.by.size(),
                                            order.by, order.reason));
}

std::string obstacle_to_clear(const FlagEvent& order, const Seen& seen, const Dossier& dossier) {
  if (order.serial > dossier.flags_raised)
    return fmt::format("the vehicle's latest flag is number {}, not {}", dossier.flags_raised, order.serial);
  if (dossier.open_flags.empty() && !dossier.behind) return "the vehicle has no open flag";
  for (const OpenFlag& flag : dossier.open_flags) {
    const auto chosen = std::ranges::find(seen.flags, flag.serial, &SeenFlag::serial);
    if (chosen == seen.flags.end() || flag.serial > order.serial) {
      return fmt::format("clearing takes all of a vehicle's flags, and its flag number {} is open too",
                         flag.serial);
    }
    if (firmness_of(flag) > chosen->firmness) {
      return fmt::format("its flag number {} has been {} meanwhile, so look at it again", flag.serial,
                         flag.confirmed == Confirmed::kYes ? "confirmed as a real lie" : "held");
    }
  }
  if (seen.decisions != dossier.decisions.count)
    return "another decision about the vehicle came first, so look at its flags again";
  return {};
}

Ruling clear(const FlagEvent& order, const Seen& seen, bool is_known, Dossier& dossier) {
  // A vehicle may need restoring again, so a known order that the dossier still calls for is a new one.
  if (std::string obstacle = obstacle_to_clear(order, seen, dossier); !obstacle.empty())
    return {.refusal = is_known ? "" : std::move(obstacle)};
  if (dossier.behind) dossier.skip_serials(order.time);
  dossier.clear_flags();
  dossier.decisions.latest.clear();
  return {.carried_out = true};
}

Ruling put_back(std::uint32_t serial, const LostFlag& lost, Dossier& dossier) {
  const auto own = std::ranges::find(dossier.open_flags, serial, &OpenFlag::serial);
  if (own != dossier.open_flags.end()) {
    if (!is_less_firm(*own, lost)) return {};
    if (!own->held_until_cleared()) own->hold = HoldCause::kOperator;
    if (lost.confirmed) own->confirmed = Confirmed::kYes;
    ++dossier.version;
    return {.carried_out = true};
  }
  if (serial == 0 || dossier.knows_of(serial)) return {};
  Dossier only_it{.flags_raised = serial,
                  .open_flags = {{.serial = serial,
                                  .kind = lost.kind,
                                  .hold = HoldCause::kOperator,
                                  .confirmed = lost.confirmed ? Confirmed::kYes : Confirmed::kNo}}};
  if (serial > 1) only_it.skipped = {{0, serial - 1}};
  dossier.merge_flags(only_it);
  return {.carried_out = true};
}

Ruling hold(const FlagEvent& order, const Seen& seen, bool is_known, Dossier& dossier) {
  if (seen.lost) return put_back(order.serial, *seen.lost, dossier);
  const auto flag = std::ranges::find(dossier.open_flags, order.serial, &OpenFlag::serial);
  if (flag == dossier.open_flags.end()) return {.refusal = "the vehicle has no such open flag"};
  if (is_known) return {};
  if (!remembers_since(seen, dossier))
    return {.refusal = "too many other decisions about the vehicle came first"};
  if (!flag->held_until_cleared()) flag->hold = HoldCause::kOperator;
  if (order.kind == FlagEventKind::kConfirmed) flag->confirmed = Confirmed::kYes;
  // Even if the stamp is otherwise the same, so that a copy that lacks the decision is seen to be behind.
  ++dossier.version;
  return {.carried_out = true};
}

}  // namespace

Firmness firmness_of(const OpenFlag& flag) {
  if (flag.confirmed == Confirmed::kYes) return Firmness::kConfirmed;
  if (flag.confirmed == Confirmed::kPerhaps) return Firmness::kPerhapsConfirmed;
  return flag.held() ? Firmness::kHeld : Firmness::kOpen;
}

bool is_less_firm(const OpenFlag& flag, const LostFlag& lost) {
  return !flag.held_until_cleared() || (lost.confirmed && flag.confirmed == Confirmed::kNo);
}

Seen seen_in(const Dossier& dossier) {
  Seen seen{dossier.decisions.count};
  for (const OpenFlag& flag : dossier.open_flags) seen.flags.push_back({flag.serial, firmness_of(flag)});
  return seen;
}

bool remembers_since(const Seen& seen, const Dossier& dossier) {
  return seen.decisions + dossier.decisions.latest.size() >= dossier.decisions.count;
}

Ruling carry_out(const FlagEvent& order, const Seen& seen, Dossier& dossier) {
  if (order.kind == FlagEventKind::kWorkedOff) return {.refusal = "only evidence works a flag off"};
  const std::uint64_t digest = digest_of(order);
  std::vector<std::uint64_t>& latest = dossier.decisions.latest;
  Ruling ruling = (order.closes() ? clear : hold)(order, seen, contains(latest, digest), dossier);
  if (!ruling.carried_out) return ruling;
  ++dossier.decisions.count;
  latest.push_back(digest);
  if (latest.size() > kDecisionsRemembered) latest.erase(latest.begin());
  return ruling;
}

}  // namespace harborline::trust
