#include "judge/dossier.h"

#include <algorithm>

#include "base/contains.h"
#include "judge/merging.h"

namespace harborline::judge {

record::Entry OpenFlag::entry() const {
  using enum record::Firmness;
  return {.key = key(),
          .firmness = confirmed == Confirmed::kYes ? kConfirmed
                      : held_firmly()              ? kHeld
                                                   : kOpen,
          .hold = held_until_cleared() ? hold : HoldCause::kNone,
          .kind = kind};
}

Stamp Dossier::stamp() const {
  const float steps = std::floor(trust * kTrustSteps + 1e-4F);
  return {version, steps / kTrustSteps, static_cast<std::uint32_t>(open_flags.size()),
          std::ranges::any_of(open_flags, &OpenFlag::held),
          on_probation && open_flags.empty() && trust < kDownWeightedBelow};
}

void Dossier::note_suspicion() {
  using enum record::Lapses;
  const record::Lapses lapses = owed_s > 0 ? kOwed : std::max(slow_sum, lost_sum) > kPromotion ? kMany : kFew;
  if (lapses != suspicion.lapses) suspicion = {suspicion.changes + 1, lapses};
}

void Dossier::skip_serials(WallTime lost_before) {
  skip_through(static_cast<std::uint32_t>(
      std::clamp<std::int64_t>(lost_before.time_since_epoch() / 1s, 0, UINT32_MAX)));
}

void Dossier::skip_through(std::uint32_t serial) {
  if (serial <= last_serial()) return;
  if (last_serial() == flags_raised) skipped.push_back({flags_raised});
  skipped.back().through = serial;
}

bool Dossier::knows_of(FlagKey flag) const {
  if (contains(open_flags, flag, &OpenFlag::key) || closed_flags.has_closed(flag)) return true;
  // Releases before 0.6.0 gave no marks, and listed no closed flags.
  const std::vector<FlagKey> latest = latest_flags();
  if (flag.tag != FlagTag::kNone)
    return latest.size() >= kFlagsRemembered && flag.serial < latest[latest.size() - kFlagsRemembered].serial;
  return flag.serial <= flags_raised && !contains(latest, flag.serial, &FlagKey::serial) &&
         std::ranges::none_of(skipped, [&](const Skipped& range) {
           return range.after < flag.serial && flag.serial <= range.through;
         });
}

bool Dossier::has_closed(FlagKey flag) const {
  return knows_of(flag) && !contains(open_flags, flag, &OpenFlag::key);
}

std::vector<FlagKey> Dossier::latest_flags() const {
  std::vector<FlagKey> flags;
  std::ranges::transform(open_flags, std::back_inserter(flags), &OpenFlag::key);
  for (const record::Entry& entry : closed_flags.entries()) {
    if (entry.firmness != record::Firmness::kProposed) flags.push_back(entry.key);
  }
  std::ranges::sort(flags);
  return flags;
}

void Dossier::tag(FlagKey flag) {
  for (OpenFlag& open : open_flags) {
    if (open.serial == flag.serial) open.tag = flag.tag;
  }
}

std::uint32_t Dossier::count_of_flags() const {
  std::uint32_t count = flags_raised;
  for (const Skipped& range : skipped)
    count -= range.through < flags_raised ? range.through - range.after : 0;
  return std::max(count, static_cast<std::uint32_t>(latest_flags().size()));
}

bool Dossier::hold_flags(std::uint32_t first_serial, std::uint32_t last_serial) {
  bool any = false;
  amend([&] {
    for (OpenFlag& flag : open_flags) {
      if (flag.serial < first_serial || flag.serial > last_serial) continue;
      if (!flag.held_firmly()) flag.hold = HoldCause::kOperator;
      any = true;
    }
  });
  return any;
}

void Dossier::close_flags(std::span<const OpenFlag> flags) {
  std::vector<record::Entry> entries;
  for (const OpenFlag& flag : flags) {
    entries.push_back(flag.entry());
    if (flag.confirmed == Confirmed::kPerhaps) entries.back().firmness = record::Firmness::kConfirmed;
  }
  std::erase_if(open_flags,
                [&](const OpenFlag& flag) { return contains(entries, flag.key(), &record::Entry::key); });
  closed_flags.close(std::move(entries));
  closed_flags.forget_earlier_closings();
}

void Dossier::clear_flags() {
  close_flags(open_flags);
  *this = {.version = version + 1,
           .flags_raised = flags_raised,
           .skipped = skipped,
           .closed_flags = closed_flags,
           .decisions = decisions,
           .suspicion = suspicion,
           .unknown_fields = unknown_fields};
  note_suspicion();
}

void Dossier::merge_flags(const Dossier& rival) {
  if (absorb(row_of(rival), *this)) version = std::max(version, rival.version + 1);
  skip_through(rival.last_serial());
  if (rival.decisions.count > decisions.count) decisions = rival.decisions;
  history = std::max(history, rival.history);
}

}  // namespace harborline::judge
