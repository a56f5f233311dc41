// A member learns that a write was committed only from the next one. So when restarted disks have gone on
// without its last write, it can't tell a proposal that never completed from a commit that they have lost. It
// raises no alarm, and hands the write's judgements to the leader, which is right in both cases.
#include "replica/replica.h"
#include "replica/timing.h"

namespace harborline::replica {

// The copy is about to go. The write that erases it stores the salvage.
void Replica::salvage_copy() {
  const Bytes salvage = context_.environment.salvage_from(state());
  if (salvage.empty()) return;
  note("the region has restarted without this copy's last write, so its judgements go to the leader");
  salvage_.mutable_content()->append(salvage.begin(), salvage.end());
  salvage_.set_id(context_.environment.random());
  offer_salvage_at_ = context_.now;
}

void Replica::offer_salvage() {
  offer_salvage_at_ = context_.now + kPulse;
  if (is_absorbed(salvage_)) return on_absorbed(salvage_.id());
  pb::Message message;
  *message.mutable_salvage() = salvage_;
  for (const NodeId member : other_members()) {
    if (!leader_ || member == leader_) send(member, message);
  }
}

bool Replica::is_absorbed(const pb::Salvage& salvage) {
  return serving_epoch() &&
         context_.environment.absorb(region_, schema::bytes_in(salvage.content()), context_.now);
}

void Replica::on_salvage(NodeId from, const pb::Salvage& salvage) {
  if (!is_absorbed(salvage)) return;
  pb::Message reply;
  reply.set_absorbed(salvage.id());
  send(from, std::move(reply));
}

void Replica::on_absorbed(std::uint64_t id) {
  if (salvage_.content().empty() || id != salvage_.id()) return;
  salvage_.Clear();
  offer_salvage_at_ = Instant::max();
  if (!context_.disk.failure()) store();
}

}  // namespace harborline::replica
