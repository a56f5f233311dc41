#include "replica/lineage.h"

namespace harborline::replica {
namespace {

// More let a member that returns later still see a loss, at 25 bytes each in every synced write.
constexpr int kTakeoversKept = 8;

}  // namespace

void add_takeover(Epoch epoch, std::uint64_t nonce, Version adopted, pb::Lineage& lineage) {
  if (lineage.takeovers_size() >= kTakeoversKept) lineage.mutable_takeovers()->DeleteSubrange(0, 1);
  pb::Lineage::Takeover& takeover = *lineage.add_takeovers();
  takeover.set_epoch(raw(epoch));
  takeover.set_nonce(nonce);
  write(adopted.record(), *takeover.mutable_adopted());
}

bool lacks(const pb::Lineage& lineage, const pb::Committed& committed) {
  const Version version = read(committed.version());
  return committed.has_version() && std::ranges::any_of(lineage.takeovers(), [&](const auto& takeover) {
           if (takeover.epoch() == raw(version.epoch)) return takeover.nonce() != committed.nonce();
           return takeover.epoch() > raw(version.epoch) && read(takeover.adopted()) < version;
         });
}

}  // namespace harborline::replica
