#include "judge/merging.h"

#include <utility>

#include "base/contains.h"

namespace harborline::judge {
namespace {

using record::Entry;
using record::Firmness;

// At 1 the slow sum would have flagged the lost copy, and the row would say so.
constexpr float kWorstSlowSum = 0.99F;
// A serial this high counts seconds, and not flags.
constexpr std::uint32_t kLeastSkippedTo = 1'000'000'000;

// A flag that was never known to be committed gives way to another of its number, which a successor has
// raised for the same lie.
std::vector<Entry> superseded_in(const record::Row& row, const Dossier& dossier) {
  std::vector<Entry> superseded;
  for (const Entry& entry : row.entries()) {
    const auto takes_its_number = [&](const Entry& other) {
      return other.key.serial == entry.key.serial &&
             (other.firmness > Firmness::kProposed || (other.is_open() && other.key > entry.key));
    };
    if (entry.is_open() && entry.firmness == Firmness::kProposed &&
        (dossier.has_closed(entry.key) || std::ranges::any_of(row.entries(), takes_its_number)))
      superseded.push_back(entry);
  }
  return superseded;
}

// How the episode of one that is new here ended is not known.
OpenFlag open_flag_for(const Entry& entry, const Dossier& dossier) {
  const auto own = std::ranges::find(dossier.open_flags, entry.key, &OpenFlag::key);
  OpenFlag flag = own != dossier.open_flags.end()
                      ? *own
                      : OpenFlag{entry.key.serial, entry.kind, HoldCause::kInterrupted, 0, {}, entry.key.tag};
  if (entry.hold != HoldCause::kNone && entry.hold != HoldCause::kSetting) flag.hold = entry.hold;
  if (entry.firmness >= Firmness::kHeld && !flag.held_firmly()) flag.hold = HoldCause::kOperator;
  if (entry.firmness == Firmness::kConfirmed) flag.confirmed = Confirmed::kYes;
  return flag;
}

void count_flag(FlagKey flag, Dossier& dossier) {
  if (flag.serial >= kLeastSkippedTo && dossier.last_serial() < kLeastSkippedTo)
    dossier.skip_through(flag.serial - 1);
  dossier.flags_raised = std::max(dossier.flags_raised, flag.serial);
  dossier.history += 1;
}

}  // namespace

record::Row row_of(const Dossier& dossier) {
  std::vector<Entry> entries(dossier.closed_flags.entries().begin(), dossier.closed_flags.entries().end());
  std::ranges::transform(dossier.open_flags, std::back_inserter(entries), &OpenFlag::entry);
  return record::Row(std::move(entries), dossier.suspicion);
}

bool absorb(const record::Row& row, Dossier& dossier) {
  const record::Row before = row_of(dossier);
  record::Row merged = before;
  if (!merged.merge(row)) return false;
  bool is_old = merged.suspicion() != std::exchange(dossier.suspicion, merged.suspicion());
  // A very old dossier gives low serials to new flags, which the row would take for outlived unless held.
  const auto is_dropped = [&](const OpenFlag& flag) { return merged.find(flag.key()) == nullptr; };
  if (std::ranges::any_of(dossier.open_flags, is_dropped)) {
    begin_probation(dossier);
    merged = row_of(dossier);
    merged.merge(row);
  }
  merged.close(superseded_in(merged, dossier));
  merged.forget_earlier_closings();

  std::vector<OpenFlag> open;
  std::vector<Entry> closed;
  std::vector<FlagKey> learnt;
  for (const Entry& entry : merged.entries()) {
    const bool was_committed = entry.firmness > Firmness::kProposed;
    const bool is_new =
        entry.is_open() ? before.find(entry.key) == nullptr : was_committed && !dossier.knows_of(entry.key);
    if (is_new) learnt.push_back(entry.key);
    is_old |= is_new && was_committed;
    if (entry.is_open()) {
      open.push_back(open_flag_for(entry, dossier));
    } else {
      closed.push_back(entry);
    }
  }
  // Their evidence goes too, or it would raise them again.
  for (const OpenFlag& flag : dossier.open_flags) {
    if (contains(open, flag.key(), &OpenFlag::key)) continue;
    std::erase_if(dossier.pairs, [&](const Pair& pair) { return pair.serial == flag.serial; });
    if (open.empty()) dossier.lied_s = dossier.slow_sum = 0;
    is_old = dossier.on_probation = true;
  }
  const bool is_as_open =
      std::ranges::equal(open, dossier.open_flags, {}, &OpenFlag::entry, &OpenFlag::entry);
  dossier.open_flags = std::move(open);
  dossier.closed_flags = record::Row(std::move(closed));
  if (row_of(dossier) == before) return false;
  for (const FlagKey flag : learnt) count_flag(flag, dossier);
  if (!dossier.open_flags.empty()) dossier.trust = std::min(dossier.trust, kFlaggedTrust);
  dossier.version += is_as_open ? 0 : 1;
  if (is_old) begin_probation(dossier);
  return true;
}

void begin_probation(Dossier& dossier) {
  for (OpenFlag& flag : dossier.open_flags) {
    if (!flag.held_until_cleared()) flag.hold = HoldCause::kInterrupted;
  }
  // One that its own reports have down-weighted gains no voice among those on probation.
  dossier.on_probation |= dossier.trust >= kDownWeightedBelow || !dossier.open_flags.empty();
  dossier.trust = 0;
  dossier.broad = {.disagreed = kBroadMemory};
  dossier.probation_sum = kWorstSlowSum;
  dossier.lost_sum = dossier.suspicion.lapses == record::Lapses::kFew ? kPromotion : kWorstSlowSum;
  dossier.owed_s = dossier.suspicion.lapses == record::Lapses::kOwed ? kWorkOffS : 0;
  ++dossier.version;
}

void leap_version(WallTime now, Dossier& dossier) {
  const std::uint64_t band = dossier.version & ~std::uint64_t{UINT32_MAX};
  const std::int64_t seconds = std::clamp<std::int64_t>(now.time_since_epoch() / 1s, 0, UINT32_MAX);
  dossier.version = std::max(dossier.version, band + seconds);
}

}  // namespace harborline::judge
