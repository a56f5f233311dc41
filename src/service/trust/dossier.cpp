#include "trust/dossier.h"

#include <algorithm>

#include "base/contains.h"

namespace harborline::trust {
namespace {

std::vector<Skipped> unknown_to_both(const Dossier& one, const Dossier& other) {
  const auto unknown_to = [last = std::max(one.last_serial(), other.last_serial())](const Dossier& dossier) {
    std::vector<Skipped> ranges = dossier.skipped;
    std::erase_if(ranges, [&](const Skipped& range) { return range.after >= dossier.flags_raised; });
    ranges.push_back({dossier.flags_raised, last});
    return ranges;
  };
  std::vector<Skipped> common;
  for (const Skipped& first : unknown_to(one)) {
    for (const Skipped& second : unknown_to(other)) {
      const Skipped overlap{std::max(first.after, second.after), std::min(first.through, second.through)};
      if (overlap.after < overlap.through) common.push_back(overlap);
    }
  }
  return common;
}

// Flags that share a serial are forgotten together, or one of them would seem to be lost. A list that has
// forgotten any stays full, which is how that is known.
void remember(FlagKey flag, std::vector<FlagKey>& latest) {
  if (!contains(latest, flag)) latest.insert(std::ranges::upper_bound(latest, flag), flag);
  const auto later = std::ranges::upper_bound(latest, latest.front().serial, {}, &FlagKey::serial);
  if (latest.end() - later >= std::ptrdiff_t{kFlagsRemembered} || latest.size() > kMostFlagsRemembered)
    latest.erase(latest.begin(), later);
}

}  // namespace

Stamp Dossier::stamp() const {
  const float steps = std::floor(trust * kTrustSteps + 1e-4F);
  return {version, steps / kTrustSteps, static_cast<std::uint32_t>(open_flags.size()),
          std::ranges::any_of(open_flags, &OpenFlag::held)};
}

void Dossier::skip_serials(WallTime lost_before) {
  const auto through = static_cast<std::uint32_t>(
      std::clamp<std::int64_t>(lost_before.time_since_epoch() / 1s, 0, UINT32_MAX));
  if (through <= last_serial()) return;
  if (last_serial() == flags_raised) skipped.push_back({flags_raised});
  skipped.back().through = through;
}

bool Dossier::knows_of(FlagKey flag) const {
  const std::uint32_t serial = flag.serial;
  if (contains(latest_flags, serial, &FlagKey::serial)) return contains(latest_flags, flag);
  // Every flag with a mark is listed until later ones push it out. Those of earlier releases never were.
  const bool may_be_forgotten =
      latest_flags.size() >= kFlagsRemembered && serial < latest_flags.front().serial;
  if (flag.tag != FlagTag::kNone && !may_be_forgotten) return contains(open_flags, flag, &OpenFlag::key);
  return serial <= flags_raised && std::ranges::none_of(skipped, [serial](const Skipped& range) {
           return range.after < serial && serial <= range.through;
         });
}

bool Dossier::has_closed(FlagKey flag) const {
  return knows_of(flag) && !contains(open_flags, flag, &OpenFlag::key);
}

void Dossier::tag(FlagKey flag) {
  for (OpenFlag& open : open_flags) {
    if (open.serial == flag.serial) open.tag = flag.tag;
  }
  remember(flag, latest_flags);
}

std::uint32_t Dossier::count_of_flags() const {
  std::uint32_t count = flags_raised;
  for (const Skipped& range : skipped)
    count -= range.through < flags_raised ? range.through - range.after : 0;
  return count;
}

bool Dossier::hold_flags(std::uint32_t first_serial, std::uint32_t last_serial) {
  bool any = false;
  amend([&] {
    for (OpenFlag& flag : open_flags) {
      if (flag.serial < first_serial || flag.serial > last_serial) continue;
      if (!flag.held_until_cleared()) flag.hold = HoldCause::kOperator;
      any = true;
    }
  });
  return any;
}

void Dossier::merge_flags(const Dossier& rival) {
  const Stamp before = stamp();
  std::vector<FlagKey> learnt = rival.latest_flags;
  std::erase_if(learnt, [this](FlagKey flag) { return knows_of(flag); });
  for (OpenFlag flag : rival.open_flags) {
    const auto own = std::ranges::find(open_flags, flag.key(), &OpenFlag::key);
    if (own != open_flags.end()) {
      if (!own->held_until_cleared() && flag.held()) own->hold = flag.hold;
      own->confirmed = std::max(own->confirmed, flag.confirmed);
    }
    if (own != open_flags.end() || knows_of(flag.key())) continue;
    learnt.push_back(flag.key());
    // How its episode ended is not known here.
    if (!flag.held_until_cleared()) flag.hold = HoldCause::kInterrupted;
    if (open_flags.size() < kMaxOpenFlags) open_flags.push_back(flag);
    trust = std::min(trust, kFlaggedTrust);
  }
  std::ranges::sort(open_flags, {}, &OpenFlag::key);
  for (const FlagKey flag : learnt) {
    // Its own flag of that serial, from an earlier release, would otherwise seem to be lost from now on.
    if (const FlagKey untagged{flag.serial}; knows_of(untagged)) remember(untagged, latest_flags);
    remember(flag, latest_flags);
  }
  skipped = unknown_to_both(*this, rival);
  flags_raised = std::max(flags_raised, rival.flags_raised);
  if (rival.decisions.count > decisions.count) decisions = rival.decisions;
  history = std::max(history, rival.history);
  if (stamp() != before) version = std::max(version, rival.version) + 1;
}

}  // namespace harborline::trust
