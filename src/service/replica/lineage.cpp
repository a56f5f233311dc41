#include "replica/lineage.h"

#include "base/contains.h"

namespace harborline::replica {
namespace {

using Takeover = pb::Lineage::Takeover;

// More let a member that returns later still see a loss, at 25 bytes each in every synced write. Only a
// takeover that rests on disks in doubt can lose a commit, so the others never push one of those out.
constexpr int kSureKept = 8;
constexpr int kRiskyKept = 24;

bool is_risky(const Takeover& takeover) { return takeover.ground() != pb::Lineage::RECOVERED; }

// The first epoch from which the lineage has every doubtful takeover.
std::uint32_t complete_from(const pb::Lineage& lineage) {
  const auto& takeovers = lineage.takeovers();
  return std::ranges::count_if(takeovers, is_risky) < kRiskyKept
             ? 0
             : std::ranges::find_if(takeovers, is_risky)->epoch();
}

bool loses(const Takeover& takeover, const Knowledge& known) {
  // No quorum was asked, so whatever the vouched copy lacks may have been committed.
  if (takeover.ground() == pb::Lineage::VOUCHED && known.held && takeover.epoch() > raw(known.held->epoch)) {
    if (read(takeover.adopted()) < known.unchanged_since) return true;
    if (version_in(known.committed) <= known.held->record()) return false;
  }
  if (!known.committed.has_version()) return false;
  const Version version = read(known.committed.version());
  if (takeover.epoch() > raw(version.epoch)) return read(takeover.adopted()) < version;
  if (takeover.epoch() == raw(version.epoch)) return takeover.nonce() != known.committed.nonce();
  // The commit was made in a history that has no such takeover.
  return is_risky(takeover) && takeover.epoch() >= complete_from(known.lineage) &&
         !contains(known.lineage.takeovers(), takeover.nonce(), &Takeover::nonce);
}

}  // namespace

Version unchanged_since(const pb::Header& header) {
  return read(header.has_unchanged_since() ? header.unchanged_since() : header.version()).record();
}

void add_takeover(Epoch epoch, std::uint64_t nonce, Version adopted, pb::Lineage::Ground ground,
                  pb::Lineage& lineage) {
  Takeover& takeover = *lineage.add_takeovers();
  takeover.set_epoch(raw(epoch));
  takeover.set_nonce(nonce);
  takeover.set_ground(ground);
  write(adopted.record(), *takeover.mutable_adopted());

  const bool risky = is_risky(takeover);
  const auto is_alike = [risky](const Takeover& other) { return is_risky(other) == risky; };
  auto& takeovers = *lineage.mutable_takeovers();
  if (std::ranges::count_if(takeovers, is_alike) > (risky ? kRiskyKept : kSureKept))
    takeovers.erase(std::ranges::find_if(takeovers, is_alike));
}

Epoch latest_takeover(pb::Lineage::Ground ground, const pb::Lineage& lineage) {
  Epoch latest{};
  for (const Takeover& takeover : lineage.takeovers()) {
    if (takeover.ground() == ground) latest = Epoch{takeover.epoch()};
  }
  return latest;
}

Restart latest_restart(const pb::Lineage& lineage) {
  const auto latest = std::find_if(lineage.takeovers().rbegin(), lineage.takeovers().rend(), is_risky);
  if (latest == lineage.takeovers().rend()) return {};
  return {Epoch{latest->epoch()},
          latest->ground() == pb::Lineage::RESTARTED && latest->adopted().epoch() == 0,
          latest_takeover(pb::Lineage::MAJORITY, lineage), lineage.awaits_panel()};
}

Loss loss_in(const pb::Lineage& lineage, const Knowledge& known) {
  const std::uint32_t epoch =
      std::max(known.committed.version().epoch(), known.held ? raw(known.held->epoch) : 0);
  if (std::ranges::any_of(lineage.takeovers(), [&](const Takeover& each) { return loses(each, known); }))
    return epoch < lineage.forgiven_below() ? Loss::kForgiven : Loss::kAlarming;
  return known.held && epoch + 1 < complete_from(lineage) ? Loss::kForgiven : Loss::kNone;
}

bool may_have_lost(const pb::Lineage& lineage, const Knowledge& known) {
  return known.held && std::ranges::any_of(lineage.takeovers(), [&](const Takeover& takeover) {
           return is_risky(takeover) && takeover.ground() != pb::Lineage::VOUCHED &&
                  takeover.epoch() > raw(known.held->epoch) &&
                  read(takeover.adopted()) < known.unchanged_since;
         });
}

}  // namespace harborline::replica
