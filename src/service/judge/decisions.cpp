#include "judge/decisions.h"

#include <fmt/format.h>

#include "base/contains.h"
#include "base/text_hash.h"
#include "judge/merging.h"

namespace harborline::judge {
namespace {

constexpr const char* kOvertaken =
    "another decision about the vehicle came first, so look at its flags again";

// The flag that a hold means. One that gives only a serial means the open flag that has it.
FlagKey subject_of(const FlagEvent& order, const Seen& seen, const Dossier& dossier) {
  for (const SeenFlag& flag : seen.flags) {
    if (flag.key.serial == order.serial) return flag.key;
  }
  const auto own = std::ranges::find(dossier.open_flags, order.serial, &OpenFlag::serial);
  return own != dossier.open_flags.end() ? own->key() : FlagKey{order.serial};
}

// Copies of an order are dated by different nodes, so the time is left out.
std::uint64_t digest_of(const FlagEvent& order, FlagKey subject) {
  return text_hash("decision:", fmt::format("{} {} {} {} {} {}", raw(order.kind), subject.serial,
                                            raw(subject.tag), order.by.size(), order.by, order.reason));
}

bool needs_clearing(const Dossier& dossier) { return !dossier.open_flags.empty() || dossier.behind; }

std::string obstacle_to_clear(const FlagEvent& order, const Seen& seen, const Dossier& dossier) {
  if (order.serial > dossier.flags_raised)
    return fmt::format("the vehicle's latest flag is number {}, not {}", dossier.flags_raised, order.serial);
  const auto is_closed = [&](FlagKey flag) { return dossier.has_closed(flag); };
  if (!needs_clearing(dossier) && std::ranges::none_of(seen.unrecorded, is_closed))
    return "the vehicle has no open flag";
  for (const OpenFlag& flag : dossier.open_flags) {
    const auto chosen = std::ranges::find(seen.flags, flag.key(), &SeenFlag::key);
    if (chosen == seen.flags.end() || flag.serial > order.serial) {
      return fmt::format("clearing takes all of a vehicle's flags, and its flag number {} is open too",
                         flag.serial);
    }
    if (firmness_of(flag) > chosen->firmness) {
      return fmt::format("its flag number {} has been {} meanwhile, so look at it again", flag.serial,
                         flag.confirmed == Confirmed::kYes ? "confirmed as a real lie" : "held");
    }
  }
  if (seen.decisions != dossier.decisions.count) return kOvertaken;
  return {};
}

Ruling clear(const FlagEvent& order, const Seen& seen, bool is_known, Dossier& dossier) {
  // A vehicle may need restoring again, so a known order that the dossier still calls for is a new one.
  if (std::string obstacle = obstacle_to_clear(order, seen, dossier); !obstacle.empty())
    return {.refusal = is_known ? "" : std::move(obstacle)};
  if (dossier.behind) {
    dossier.skip_serials(order.time);
    leap_version(order.time, dossier);
  }
  Ruling ruling{.carried_out = true};
  for (const OpenFlag& flag : dossier.open_flags) ruling.flags.push_back(flag.key());
  for (const FlagKey flag : seen.unrecorded) {
    if (dossier.has_closed(flag)) ruling.flags.push_back(flag);
  }
  if (needs_clearing(dossier)) {
    dossier.clear_flags();
  } else {
    ++dossier.version;  // Only the record is mended, so the trust and the evidence stay.
  }
  dossier.decisions.latest.clear();
  return ruling;
}

Ruling hold(const FlagEvent& order, FlagKey key, const Seen& seen, bool is_known, Dossier& dossier) {
  const auto flag = std::ranges::find(dossier.open_flags, key, &OpenFlag::key);
  if (flag == dossier.open_flags.end()) return {.refusal = "the vehicle has no such open flag"};
  if (is_known) return {};
  if (!remembers_since(seen, dossier))
    return {.refusal = "too many other decisions about the vehicle came first"};
  if (!flag->held_firmly()) flag->hold = HoldCause::kOperator;
  if (order.kind == FlagEventKind::kConfirmed) flag->confirmed = Confirmed::kYes;
  // Even if the stamp is otherwise the same, so that a copy that lacks the decision is seen to be behind.
  ++dossier.version;
  return {.carried_out = true, .flags = {key}};
}

}  // namespace

Firmness firmness_of(const OpenFlag& flag) {
  if (flag.confirmed == Confirmed::kYes) return Firmness::kConfirmed;
  if (flag.confirmed == Confirmed::kPerhaps) return Firmness::kPerhapsConfirmed;
  return flag.held() ? Firmness::kHeld : Firmness::kOpen;
}

Seen seen_in(const Dossier& dossier) {
  Seen seen{dossier.decisions.count};
  for (const OpenFlag& flag : dossier.open_flags) seen.flags.push_back({flag.key(), firmness_of(flag)});
  return seen;
}

bool remembers_since(const Seen& seen, const Dossier& dossier) {
  return seen.decisions + dossier.decisions.latest.size() >= dossier.decisions.count;
}

Ruling carry_out(const FlagEvent& order, const Seen& seen, Dossier& dossier) {
  if (order.kind == FlagEventKind::kWorkedOff) return {.refusal = "only evidence works a flag off"};
  const FlagKey subject = order.closes() ? FlagKey{order.serial} : subject_of(order, seen, dossier);
  const std::uint64_t digest = digest_of(order, subject);
  std::vector<std::uint64_t>& latest = dossier.decisions.latest;
  const bool is_known = contains(latest, digest);
  Ruling ruling =
      order.closes() ? clear(order, seen, is_known, dossier) : hold(order, subject, seen, is_known, dossier);
  if (!ruling.carried_out) return ruling;
  ++dossier.decisions.count;
  latest.push_back(digest);
  if (latest.size() > kDecisionsRemembered) latest.erase(latest.begin());
  return ruling;
}

}  // namespace harborline::judge
