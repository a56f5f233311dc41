// While a commit is slow, its leader sends what it would propose next as a draft. Members keep
// that in memory, and whoever takes over from just that version commits it with its epoch. A draft is never
// counted as stored, so it adds nothing to what safety rests on.
#include "replica/replica.h"
#include "replica/timing.h"

namespace harborline::replica {

// Polls that are answered as soon as ever show that it waits for disks or a long way, and not for a network
// that is full.
bool Replica::wants_draft(Instant now) const {
  const auto* leading = std::get_if<Leading>(&role_);
  return leading && has_pending() && !leading->peers.empty() && now - leading->drafted_at >= kDraftInterval &&
         now - leading->confirmed_at < leading->quickest + 2 * kRetry &&
         leading->echoed_in < leading->quickest + kFar - kPollAfter;
}

void Replica::draft(const Changes& changes) {
  auto& leading = std::get<Leading>(role_);
  leading.drafted_at = context_.now;
  if (changes.empty()) return;
  draft_.base = copy_.version();
  apply_changes(changes, draft_.entries);
  pb::Message message;
  write(copy_.version(), *message.mutable_draft()->mutable_base());
  for (const auto& [key, value] : draft_.entries)
    pack_change(key, &value, *message.mutable_draft()->mutable_changes());
  for (const Peer& peer : leading.peers) {
    if (context_.now - peer.reached_at < 2 * kRetry) send(peer.node, message);
  }
}

void Replica::on_draft(const pb::Patch& patch) {
  const Version base = read(patch.base());
  if (base < std::max(draft_.base, copy_.version()) || std::holds_alternative<Leading>(role_)) return;
  draft_ = {base};
  apply_changes(unpack_changes(patch.changes()).value_or(Changes{}), draft_.entries);
}

Changes Replica::take_draft() {
  Draft draft = std::exchange(draft_, {});
  Changes changes;
  if (draft.base != copy_.version()) return changes;
  for (auto& [key, value] : draft.entries) changes.push_back({key, std::move(value)});
  return changes;
}

}  // namespace harborline::replica
